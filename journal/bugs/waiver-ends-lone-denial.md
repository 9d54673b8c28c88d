# A waiver of abstentions ended the lone denial of a version 5 abort

**Found by** seed 809440 of the cluster simulation, one in about 12,000.

**Symptom.** An attempt of version 5 expired with one answer, a denial. A replica of another family denied its retry. After the activation of version 6, a plain waiver of the first replica paid the claim, although only a waiver of dissent may end a contest.

**Cause.** Such an abort embeds no ballots, so version 6 takes each counted one for an abstention. A waiver or a removal ends an abstention, and the replica then even supported the retry.

**Fix.** The record does have the verdict of its only answer, and the replicas that it has counted. If that verdict opposes the commit, each of them becomes a rival once it is waived or removed.

**Cost.** A replica that abstained beside that answer is also taken for a rival, so a waiver may leave such a retry to a person.

**Limit.** The record lacks the amount of a lone approval. Beside an approving commit it stays an abstention, which a named waiver ends.

**Tests.** `TestWaiverOfAbstentionsKeepsTheLoneRivalOfRulesVersion5` and `TestSeedsOfEarlierFailuresPass`.
