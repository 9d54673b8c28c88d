# An archiver that had missed a takeover published its checkpoint

**Symptom.** A cluster loses its link to the bucket and goes on deciding, while its payments wait. The operator restores a copy and runs `archiver take-over`, which nobody answers.
When the link returns, the first cluster's archiver can publish the records of the whole outage. Its nodes then release payments that the copy lacks and will make again.
This was found by reading the code, and a test reproduced the write.

**Cause.** One task read the owner every second, and ended the others when it had changed. Nothing ordered that read before their writes.

| Option | Why not |
|---|---|
| Read the owner before each checkpoint | It adds a round trip to every payment, and leaves the tiles and indexes unprotected. |
| The nodes read the owner | It doubles their requests, and protects no object either. |
| **Every write needs a recent confirmation of the owner** | Chosen. |

**Fix.** A write starts only within 5 s of a read that has found the archiver's cluster as the owner, and has answered any challenge. A takeover waits 10 s after its challenge, and then compares the checkpoint again.
The periodic read renews that lease, so a healthy archiver sends no further request. After an expiry the write itself renews it, so a slow bucket still makes progress.

**A write in flight** (KB15) could still land after the takeover, however long the wait. The takeover now rewrites the checkpoint with its signatures in another order.
That changes its version and nothing else, so the late conditional write fails. It costs one PUT.

**Tests.** `TestArchiverThatWasCutOffDuringATakeoverWritesNothing` and `TestCheckpointThatWasInFlightDuringATakeoverIsRefused`.
