# Named predecessors

**Problem.** Overlapping amendments could commit out of order, and [no gateway can know their order](bugs/short-gateway-pause-reorders.md). The caller has to state it.

| Option | Result |
|---|---|
| The named claim must be the newest of its history. | Not built. It would also refuse a stale amendment, but `quorate submit` could not use it: a file with `A` and `A~2`, a day after one with `A` and `A~1`, would conflict. So would a file that repeats a row. |
| The named claim must be admitted. | Chosen. The condition never becomes false again, so no repeat and no other writer causes a conflict. A caller that gives up on X and names X's predecessor for Y has stated no order between them. |
| The name is a member of the claim. | Not built. It would change the digest, so a file that the release has decided would get `content_conflict`. |
| The name is a new field of a submission. | Not built. A node of the release would compute another signed hash, and would skip a field of the wrong wire type that a new node fails to decode. The options are a suffix of the signed token instead, which earlier rules refuse on every release. |

A request that overtakes its predecessor waits for up to 5 s before it joins the client's queue, and gives up its position in the gateway. In either queue it would block that predecessor.
The ledger then judges it. Under rules version 4 the client makes the same check with a quorum read before it signs.

**Measured** on 13 real nodes with two gateways. Each of 12 histories got four amendments on separate connections, while one gateway was stopped with `SIGSTOP`.

| Requests | Without a predecessor | With one |
|---|---|---|
| 50 ms apart, in a pause of 0.2 s | 11 histories reordered | none reordered |
| The same, alternating between the gateways | 12 reordered | none reordered |
| 250 ms apart, in a pause of 1 s | all 48 got `503` | none reordered |

Every request with a predecessor got `200`. One with an unknown predecessor got its `409` after 5.1 s.

## Exact behavior in version 5

Without `predecessor`, wait for each `200` or `202` before you send the next amendment. A gateway takes overlapping requests in the order in which it reads them,
and those of one HTTP/2 connection in the order of their streams. In two cases it cannot keep the order, and the request gets `503` without effect:

- Several requests of one history arrive while its process is paused for 0.3 s or more, or up to 1 s later. An original is refused only beside a different one.
- An upload takes over 0.1 s, and a later request of its history passes it, even a repeat. This never refuses an original, but an amendment that passes one gets `409 unknown_original`.
