# Holds and open dissent

## Problem

Under rules version 2 every commit set the total. A denied $300 supplement took back $4,000, a resent claim undid a fraud
denial, and retrying 111 disputed claims made 32 of them final and demoted an honest replica.

## Where the state lives

Rows follow from the records alone, a node may lack the archive, and an upgraded node has rows that the earlier release wrote.

| Option | Result |
|---|---|
| A flag for open dissent in the history's row | Rejected without building it. Old rows lack it, and a node that ran the old release again before the activation would keep a stale flag and fork. |
| Read back through the history at each decision | Quadratic in a long run of aborts, because calibration needs the answer for aborts too. |
| `follows_dissent` in each decision | Chosen. The newest record answers, and it is read only if the history is queued. Only aborts of version 2 are read through, once. |

The exception for outages needs the earlier ballots, so an abort by disagreement carries their forms as `ballots` if some replica
had not answered. The earlier ballots keep their standings and support margin. With the current ones, the end of a cautious
period would have closed dissent on no new ballot. The retry must have the same content and policy, or the two sets of ballots answer different questions.

A retry normally commits on its first 10 ballots, which need not include the replicas that were missing. The exception would then
fail by chance, so a retry waits for every reachable first ballot. The mutant `retry-ignores-missing-replicas` shows the case.

Votes on a history with open dissent are not scored. They are a sample of hard claims, and that bias demoted the honest replica.

## Late dissent

It is judged once, when the tally closes. Judging each late ballot would be up to an expiry sooner, but two late dissents
followed by two late supporters contest nothing, and a record cannot be withdrawn. It does not extend the history's head, because pending
attempts have already extended it. A denial that late ballots weaken only to a verdict commit is not late dissent, since it would not have needed a person.

The benchmark first waited for outstanding late dissent only if it had seen some. A 30 s run with four slow replicas then reported none,
while a longer run on the same models had 7. It now also waits if a sampled audit has a ballot that was not awaited.

## Results

On one machine, with 13 nodes and correlated errors on hard claims, 77 of 1,200 claims aborted by disagreement. `submit --retry-aborted`
made 30 of them commit. All 30 were held, and no standing changed.
