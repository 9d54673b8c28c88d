# A retry waited for the support of a replica that had already given a rival answer

- **Found by** the developer of the simulation's payment check, with `-only-membership` and the seeds 72000184 and 72000259. No release had it.
- **How it showed.** A retry of two aborts got the hold `awaiting_ballots`, although the reference gives it `earlier_dissent`. It could never be paid, but reached a person
  only after the owed ballots or the release timeout.
- **Cause.** `reviewAborts` counted every replica that owes a ballot as a possible supporter, also one with a rival answer in another attempt.
- **Fix.** It omits those replicas. The change belongs to rules version 6, and costs nothing.
- **Test.** The case "rivals that owe another ballot" of `TestRetryIsJudgedByTheBallotsOfAllAttempts`, and the payment check of `TestSeeds`.
