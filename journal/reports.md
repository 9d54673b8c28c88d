# Lists, reviews and timelines

An insurer could not list claims, add up a day, explain a delay or measure wrong payouts. A page had to take under a second with 3 million claims in its period.

## Where the index lives

| Option | Result |
|---|---|
| Filter the feed at each request | A gateway reads about 34,000 records a second from the nodes, so one day takes over a minute. |
| An index at the nodes | It would take most of the 150 bytes that a node may keep for a decision. A certificate proves a row but not its completeness, so each page would also need f+1 equal answers at one log size. |
| SQLite at the gateway | Not built. The filters combine freely, so it would scan too, and its pure-Go builds add a large dependency. |
| **Pebble at the gateway** | Chosen. It is a dependency already, and every row follows from consecutive verified records. |

There are no secondary indexes. A filter scans rows of 27 bytes, and only a match decodes JSON. With 3 million claims, on 3 cores of a machine with a load average of 70, in ten runs:

| Query | Mean | Slowest |
|---|---|---|
| The first 100 claims | 0.4 ms | 0.9 ms |
| A filter that only the last claim passes | 377 ms | 513 ms |
| 2,000 claims of a filter that 1 in 1,000 passes | 275 ms | 333 ms |
| A day's payments | 0.3 ms | 0.6 ms |
| A sample of 2,000 | 33 ms | 71 ms |

The index took 143 bytes a claim, and 65,000 claims a second including their generation. A longer period ends a page after 0.7 s, with a cursor.
Over HTTP, with 13 preloaded nodes on the same 3 cores, the slowest of ten requests took 3 ms for a first page, and 504 ms if no claim passed the filter. The gateway built the index
from the nodes in 89 s, had a peak of 416 MB, and wrote the CSV of 450 MB in 27 s.

The write-ahead log is off: a batch holds its cursor, so a crash only repeats records.

## The sample

A seed that the sampler supplies can be tried until it suits. A certified draw would show each repeat, but needs another record, and on an idle log its root is predictable.
A hash of the decision needs neither, is the same on every gateway, and makes samples of different periods add up. The claim's digest would not do, because the submitter chooses it.
The replica with the last ballot can try several ballots, if it can predict the certified time. Mixing in later records would move that influence to their author, and delay every sample.

The remaining way to steer is to choose what to review. Counting only the fully reviewed prefix fails at the first erased claim. Counting every review lets anyone add hand-picked ones.
The report therefore picks its prefix from the pattern of reviews alone, and bounds the skipped commits by both extremes.

A review has no reason codes and no note. It measures money, and so needs neither the checker's inputs nor a digest for erasure. It travels in a submission's `resolution` field,
which gives it batching, receipts and token checks, and which earlier rules refuse as malformed.

## The interval of the dollars

Errors are rare and skewed. At 1%, over a third of the samples of 100 hold none, and a normal or bootstrap interval is then [0, 0]. The gamma interval adds one unseen error to its upper bound.
Coverage and mean width, as a multiple of the true sum, in 1,000 trials with log-normal payouts that should have been denied:

| σ | 100 reviews | 400 | 2,000 |
|---|---|---|---|
| 0.5 | 99.4%, 6.6 | 99.1%, 2.7 | 97.3%, 1.1 |
| 1 | 99.7%, 11.4 | 99.7%, 4.1 | 97.4%, 1.7 |
| 1.5 | 99.7%, 25.4 | 99.7%, 9.4 | 99.5%, 3.1 |

## Times and tokens

The audit log has a time for each entry, but it is not certified, and nodes evict it. The decision therefore holds the times.

Tokens in the decision would miss the ballots that follow a conclusive tally, so the ledger sums every counted ballot and logs the sums once a minute.
They travel in the vote's `context`. A new field of the vote would have changed earlier rules: an old decoder skips it with any wire type, and a new one would refuse the vote.
A restore from the archive first counted one minute twice, from the snapshot and from the kept record.

## Amendments and dollars

The first version summed the errors of all wrong commits. A payout is the total of its history, so an original and an amendment that were both $1,500 too high counted as $3,000, and an error that an amendment had corrected
still counted. The dollars now omit a commit that the next commit has replaced, and the rate keeps it. Omitting every superseded commit was rejected: a review leads to an overturn, which would then remove just the errors
that were found. Remembering each history's last commit raised the index from 143 to 152 bytes a claim. The figure of a past period can fall when an amendment arrives, because the error moves to the amendment's period.

## Exact behavior in version 5

The population is the commits that took effect without a person. They are sorted by their *draw*: the first 8 bytes, big-endian, of the SHA-256 of
`quorate review draw v1`, a line feed and the certified decision. Neither the sampler nor the submitter can choose it, though the replica with the last ballot can influence it.
`review sample --export FILE` recomputes a sample from a verified export that reaches the present.

A `review` record is certified, holds no free text, and changes no total, hold or standing. A commit gets only one, and its payout cannot exceed the claimed amount.
The commit is *wrong* if its verdict differs, or its payout is outside the policy's tolerance. `quorate claims --review differs` lists those, so that you can overturn them.

The report has 95% intervals for the rate and for the dollars over- and underpaid in the whole period. The dollars omit a commit whose total an amendment's commit has replaced, but not one that a person has overturned.
A family's row judges the median of its members' answers, and omits commits whose votes are dropped or `unread`.
The sample is the prefix of the draws in which reviewed commits outnumber the others by most. Reviews outside it are `unused`.
Commits inside it without a review are `skipped`: they count as right in each lower bound, and as wrong in each upper bound.
At a rate of 1%, 2,000 reviews give that rate to within half a point, and the dollars to within a factor of two or three.
