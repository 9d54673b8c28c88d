# Showing waiting claims, and retrying aborts

Rules version 5 separates the payment from the decision. Operators had to see what waits, and an outage left aborts that only the holder of the
original file could retry.

## Reads

A finalization has its own sequence, and that of an earlier claim can follow the decision of a later one. Comparing log indexes would mark the later claim as
superseded by the earlier, so the client compares the finalization's `decision_sequence`. A faulty node can also prove the amendment's finalization while it omits
the original's, so `Get` reads again in that case.

The status omits totals that are zero. Four lying nodes and one honest node that is ahead would then give five objects with no bounded median, and no status.
The merge now counts an absent number or object as zero.

The list of waiting claims is evaluated at a certified log size, so f+1 nodes reply identically. Their missing replicas are known only for the executed state,
and would make the replies differ while late ballots arrive. They therefore come from a second call, and a replica is listed if f+1 nodes of a quorum report it.

## Retry

| Option | Result |
|---|---|
| The command reads audit bundles and posts the claims | Needs the `audit` scope, and leaves the payout limit to the caller. Not built. |
| An admin command makes the ledger readmit the claims | Execution would depend on archives, which a wiped node lacks. Not built. |
| The client fetches each claim from one node, checks its digest and submits it | Chosen. No narrative leaves the gateway. |

A retry that aborts again returns to the end of the queue, so the cursor holds the end of the log at the first page. Retries are bulk claims.
An abort on which every replica voted and too many abstained is skipped, because endpoint failures no longer cause abstentions, and a scheduled run would use up its attempts.

## Measurements

Thirteen nodes, the gateway and a scripted endpoint of 50 to 150 ms shared four cores of a busy machine. Each figure is one run.
`quorate sim serve` could not stand in, because a cluster that owes money refuses its replies.

| Step | Time |
|---|---|
| `quorate waiting` with 5,005 claims; one page of 100; `/metrics` | 1.3 s; 39 ms; 39 ms |
| Restarting the two missing nodes, until none of those claims waits | 29 s |
| `quorate payments` over 10,311 records, with 5,000 payments from finalizations | 1.3 s |
| Waiving four replicas, until none of 2,000 claims waits | 1.5 s |
| `quorate retry` of 3,000 aborts, interrupted after 4 s and repeated | 20 s; all were paid |
| Two liars on 1,500 claims: 108 aborts and 1,392 holds; the retry after their waiver | 0.7 s; all were paid |

`quorate payments` of the previous release stops with an error at the first finalization, because it decodes every record. A payer that reads only `claim_id` and `owed_cents` is unaffected.
