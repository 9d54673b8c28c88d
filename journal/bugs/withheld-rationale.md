# A withheld rationale could make an audit time out

**Found by** a model's review of the design, which listed that a Byzantine replica's vote counts without its rationale, and that it can delay audits.

**Symptom.** On virtual time, an author dispersed a segment partly and f nodes answered nothing. Audits of that claim got `503`, in 20 of 20 runs.

**Cause.** Each honest node waits 3 s for silent holders. The client took those delays for congestion and asked a further node only every 1.5 s, so each silent
node that it chose cost 1.5 s of its 8 s.

**Fix.** After 3.5 s without a result, the client asks all remaining nodes for that rationale, [unless its link is congested](audit-broadcast-fills-link.md).

**Cost.** A rationale that takes over 3.5 s before the client has noticed the congestion is requested from all nodes. Each node's download limiter still bounds the shards that it fetches.

**Test.** `TestSilentNodesAndAPartlyDispersedRationaleCannotTimeOutAnAudit`.

**The vote still counts.** Signed acknowledgements of its shards would prove only that some bytes with the vote's digest are stored. A Byzantine replica chooses those
bytes, and no honest node has seen its model's reply, so it could store an empty justification that matches its vote. No rule can therefore make its real rationale
available. That variant was not built. The audit marks the rationale as missing, and the segment counts as lost.
