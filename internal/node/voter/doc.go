// Package voter turns the ledger's requests for ballots into votes. The Voter runs one task for each
// ballot, and the ModelEvaluator decides when to call the model for it.
//
// The package maintains these invariants:
//
//   - A vote is a form that passes the checker, or an abstention. Whatever its model does, an honest
//     replica therefore never signs evidence against itself.
//   - A vote is released only after a quorum has stored its rationale.
//   - When several calls race for one ballot, their timing selects the valid reply, whatever it says. The
//     model never sees another replica's answer, and no call answers two ballots.
//   - Each ballot has one primary call. Its other calls are extra calls, which are not retried, end at the decision
//     and never signal an outage. Racing calls need budget and spare capacity, and backup calls only a slot.
//   - The model reads only claims that a client has signed and consensus has ordered. The reply on a waiting
//     claim stays in memory until the admission, so a returned claim leaves no vote and no rationale.
//   - Only probes with a fixed claim establish an outage, so no submitted claim can cause one.
//   - The room exceeds its initial value only as far as replies and votes have shown the throughput.
//   - A slow or overloaded endpoint never stops a timer. Only an outage does, for at most maxHoldDuration.
//   - Time in which the process is paused counts toward no timeout and no latency.
package voter
