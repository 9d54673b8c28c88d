# The client protocol

The client must turn the replies of n nodes, f of them hostile, into proven answers, without a
hostile node making it slow. This entry records the choices and the versions that were wrong.

## The head of a history is a hash chain

**Problem.** A node can keep a signed submission and order it much later. The first design had each
submission sign the claim digest of its predecessor. That fails once amendments are pipelined:

1. X and A are sent together, A naming X. The entry node withholds both, and the callers get 503.
2. B is admitted.
3. X is retried, as a 503 invites, and is admitted. The head is now the digest of X.
4. The node releases A, which matches. A lands after B and replaces its payout.

| Option | Result |
|---|---|
| predecessor = last claim digest | the order breaks as above |
| also sign the position in the history | breaks with one more member: X1, X2, A withheld; B and a retried X2 restore both values |
| no pipelining | safe, but one amendment per consensus round trip |
| predecessor = hash chain over all admitted submissions | chosen: a signature is valid for exactly one past |

With the first option restored, `TestWithheldSubmissionIsNeverAdmittedAfterALaterOne` fails.

Two refusals had the same weakness. A signed attempt 2 that is refused because attempt 1 is pending
becomes valid after the abort, so the client now refuses it by a quorum read and signs nothing. An
amendment that is refused as `unknown_original` may only have lost the batch with its original, so
that refusal is final only if the amendment was never signed with a predecessor.

## One run per history

Each history has one run in flight: up to 2 MiB of chained submissions, sent in order to one entry
node. Several runs in flight would need the same entry node for all of them, and one mismatch would
void them all. Duplicates are left out of the chain. If 2% of a queue were duplicates and each broke
the chain, a round trip would admit about 50 claims, however many were waiting.

## Choosing nodes

| Option | Result |
|---|---|
| send to f+1 nodes | never waits, but orders every claim five times |
| rotate, with expiring penalties | a withholding node costs a timeout at every expiry |
| rank by latency, demote to the back, never probe | chosen |

n-f nodes are honest, so the client never needs a demoted node until the others have failed too.
Submissions spread over the best f+1 nodes, and the log comes from the best one.

The first ranking had two gaps, both found by review. It measured the lateness of a log source only
after 250 ms, so a source that delayed every reply by a little less was never replaced. And an entry
node just under the initial score stayed in the best f+1 forever. Lateness now starts at the
notification with which f+1 nodes report a larger log, and an unused node is scored at twice the
fastest one.

## Reads

A read ends when a quorum of replies report nothing newer than the newest record it has verified.
Records are fetched in per-node batches, from a node that reported them. In a shared batch, one
invented index would make an honest node refuse everyone's records. Fetching only indexes that f+1
nodes report was rejected, because on a busy history no index need have that many.

A fixed retry interval of 100 ms was a mistake: on a starved machine every waiting read asked all 13
nodes again. The interval now starts at twice the measured latency of a quorum.

## Status

Nodes report at different commits, so f+1 equal reports are rare under load. Taking the report with
the median commit index lets a liar choose every other field. The client merges field by field: the
median for numbers, and f+1 equal values for the rest.

## Seeded bugs

| Change | Test that fails |
|---|---|
| a quorum of 1, or of n-f-1 | `TestReadDoesNotTrustFewerThanAQuorum`, `TestAdmissionNeedsAQuorumOfReceipts` |
| f receipts prove a refusal | `TestForgedReceiptsProveNothing` |

## Cost

All figures are from a 32-core machine at a load average of 200 to 280, with the client limited to
4 cores, 1 KB claims and one run each. Latencies under that load say nothing and are omitted.

`go test -bench . -cpu 4 ./client` includes 7 scripted nodes and their ledger in the same 4 cores:

| Operation | Rate |
|---|---|
| `Decide`, distinct histories | 11,800/s |
| `Decide`, one history | 11,100/s |
| `GetLatest`, Zipf keys | 43,700/s |

Against 13 node processes, the CPU time of a separate client process with an open-loop load was:

| Load | Fixed retry interval | Adaptive |
|---|---|---|
| `Get`, 20,000/s offered | 127 µs a read | 92 µs |

`Decide` cost 131 µs at 5,000/s offered, and 290 µs on one history at 2,000/s, where each amendment
adds a lookup. The starved nodes did not keep up with these rates. At 10,000/s offered the client
refused 29% of the claims as overloaded and decided the rest.
