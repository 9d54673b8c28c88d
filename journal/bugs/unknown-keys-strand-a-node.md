# A node that knew no current key never rejoined

**Found by** seed 83016785 of the simulation, and on real processes by a model tester of membership changes.

**Symptom.** A node was stopped while the keys of all others and of the gateway were rotated. It then stayed `recovering`, until an admin command showed it the epochs.

**Cause.** Only a client asked the holder of an unknown key for epoch certificates. The guess that the simulation merely lacked `epochs-N.jsonl` was wrong: that file is as old as the node's last run.

**Fix.** Every 10 s in which a peer's address has another key, the node reads `ListEpochs` there without authentication. It takes only certificates, which prove themselves, and no loss acceptance.

**Proof for the seed.** It passes on later builds only because its faults differ. On `61b2c117`, a model of this fetch that starts when the cluster heals leaves the trace equal up to that point, and the seed passes.
The simulation now has that model.

**Tests.** `TestReplicaThatKnowsNoCurrentKeyCatchesUp` and `TestNodeLearnsTheEpochsFromUnknownKeys`.
