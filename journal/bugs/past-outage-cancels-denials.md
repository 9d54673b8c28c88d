# A past outage canceled healthy denials

**Found by** a model tester, on 7 real nodes.

**Symptom.** An endpoint refused new calls with `503` for 4 s. Five denials of 35 s that had begun earlier reached their timeouts 14 s after its end. The node canceled and repeated them, and all five claims were paid.

**Cause.** An outage that had spared no call excused every kind of loss. Calls of 1 s had all ended before it was proven, so none was spared.

**Fix.** A timeout is the node's own act, so an outage excuses it only if the fixed claim has timed out too. The call otherwise stays open.

**Cost.** If a server refuses new calls and never ends the open ones, the approvals of those ballots abstain. A ping ends such calls over HTTP/2.

**Test.** `TestOutageOfNewCallsCancelsNoRunningDenial`.
