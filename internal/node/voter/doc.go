// Package voter turns the ledger's requests for ballots into votes. Queue decides when to call the model. Like the core, it is
// a deterministic state machine: time is a parameter, and effects are return values. Voter runs it on goroutines.
//
// The package maintains these invariants:
//
//   - A vote is a form that passes the checker, or an abstention. Whatever its model does, an honest
//     replica therefore never signs evidence against itself.
//   - A vote is released only after a quorum has stored its rationale.
//   - A failed call is repeated until the ledger closes its subject. It is an abstention only if it fails
//     again after the endpoint has answered other calls.
//   - A ballot has at most one call in flight, so no race selects among answers.
//   - No approval replaces a sample that a failure may have selected, unless a fault was failing calls whatever their samples.
//   - Only health checks with a fixed claim open the circuit, so no submitted claim can do that. Only an answer passes one.
//
// docs/guides/models.md describes the behavior, and journal/work-queue.md the reasons.
package voter
