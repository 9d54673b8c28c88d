// Package voter turns the ledger's requests for ballots into votes. Queue decides when to call the model. Like the core, it is
// a deterministic state machine: time is a parameter, and effects are return values. Voter runs it on goroutines.
//
// The package maintains these invariants:
//
//   - A vote is a form that passes the checker, or an abstention. Whatever its model does, an honest
//     replica therefore never signs evidence against itself.
//   - A vote is released only after a quorum has stored its rationale.
//   - A fault of the endpoint is never a ballot. The ballot stays owed until the ledger closes its subject.
//   - A ballot has at most one call in flight, so no race selects among answers.
//   - Only health checks with a fixed claim open the circuit, so no submitted claim can do that.
//
// docs/guides/models.md describes the behavior, and journal/work-queue.md the reasons.
package voter
