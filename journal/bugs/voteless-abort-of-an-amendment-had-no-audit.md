# An amendment that aborted without a vote had no valid audit

**Found by** a test of the archiver, during the development of rules version 6. No release had it.

**Symptom.** The archiver stopped at such a record, because no node's bundle verified.

**Cause.** The abort certifies its subject, which covers the history context, but a bundle without votes omitted that context.

**Fix.** A bundle has the context if a vote or the decision proves it.

**Cost.** None.

**Test.** `TestTheFirstVotesOfAnAbortedAmendmentBringItsHistoryContext` in `internal/archive/archiver`.
