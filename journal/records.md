# Resolutions, the queue, export and retention

These features all needed answers that a client can trust although four nodes lie, and rows that a node
can rebuild from the records alone. Each section gives the options that I considered; only the chosen ones were built.

## What a resolution or an amendment is checked against

The ledger needs the earlier claim, but its archive can have gaps, so execution must not read it.

| option | verdict |
|---|---|
| The client attaches the earlier claim | It adds a read to each amendment, breaks their pipelining, and fails after retention. |
| The entry node attaches it | It reads the archive under the node's lock, and also fails after retention. |
| Records hold the whole claim but its narrative | Policy numbers and line items would be in every certificate, for ever. |
| **Records hold the dates, amounts and coverage** | Chosen. A resolution carries the claim only if the policy declares facts, or the decision is of format 1. |

With the time and the submitter, the ledger's rows grew from 3,500 to 3,830 bytes per claim.

I first checked a resolution under the current policy. While writing its test I saw that declaring a required fact made
every queued claim unresolvable, so a resolution now uses the policy that its attempt pinned.

## A complete queue

Nodes execute at slightly different times, so under load their current queues rarely match, and one node's page can
omit an item. A page is therefore evaluated at a log size that the client names, from the stored rows
and a journal of the recent changes, and f+1 equal pages prove it. Payments and times need no index: the client
reads consecutive certified records for the first, and does a binary search over them for the second.

## Replays after a change of the policy

A node could keep a submission that was refused with `attempt_limit` and have it admitted after the limit was raised.
Declared facts added a second refusal of that kind. Remembering refusals would need rows that no record explains.
Instead a batch signs the log size that its client knew, and has no effect unless that log holds the newest policy.
The client signs again, as it does after any stale predecessor.

## Export

A certificate for each record would add an estimated 3 KB to its 840 bytes. The left siblings of an inclusion proof are the frontier of
all earlier records, so two certificates and the bare records prove a whole period, in constant memory.

## Retention

A rolling period would let five wrong clocks delete data for good, so the admin names each horizon. Nodes delete a prefix
of the archive's hash chain. A node that fetches the chain backward must learn where to stop without the first
dropped entry, so each entry holds the time of its predecessor.

## A million decisions

13 nodes and a gateway on one machine with 32 cores, preloaded with 1,000,000 decisions of which 50,000 were queued. Other
work kept the load average above 100, so these are upper bounds. Ranges are over three runs; the others are one run.

| operation | time |
|---|---|
| a queue page of 100 with its total | 21 to 46 ms |
| a queue page of 2,000 | 0.33 to 0.60 s |
| the first 100 records since a time | 25 to 43 ms |
| `quorate resolve` | 0.21 to 0.24 s |
| export of one hour, 40,000 records | 2.0 s |
| export of all records, 842 MB | 59 s |
| `verify --complete` of that export | 22 s |
| `export --claims` of 5,000 decisions, 121 MB | 31 s |
| `verify`, `policy test` and `model eval` without a candidate, on that export | 15, 2.0 and 2.9 s |

## Two biases in `model eval`

The first version asked the candidate about the first 1,000 claims, and reported 0.2% divergence for a model of a family
at 3%. The claims had been submitted in a burst, whose undisputed claims are decided first. An even sample gave 2.1%.

No two families shared an error on 4,986 commits, where independence predicts 6.5. Such claims do not commit, and
the 14 that had not committed were skipped. The report now says how many claims await a resolution, and why that matters.
