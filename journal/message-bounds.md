# Bounding what a replica's bytes cost

## The problem

Messages had a size limit, but what they decoded to had none. A 16 MiB reply of `{"epochs":[{},{},...]}` grew a client's heap by
1.6 GiB, under a lock that every call needed. Four replicas that sent 1 MiB of it to one honest dissenter delayed its votes until contested
claims committed. The simulator could not see this, because it charges nothing for decoding.

## Options

| Option | Result |
|---|---|
| A size cap on the one field | Rejected without a trial: every other field has the same fault. |
| A check method for each message, or one table in Go | Rejected without a trial: both sit apart from the schema, and a method runs after the decoder has allocated. |
| Options in the `.proto` files, checked by one pass | Chosen. A bound is one annotation, and a test over the service descriptors finds a missing one. |

Counts alone were not enough, because nested counts multiply: 8,192 batch receipts of 32,768 receipts each. The pass therefore also sums the
sizes of the Go structs. For JSON, a count of values fails likewise, since `{}` can become a struct of 400 bytes, so a hook in the decoder
charges each array element by its type.

A message beyond a bound is dropped without ending the peer's stream, so a later release can add a kind. Blocks keep their own check, because
their validity must equal that of the previous release. For the same reason the ledger's new limits need rules version 3, and version 2 got only the changes
that keep every result.

## What the fuzzers found

Go's fuzzer keeps an input only for new coverage, so it does not climb toward a cost. The search here mutates a short description of a message, and keeps the
best one for each of three objectives. The figures are allocations, as multiples of the limit of 20 times the size plus 1 MiB.

| Input | Before | Fix |
|---|---|---|
| Many small accusations, each within a fixed allowance of 256 KiB | 1.2 | The allowance is 16 KiB. |
| Facts with 1,000 distinct names, for which each pass builds a map; 37 ms | 3.2 | An object has at most 64 members. |
| A wide record inside an audit's `result`, which the client replaces anyway | 1.9 | It is skipped. |
| A time of 256,000 newlines, which the parser's error quotes | 1.02 | A text value has at most 128 bytes. |

The first limit for JSON, 8 decoded bytes for each byte, was wrong in the other direction. An abstention may carry 2,000 empty reason codes, and
the honest audit of such votes needs 13. Faulty replicas could have made audits fail.

After those fixes, 1.5 million inputs reached 0.92 of the allocation limit. The slowest was a block of accusations that fills its author's burst: up to 10.6 ms on
one thread of a busy machine. The ledger's first harness retained every block, and exhausted the machine's memory.

Rules version 3 now ignores a document that would take its author's waste beyond one accusation of the maximum size. A limit on JSON values was rejected, because
valid evidence must always fit. A search of 20 minutes (197,757 inputs, one thread) then found 3.3 ms for accusations and 4.0 ms for any block.

That search filled 256 KiB, but refunds allow a block of 640 KiB. At that size, empty reports allocated 1.18 of the limit, so the decoder now reuses their struct.
Nine more minutes on four threads found 0.67 and 8.5 ms. On one thread, a block of 150 forged batches takes 12 to 13 ms for its signatures.
A lower waste limit would also drop honest resends, so that remains.

The search does not build valid signatures other than a block's, and its replica has an empty log. Requests that make a node read much data are bounded by the serving budget instead.

## The adversary

The first `exhaust` sent bursts of 20 MiB behind its own messages. Its p99 was 9.60, 9.70 and 8.47 s, against 8.21 s three times without the flood. Honest
nodes used one of four cores and at most 1,038 MiB, while the adversaries reached 1,783 MiB. Sending the same rate evenly, on a later commit, gave 8.25 to 8.30 s against 8.23 s.

Each node's `quorate_vote_delay_seconds`, sampled every second, showed the cause. The table has the highest median of each group, for runs of 45 s in one site.

| Four replicas | Wait p99 (s) | Honest vote delay (s) | Adversary's vote delay (s) |
|---|---|---|---|
| Colluding, with bursts | 9.33, 8.39 | 0.17, 0.17 | 1.37, 0.25 |
| Mute, with bursts | 10.98, 11.04, 11.19 | 0.18, 0.19, 0.17 | |
| Mute, without a flood | 10.92, 10.80 | 0.10, 0.10 | |

The p99 follows the adversary's own delay, and the difference nearly vanishes if neither group votes. The flood adds 0.16 s to the median overhead.
A third control was lost, because one node's port was still in use. The bursting sender is kept: honest nodes reached 820 MiB, against 699 MiB in one run of the even sender.

`exhaust-contested.yaml` makes exactly two slow honest replicas dissent on known claims. The disputed answer committed on 0 of 70 and 0 of 87 with bursts, and on 0 of 91 with the even sender.
On one machine without a flood it committed on 0 of 97, and on 97 of 97 once the dissenters could take 18 s, so the count can fail.

## Readers of the feed

With 200 concurrent readers of 600 full pages, on a busy machine, the released gateway reached 6.8 GiB and answered 480 with 503. With reservations it reached 571 MiB and
answered all. Streaming the JSON was rejected, since it leaves the records unbounded. Fixed slots were rejected, since they would also limit the many small reads of histories.

## Floods on separate machines, before version 5

Four `exhaust` adversaries attacked a cluster at 11 claims a second, for 45 s in each run. Each node had a virtual machine in one site, with 4 cores for an honest
node and 8 for an adversary. Every sampled audit verified, and an admin command was answered within 1.2 s.

| Four replicas that cast no votes | Wait p99 (s) | Honest vote delay (s) | Largest honest node (MiB, cores) | Gateway (MiB) |
|---|---|---|---|---|
| without `exhaust`, two runs | 10.92, 10.80 | 0.10 | 159, 0.5 | 57 |
| with `exhaust`, three runs | 10.98, 11.04, 11.19 | 0.19 | 796, 1.1 | 88 |

Adversaries that vote can delay their own votes by flooding, and a decision may then wait for them until its expiry.
In `scenarios/adversaries/exhaust-contested.yaml`, the loss of one slow honest vote would commit a wrong answer. None of its 157 contested claims did so in two runs.

A gateway peaked at 571 MiB while 200 concurrent readers fetched 600 pages of `/v1/decisions?limit=2000`.
