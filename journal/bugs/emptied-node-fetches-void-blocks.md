# An emptied node fetched void blocks

**Found by** an independent model tester of the operator's tools (row 1), a model tester who read the first fix (rows 2 and 3), and the developer's simulations (rows 4 and 5).

**Symptom.** An empty node executed commits that an accepted loss had voided, and halted instead of joining. No record was lost.

| Row | Source of the void commits | Failed starts |
|---|---|---|
| 1 | A halted peer that had missed two losses | 16 of 16 |
| 2 | The same, while the intact quorum was starting | 7 of 8 |
| 3 | Ready peers that had fetched rounds beyond the first accepted commit, and stored them unexecuted | 8 of 8, and 4 of 38 runs of random operator steps |
| 4 | The snapshot of a halted peer, while the quorum was starting | Simulated |
| 5 | A peer that had missed one loss, before any node with the acceptance had started | Simulated |

**Cause.** Void rounds keep their valid signatures, and a node knows only the last acceptance, so nothing ended an earlier generation at its accepted commit.
The first fix ignored starting peers, which covered only row 1.

**Fix.** The generation decides, whichever peer serves it. A node takes no certificate or snapshot before a quorum has reported, and so shown the last acceptance.
It then takes only the current generation and the one that this acceptance ends, and skips all others by a snapshot.
An acceptance that inherits another generation than its predecessor has a signed `skipped_generation_count`.

One exception remains, because a further acceptance needs a quorum on one log. If the cold-start wait has ended and no peer has reported a later generation, a node copies the generation that its peers have.
No running node can serve then, and `accept-loss` keeps void records only on request. A node also still replays its own stored rounds.

**Cost.**

- History reports and some acceptances have one more field. A binary without it rejects such an acceptance.
- With nodes absent, empty nodes wait `cold_start_wait` before they copy a backup that is two or more losses old.
- If a faulty peer reports a later generation, or no certified snapshot leads to it, the empty nodes of a halted quorum copy nothing, and the operator copies a store as the runbook says.
- If the only holder of the current generation starts after that wait, nodes may already have copied a void log.

**Tests.** In `internal/sim/clustersim`, by row: `TestEmptyReplicaIgnoresTheVoidBlocksOfAHaltedPeer`, `TestEmptyReplicaIgnoresVoidBlocksWhileAQuorumStarts`, `TestEmptyReplicaIgnoresTheVoidRoundsOfReadyPeers`,
`TestEmptyReplicaIgnoresAVoidSnapshotWhileAQuorumStarts` and `TestEmptyReplicaAwaitsTheAcceptanceOfAQuorum`. `TestEmptyReplicaFetchesTheGenerationThatARepeatedRestoreInherits` fails without `skipped_generation_count`.
