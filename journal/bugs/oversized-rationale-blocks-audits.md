# One padded rationale made audits fail for good

**Found by** an independent model tester of the guards against faulty replicas.

**Symptom.** One replica voted normally but padded each stored reply to 5 MiB. Every audit of its claims got `503`, also after
it had stopped. With replies of 4 MiB, 32 concurrent audits took a gateway to between 1,279 and 1,603 MiB.

**Cause.** A reply had three limits: 256 KiB from a model, 4 MiB in the response to a client, and none but the segment's 6 MiB when a
node extracted it. Every honest node therefore sent a response that the client refused, and the client retried. The gateway also
buffered the whole JSON, in which a zero byte takes 6 bytes, against a fixed reservation of 3.5 MB.

**Fix.** All three limits are 256 KiB, which no release has exceeded for an honest reply. A larger reply counts as withheld. The gateway
writes an audit without buffering it, and reserves the size of the largest audit of 13 replicas. A node no longer waits 3 s for
stopped holders after a segment has proved invalid.

**Cost.** An audit is encoded twice, once for its `Content-Length`. One token runs 10 audits at once instead of 32.

**Tests.** `TestExtractedRepliesAreExactlyThoseThatFitTheResponse` and `TestLargestAuditFitsItsReservation`.
