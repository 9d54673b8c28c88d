# The interfaces, reads and committee size

All figures are from one 32-core machine that ran the nodes and the load, with models that take 500 ms
unless the scenario says otherwise.

## One hot history in `quorate submit`

**Problem.** `scripts/time-submit.sh` showed 1,309 rows/s for 1 KB claims, 302 for 60 KB claims, and 8 for
the amendments of one claim. The Go client chains amendments and sends them together, but separate HTTP
requests have no order, so `submit` waited for each admission: one consensus round trip a row.

| option | verdict |
|---|---|
| Let `submit` use the Go client | It would need a client key and a route to every node, not just a token. |
| A parameter that names the preceding request | The gateway would hold requests for a predecessor that may never come, or go to another gateway. |
| `POST /v1/amendments`, one ordered body | Chosen: 821 rows/s. |

Plain pipelining was not enough. If `A~1` conflicts, `A~2` must not be admitted, or a corrected `A~1`
would later replace it. But the client leaves a submission that it expects to be refused out of the hash
chain, so `A~2` would have been signed as valid without it. `SubmitAmendments` ends a run before any new
submission that follows such a gap, and a failure fails all that depend on it.

`submit` treats the request as an optimization only. It ignores the error, and submits the first row that
was not admitted by itself, so retries and row errors still have one code path.

## The gateway

A 1 KB claim costs the gateway 0.23 ms of CPU on two cores (0.5 ms when the runtime has 32 to spin on), a
60 KB claim 1.2 ms. I expected the console's monitor to matter, because it verifies the whole log a second
time. It takes 5% of the gateway's CPU at 1,300 claims/s, 12 µs a record, and stays as it is. No other
function stands out.

## Refusals during an upload

**Problem.** A claim one byte over the limit sometimes got `broken pipe` instead of its 413. The server closed
the socket with unread data, so the kernel sent a reset. A client that writes its whole request before it reads
showed the extent: 35 of 70 combinations of refusal and body failed. Every 24 MiB body was reset, and a 400, 401,
404 or 405 waited without a timeout for a small body that never came.

| option | verdict |
|---|---|
| Drop `Connection: close` | net/http then waits for a body below 256 KiB before it answers, and resets a larger one after 500 ms. |
| Flush the response, then drain in the handler | A response without `Content-Length` ends only when the handler returns, and net/http's own 400 and 431 have no handler. |
| Close the write side, then discard input within limits | Chosen, in `internal/httpserver`, for all three HTTP servers: 70 of 70 pass. |

## The client's CPU

The load generator took 0.94 ms a claim at 3,000 claims/s, each with one quorum read. Two items stood out.

- The history checker's `verify.Verifier` spent 12% of the profile on checkpoint signatures, although it caches
  them. The results of one commit arrive on many goroutines, and all missed the cache together. Concurrent
  callers now share one verification, and the share is 2.5%.
- Lookups cost 13 calls every 2 ms, and submissions a signature every 4 ms, however slow the nodes were. Both
  intervals now follow the measured latency, up to 25 ms.

One pair of runs at 4,500 claims/s, with both changes, gave 0.65 and 0.60 ms for the generator and 6.6 and 5.9 ms
for the nodes. At 7,000 offered the generator takes 0.43 ms. The profile is now flat: about 30% is gRPC, mostly
for the reads, and 19% is the checker's second verification of every result.

## Reads

Every query ran under the lock that consensus needs, including the disk reads of up to 1,024 records with
their proofs. Records and tree rows never change, so they are now read with no lock. A lookup needs the
pending tallies too, so it reads its stored rows first, and then takes the lock only to combine them. A
counter tells it whether a snapshot wrote rows in between. A read-write lock was rejected: one slow reader
would still hold up the next round.

`scenarios/scale/reads.yaml --duration 15s` (default models, a burst of 2,000 claims, one run each) served
20,025 reads/s with a p99 of 9.4 ms before this change, and 20,027 with 18.7 ms after it; both medians were
3.2 ms. So it shows no gain where every key is cached, and two runs cannot tell a loss from noise. It stays
because a client's cold reads can no longer stop a round, which this scenario does not exercise. Beside
3,000 writes a second the read p99 was 90 ms: a lookup still needs the lock that execution holds.

## The three interfaces

Overhead above the models' 500 ms, p50 / p99, from `quorate bench scenarios/scale/FILE --via V --duration 7s`.
One run each, at a load average of about 100 from other work. Every claim was decided and none refused.

| file | offered | Go client | HTTP | `quorate submit`, quiet machine |
|---|---|---|---|---|
| `small-claims.yaml` (1 KB) | 2,000/s | 243 / 439 ms | 376 / 589 ms | 1,331 rows/s |
| `large-claims.yaml` (60 KB) | 200/s | 171 / 291 ms | 204 / 410 ms | 405 rows/s |
| `hot-history.yaml` | 1,000/s | 259 / 327 ms | 296 / 459 ms | 821 rows/s |

`submit` is a closed loop, so its column is a rate. With 1 KB claims that rate is its default `--concurrency`
of 1,000 divided by the latency. The default is now 2,000, which any cluster accepts: in one pair of runs on a
busy machine, 1,203 rows/s became 2,357, and 853 became 1,296 for the hot history. Over HTTP an amendment is ordered twice, once to admit it and once to
wait for it, which raises the consensus bytes of the hot history from 35 to 50 KB a claim.

## Committee size

`scenarios/scale/replicas-N.yaml`, 7 or 8 s, one run each, all nodes together. A star marks the busy machine.
Runs this short prune no block, so I leave out their disk figures.

| n | claims/s | cores | CPU ms a claim | consensus KB | rationale KB | overhead p50 / p99 ms |
|---|---|---|---|---|---|---|
| 4 | 11 | 0.6 | 54 | 11 | 49 | 93 / 113 |
| 13* | 11 | 3.8 | 348 | 176 | 278 | 105 / 137 |
| 25 | 11 | 11.4 | 1,031 | 375 | 664 | 116 / 139 |
| 49 | 11 | 26.3 | 2,463 | 9,363 | 1,698 | 309 / 454 |
| 4* | 200 | 2.4 | 14 | 6 | 47 | 115 / 145 |
| 13* | 200 | 9.3 | 54 | 43 | 250 | 135 / 165 |
| 25* | 200 | 13.7 | 82 | 161 | 543 | 380 / 590 |

At 11 claims/s the cost is that of the rounds, in which every node sends to every other, and CPU grows as
about n^1.6. 49 nodes saturate the machine. Their consensus bytes are then about those of blocks with full
parent lists, so the links have probably given up elision after its 40 ms timeout.

`two-committees.yaml --rate 30 --duration 5s` decided all 141 claims on 26 nodes with no violation.
