// Package decision computes the outcome of one attempt from its ordered ballots. It is a pure
// function, shared by the ledger and the offline verifier.
//
// A candidate is a verdict, or a full canonical form. These invariants hold for every commit:
//
//   - It has t supporters, counting each replica's last answer. t exceeds the Byzantine replicas
//     plus one whole family, and leaves the honest supporters a majority of the honest replicas.
//   - If it is contested, it has t+1 active first-ballot supporters, and more with a support margin. A
//     candidate is contested if active, uncorrelated replicas of two families agree with each other on a rival
//     answer. When a wrong answer has t supporters, the remaining replicas are right and so agree.
//     When a right answer has them, the remaining replicas are mostly wrong in different ways.
//     From rules version 4, a ballot that agrees with the committed form is no rival answer.
//   - A second ballot never erases dissent: both ballots of a replica contest.
//
// Rules version 1 had no second ballots, and its rule is this one on an input without them.
package decision
