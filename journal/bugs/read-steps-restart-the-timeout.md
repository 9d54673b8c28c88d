# The steps of a read request restarted its timeout

**Symptom.** In a recorded run at 150 claims a second, all 13 nodes lost power, served for 2 s, and lost power again.
Eleven `history` and `audit` requests that began 3.5 s before the short return got `503` only after 10.2 to 10.4 s.

**Cause.** A request carried the time that it had used before its route began, and each later step started from that remainder.
The wait for a memory reservation, of up to 20 s, was thus not counted. The notes of a history had 2 s of their own, and the access log and the final check of the token 8 s each.
The run's records do not show which of these delayed each request. The reservation is the likeliest, since both routes make one and an audit's is large.

**Fix.** A request has one deadline: its arrival, plus its `wait`, plus the read timeout. All reads and reservations end there, and the final steps at most 1.5 s later.
A reservation waits at most 6 s, because the front of an overloaded queue would otherwise have no time left to read.
Only progress postpones the deadline: the verified pages of a [long history](long-history-read-times-out.md), and each page of a CSV download.

**Tests.** `TestStepsOfAReadRequestShareOneDeadline` in `internal/gateway`; `TestReadsOfOneContextShareItsDeadline` and `TestNotesOfAHistoryShareItsDeadline` in `client`.
