# A mutant survived by the order of answers

**Found by** a full run of `.ci/run`, in which `one-holder-hides-a-lost-segment` survived.

**Cause.** The test's scan ends after two of three peers have answered, and only one fixed peer was faulty. The mutant was caught in 81 of 100 runs.

**Fix.** Each peer is the faulty one in turn, in 12 rounds with the same assertion. The mutant is caught in 100 of 100 runs. No second reader has checked the change.

**Test.** `TestSegmentThatThePeersHaveEvictedIsNotLost`.
