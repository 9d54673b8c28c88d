// Package decision computes the outcome of one attempt from its ordered ballots, and the effect of a commit
// from those and the late ones. It is a pure function, shared by the ledger and the offline verifier.
//
// A candidate is a verdict, or a full canonical form. It is contested if replicas of two families agree with each
// other on a rival answer. When a wrong answer has t supporters, the remaining replicas are right and so agree.
// When a right answer has them, the remaining replicas are mostly wrong in different ways.
//
//   - Every commit has t supporters. t exceeds the Byzantine replicas plus one whole family, and leaves the
//     honest supporters a majority of the honest replicas.
//   - A commit is confirmed only if it is not contested, and no values of its missing ballots would contest
//     it. Only Waivers make an exception. A replica's status chooses between an abort and a hold, and confirms nothing.
//
// Package legacy holds the rules of the versions before 5.
package decision
