# Splitting the replica into packages

**Problem.** `internal/core/replica` had 60 files and 6,805 lines without tests. Its components were types already, but the stages read and wrote their fields:
the executor changed the cold start's sets, and the orderer's components held a pointer to the executor's whole state. Almost every unit test opened a whole replica.

| Package | Lines | Job |
|---|---|---|
| `replica` | 2,516 | The three stages, their queues, the proposer, snapshots and `Restore` |
| `forkdetection` | 1,213 | The cold start, halts and log generations |
| `blocksync` | 895 | Fetching and serving missing rounds |
| `statesync` | 745 | Fetching and serving snapshots, records and skipped commits |
| `mempool` | 471 | The items that wait for a block |
| `recovery` | 268 | From which round an incarnation may sign |
| `certifier` | 265 | Signatures on checkpoints |
| `peering` | 245 | The peers' statuses and budgets |
| `blockstore` | 221 | The block log |
| `epochstore` | 176 | The certified epochs |
| `replicastore` | 117 | The rows' keys, and the fail-stop store |
| `dag` | 99 | Starting and stopping the consensus core |

The sum is 7,231 lines. The growth is imports, constructors, accessors and package comments. The conversion of format 2 moved to `internal/migration/format2`, which the node calls before
it opens the replica.

## Choices

- The orderer's components see the executor only through `epochstore.View`, which has two methods.
- `dag.DAG` exports its consensus core. Forwarding its methods would have added a layer that hides nothing.
- The certifier returns a `Divergence`, and the executor passes it to the fork detector, so neither imports the other.
- `forkdetection` and `statesync` still take a `*ledger.Ledger`. The detector reads too much of it for an interface to explain anything.
- The tests of a component now build only that component, with the peers from `internal/testutil/replicatest`. Those that cross components stay in `replica`.

## Proof

A compiler overlay printed the fingerprint of every simulation run, which covers the time of each event and the final log. The 206 runs of the default tests, and the 180 runs of
the scripts for restores, forks and transfers, had the same fingerprints before and after the split.
