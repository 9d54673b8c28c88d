# Deterministic simulation

Tests on real processes reach a few fault sequences a minute and cannot repeat one. The bugs that
matter need two or three faults in a particular order. `internal/sim/clustersim` runs the production
replica, ledger and consensus on an in-memory store in virtual time, at 0.4 to 0.6 s of CPU per seed.
Signatures are real, and took 44% of the first profile.

## Design

- Each seed enables a random subset of the fault kinds, so some runs are dense in rare ones.
- Snapshots come every 2 to 12 commits and the garbage depth is 4 to 20 rounds, so an outage of
  seconds needs a state transfer.
- A Byzantine replica is the production code with twins, altered messages and forged blocks.
- The client is a model. The Go client, the transport, the node's host loop and the rationales are
  outside the simulation and have their own tests. Corrupt files are not simulated.
- `TestSeeds` fails if its 300 seeds miss any of 27 counted situations.

## Bugs found

| bug | check | found after |
|---|---|---|
| A replica that restarted after the last commit of an epoch never recovered, so the epoch was never certified | liveness | 173 seeds |
| An audit bundle with a late vote of a new epoch did not verify until that epoch's first record | audit | 1,959 seeds |
| Writes that followed a failed write left a store that did not open | no-panic | 86 seeds, once failures aimed at state transfers |
| A replacement signed its predecessor's collected votes, which could have framed it | vote | 1,117 seeds, once that check existed |
| Faulty replicas that alone knew a snapshot to be certified became its only sources | liveness | about 4,100 seeds |
| A replica that had missed a key change accepted too few peers to start a state transfer | liveness | about 6,400 seeds |
| A wiped replica counted the report of a replaced machine, and signed a round again | block-conflict | 338 seeds, once more keys were replaced |
| At the end of an epoch, a replica had dropped an unreferenced third version of a certifier | liveness | about 7,800 seeds |

Six of the eight involve a key change. No run showed two logs, a
wrong commit or an honest exclusion. The fourth bug was first suspected from the code: 2,500 seeds
missed it while the only check was "no honest exclusion", because the framing rarely completes.
Checking every signed vote against the model's answers found it. Checks on causes beat checks on
consequences.

One check was wrong: it verified evidence with the newest keys, although an exclusion can follow
the epoch record within one commit. It now uses the evidence's epoch.

## The long run

Earlier runs stopped early, at a bug or for a change to the code. Each
restart after a fix used new seeds. The first complete run, at commit ca11ea9, was seeds 500,000 to 519,999 in ten parts:

```sh
go test ./internal/sim/clustersim -run TestSeeds -timeout 0 -v -first-seed 500000 -seeds 20000
```

It had no violation in 10,040 runs of 4 replicas, 5,946 of 7 and 4,014 of 13, and took 14 minutes on
at most 10 cores. From the heal until everything was decided and every honest replica had converged
took 2.4 s of virtual time at the median, at most 9.8 s at p99 in any part, and at most 16.8 s.

| situation | count | situation | count |
|---|---|---|---|
| decisions | 431,494 | crashes that lost writes | 103,637 |
| quorum reads | 3,485,425 | wipes, rollbacks | 38,403, 69,909 |
| predecessor mismatches | 78,175 | honest conflicts after an undetected loss | 3,239 |
| epochs, policy changes | 15,685, 21,066 | state transfers, restarts inside one | 32,346, 1,781 |
| exclusions, false accusations | 3,509, 124,124 | rejected responses | 4,114 |

Commit 6ca9482 ran the new seeds 900,000 to 919,999 once, in four parts of 5,000 on
four machines of 8 cores. It had no violation in 9,897 runs of 4 replicas, 6,093 of 7 and 4,010 of 13.
They covered 431,435 decisions, 3,485,848 quorum reads, 103,134 crashes that lost writes and 35,274
state transfers. Recovery took 2.4 s at the median, at most 9.8 s at p99 in any part, and at most 17 s.

Commit 971c739, the first long run in which every block is a slot of the commit rule, ran the new
seeds 8,100,000 to 8,119,999 once, in two parts of 10,000 on two machines of 8 cores (2.8 hours of
CPU). It had no violation in 10,043 runs of 4 replicas, 5,930 of 7 and 4,027 of 13. They covered
439,552 decisions, 3,472,761 quorum reads, 103,813 crashes that lost writes, 36,927 state transfers
and 480,772 shared blocks. Recovery took 2.2 s at the median, at most 9.6 s at p99 in either part,
and at most 19.2 s.

## Mutants

`scripts/check-mutants.sh` seeds each bug through a compiler overlay, requires the named check to
fail, and requires the same seed or test to pass without the bug. It takes about 100 s on 2 cores.

| mutant | caught by |
|---|---|
| quorum of 8 | agreement: twins on both sides of a partition fork the log |
| sending before fsync | durability |
| skipping recovery | block-conflict |
| reading from one node | `TestReadDoesNotTrustFewerThanAQuorum` in `client` |
| support threshold of 7 | validity: a commit without an honest majority |
| no predecessor check | order |
| the indirect rule always skips | agreement |
| unverified records, unverified snapshot | `TestStateTransferRejectsFalseData` |
| evidence across incarnations | exclusion |

The mutants also measured the simulation. Unverified records survived 478 random seeds, hence the
scripted test. Evidence across incarnations survived 600, until every adversary used an honest
conflict as soon as one existed. One mutant was dropped uncaught: answering reads before the replica
is ready survived 600 seeds. A stale read needs f+1 stale signers, and a simulated restart replays
its disk in no time, so the simulation does not test that gate.
