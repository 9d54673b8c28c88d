# Budgets that follow the work

## Problem

Each author could have 4 MiB a second certified, and 2.3 MB at once, at a load where honest blocks have a few KB.
The [search](attack-search.md) hid such blocks behind a false parent, showed them to five honest replicas and
released them together. The other four fetched them in responses of 128 KiB that doubled with each round trip, from
five peers that all sent the same blocks, while more arrived. They lagged by 1.3 s across sites and lost their dissent.

## Options

| Option | Judgement |
|---|---|
| Push a block to each peer whose acknowledgement omits it | Not built. A peer on a slow link omits blocks that are merely queued, and would get nine more copies. Only the receiver can tell that its link is full. |
| Advance rounds on certificates alone | Not built. Execution needs the payloads, and the lag that loses votes is that of execution. |
| A low rate, but a bucket that still holds one item of 1 MiB | Not built. It leaves up to 16 MB at once. |
| Refunds that decay with time | Not built. A block that takes a second on a slow uplink finds less budget than its author saw, and is never acknowledged. |
| **A bucket of 256 KiB, items of at most 192 KiB, and refunds that expire by rounds** | Chosen. An author uses its refunds for 16 rounds and its peers keep them for 64. |

The ledger's allowance for wasted execution time stays. Small replayed submissions cost 40 times more time than their bytes suggest.

The fetch changed with it. A request names the digests of its uncertified blocks, which saves the round trip that
replaced an equivocator's block. The spacing of requests follows refunded bytes, because held junk could set it to 50 ms.

## Results

These are single deterministic runs of the simulation. Each cell is the largest wait, pause and spread of an admission, in seconds.

| | Delays up to 10 ms | Across sites |
|---|---|---|
| Before, after 67 minutes of search | 10.3, 0.6, 0.6 | 13.8, 2.2, 1.3 |
| 17 of those plans with the new budget and fetch | 9.8, 0.33, 0.07 | 11.3, 0.86, 0.24 |
| A new search of 4 minutes each, on `479e741` | 10.24, 0.51, 0.14 | 11.86, 1.41, 0.36 |
| Six of its worst plans, on a later ledger | 10.02, 0.48, 0.13 | 11.51, 1.41, 0.27 |
| Those six with a fetch after 5 ms instead of 20, and a leader timeout of 30 ms instead of 60 | 9.94, 0.39, 0.10 | 11.28, 1.07, 0.27 |

The second row flatters the change: much of its junk was too large to be certified, so the slots were no longer split.
The pause needs no junk. Four leaders that split their slots defer a commit by up to 11 rounds, and deterministic
consensus needs at least f+1. A shuffled order of leaders would make that rare, but would double the bound.

On 13 processes on 8 cores, `adversaries/disrupt.yaml --rate 11 --duration 20s` still asked for the same 64 rounds in every round. A
limit on repeated responses took the admission's p99 from 3.7 to 1.4 s, the largest node from 891 to 241 MiB, and consensus
traffic from 4.9 to 3.1 MB a claim, in one run each. The second run also had the shorter waits. [Before the refunds](ordering.md#serving-peers) it was 23 MB.
Log records, snapshots and the archive are still served at 8 MiB a second, however often a peer asks.

The cost to honest work was measured in three alternating runs on 32 vCPUs, whose host was busy during the first two.

| | Before (`647becf`) | With refunds (`479e741`) |
|---|---|---|
| `capacity.yaml --rate 4000 --duration 20s`, decided/s | 1,476, 2,602, 2,885 | 2,242, 2,659, 2,815 |
| A burst of 2,000 claims with models of 500 ms, p99 in ms | 2,910, 1,975, 1,914 | 1,937, 1,883, 1,855 |
| `scale/large-claims.yaml --duration 5s`, p99 in ms | 768, 766, 765 | 801, 789, 790 |

## What failed

**Refunding only admissions.** A client that repeated a file of 1,500 large claims had them ordered at the rate of the
bucket. That took 33.8 s, and a new claim behind them waited 32.3 s. A Byzantine author could also copy an honest block's
batches, and take their refund. Now each batch of an authorized client is refunded once, and a prompt copy gets its cost
back. The repetition takes 5.4 s, and the new claim 4.9 s with its model calls.
