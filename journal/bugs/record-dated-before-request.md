# A resolution was dated before its request

**Found by** an independent model tester of client histories.

**Symptom.** A resolution that was sent at the end of a partition of 40 s got a time 39 s before its request.

**Cause.** The first commit after the partition held the resolution together with clock reports from before it. Revocations and admin commands take the same path.

**Fix.** If the record time lags by over 4 s, the entry node holds such a request until the time has reached its arrival. Eight commits also end the wait, because the node's own clock may be ahead.

**Cost.** A few more rounds after a stall. A faulty entry node, or a stall that is too short to tell from an idle committee, can still give a record the older time.

**Test.** `TestResolutionWaitsUntilTheRecordTimeIsCurrent`.

**Rules version 5.** The older time could make retention drop an overturn's claim. Every block two rounds above the overturn's commit descends from it, so the overturn now stays open until a quorum has reported clocks in such blocks.
The certified time is then at least an honest clock from after the request, whatever the entry node did. The record's own time can still lag, and no promise depends on it.
A timestamp from the client was rejected, because one wrong clock would then block or misdate resolutions. `TestRetentionKeepsABackdatedOverturn` covers the fix.
