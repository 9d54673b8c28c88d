# An amendment that was refused for its terms could be replayed

**Found by** an independent model tester of faulty replicas, by reading.

**Symptom.** A ledger test confirmed it: a claim that a Go client signs with fixed terms got `ErrForbidden` while an attempt with those terms was pending. The same bytes were admitted once that attempt was decided.

**Cause.** Only decided claims have repeatable terms, and a decision does not change the history's head, which otherwise voids a refused submission.

**Fix.** From rules version 4 the ledger defers that refusal until the history has no undecided attempt.

**Cost.** Such a caller waits for the pending decision. Earlier rules versions keep the bug until the activation.

**Test.** `TestRefusalForFixedTermsIsFinalForEveryCopy` in `internal/core/ledger`.
