// Package voting is one replica's side of the voting protocol: it tracks the ballots that the replica
// owes, and runs the timers behind the report in each of its blocks. Like the rest of the core it has
// no clock of its own, and it does not depend on how blocks are ordered.
//
// It maintains these invariants:
//
//   - An incarnation signs at most one vote for each subject and ordinal. A second ballot is always an abstention.
//   - A timer counts only the time during which this replica's own vote could have been ordered.
//   - A report ends an attempt's answer window only after every finished vote of the replica is in a block.
//   - Every open commit that lacks the replica's ballot is requested in the end, and a bounded number at a time.
//
// docs/internals/voting.md describes the protocol.
package voting
