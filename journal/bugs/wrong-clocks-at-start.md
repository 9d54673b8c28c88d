# Nodes that started with wrong clocks moved the record time into the future

**Found by** the project's own [runs with wrong clocks](../clock-jumps.md), which left it as a documented limit.

**Symptom.** After nine nodes restarted 72 hours ahead, all later records had that time, and exports of the period were refused.

**Cause.** A starting node trusted its wall clock, because it cannot tell a wrong one from an outage.

**Fix.** Each client sends its clock when it connects. A starting node reports a clock that is over a minute ahead of the record time only if a client's is too. Until then it reports the later of
the record time and the clients' time. A client of an earlier release sends no clock, and counts as agreeing.

**Cost.** After an outage, the record time stands until a client with a right clock connects. If a client shares the nodes' error, no input differs from that of a real outage, so no fix exists.

**Test.** `TestStartingNodeReportsALongOutageOnlyIfAClientConfirmsIt`.
