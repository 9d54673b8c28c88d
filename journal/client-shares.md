# A share for each client key

## Problem

Connections, calls and unread responses were already bounded for each key. Four resources were first come, first served: the CPU,
the semaphores of queries and rationale retrievals, an entry node's queue of batches, and the headroom. Batches without effect drain
at only 256 KiB/s, so one key could fill the queue for a minute, and a full queue also set the headroom of all keys to zero.

## Options

| Option | Judgement |
|---|---|
| A fixed rate of claims for each key | The capacity varies a thousandfold with the models and the machines. Not built. |
| Dividing the headroom by the number of keys | The usual deployment has idle standby gateways, and would lose their part. Not built. |
| Refusing the surplus calls | A refusal costs nearly as much as a small call. The node reads the connection more slowly instead. |
| **Fair queues, and a reserve computed from recent admissions** | Chosen. A single active key behaves as before. |

## Results

The 13 real nodes on virtual time, one run each. One key submits 11 claims/s for 20 s while another floods.

| Flood | Mechanism | Refused of 272 claims, without and with it | p99 without and with it |
|---|---|---|---|
| 3 MB/s of invalid batches to each node | Fair batch queue | 58, 0 | 29.6 s, 5.7 s |
| 500 valid claims/s on links that carry 70 | Reserved admissions | 45, 14 | 24.4 s, 19.2 s |

In the second row, the light key's claims still wait behind the flood's accepted claims, whose number admission bounds.
