# `policy test` judged a retry without the ballots of its earlier attempts

**Found by** a model developer's reading, and shown on generated exports. The tier was also shown on an export of seven real nodes.

**Symptom.** A retry waited an hour for the late ballots of its expired attempt, and two denials then held it. A timeout of 10 minutes would have paid it, and was said to change nothing. So was a tier that an earlier denial breaks.

**Cause.** The replay reviewed a retry's own ballots, and copied the recorded hold `earlier_dissent`. From rules version 6 the ledger judges all attempts together.

**Fix.** The replay keeps the ballots of each abort, and passes them to the ledger's review. Those that the retry's record lists as owed count last, so it may list a claim too many.

**Limit.** It needs every attempt in the export, under one policy and one set of families. Any other retry keeps its recorded hold.

**Test.** `TestReplayPolicyJudgesARetryByTheLateBallotsOfItsAborts`.
