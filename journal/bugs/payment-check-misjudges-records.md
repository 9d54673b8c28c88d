# The simulation's payment check misjudged correct records

**Found by** fresh seeds of the cluster simulation. The ledger was right in each case.

| Seeds | Records | Mistake of the check | Fix |
|---|---|---|---|
| 710092 | One liar denies an abort, moves to another family, and denies the retry. The retry is paid, because a contest needs two replicas. | A released commit embeds no ballots, so the liar's second denial counted as a missing ballot. | It is a rival if the liar has signed it and the record has counted it. A missing or agreeing ballot of any other replica is judged as before. |
| 710313, 800176 | One commit replaces a key and then excludes the old one. An abort of that commit awaits the new key's ballot. | The exclusion lasted until the end of the commit, but the ledger ends it before the commit's decisions. | The exclusion never takes effect, so it also waives nothing. |
| 809122 | Two liars abstain in a retry, which the denials of its abort hold as `earlier_dissent`. | That commit embeds no ballots. The check took both liars for rivals, and expected `late_dissent`. | For such a commit, only the ballots of all attempts together justify a hold. Its own are still checked against the signed votes. |
| 812230 | A liar denies an abort, is excluded, and is removed under version 5. Its denial and another hold the retry. | The exclusion outlasted the removal, as it does only under version 6. | Such a denial counts, both for a hold and against a release. |
| 815260 | An abort of version 5 has no `timing`, because its admission preceded the ledger's first time. | It dereferenced that member. | Such an abort is not known to have expired, so a retry fills in none of its ballots. |
| 816000 | Under version 5, a retry is paid after the admin has waived the dissent of a removed replica. | It required the record to name that waiver, which only version 6 does. | For a record of version 5, a former voter's waiver of dissent need only be in force. |

Under version 5, a liar's logged denial in an abort now counts towards a contest, unless the retry excludes it. It never counted before.

**Test.** `TestSeedsOfEarlierFailuresPass`.
