# The audit of an early commit could never be verified

**Found by** an independent model tester of client histories, before the release of rules version 4.

**Symptom.** With 20 claims in flight and amounts that varied by 3%, all 20 committed, and each audit got `503`.

**Cause.** An early commit was evaluated with the caution that the open attempts could cause, but its inputs stored the caution in force.
The two can select different windows of amounts, so the verifier computed other supporters than the record had.

**Fix.** The higher caution only decides whether the commit is certain. The result comes from the stored inputs.

**Cost.** One more evaluation for each early commit.

**Test.** `TestEarlyCommitHasTheSupportersThatItsAuditYields`.
