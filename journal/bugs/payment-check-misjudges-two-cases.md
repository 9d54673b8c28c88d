# The simulation's payment check misjudged two correct records

**Found by** fresh seeds of the cluster simulation. The ledger was right in both cases.

| Seeds | Records | Mistake of the check | Fix |
|---|---|---|---|
| 710092 | One liar denies an abort, moves to another family, and denies the retry. The retry is paid, because a contest needs two replicas. | A released commit embeds no ballots, so the liar's second denial counted as a missing ballot. | It is a rival if the liar has signed it and the record has counted it. A missing or agreeing ballot of any other replica is judged as before. |
| 710313, 800176 | One commit replaces a key and then excludes the old one. An abort of that commit awaits the new key's ballot. | The exclusion lasted until the end of the commit, but the ledger ends it before the commit's decisions. | The exclusion never takes effect, so it also waives nothing. |

Under version 5, a liar's logged denial in an abort now counts towards a contest, unless the retry excludes it. It never counted before.

**Test.** `TestSeedsOfEarlierFailuresPass`.
