# Journal

Each entry records one design decision: the problem, the options that were tried, and their measurements. An entry describes
the build of its time, and `docs/` describes the current one. A bold note marks a design or figures that were later replaced.

## Ordering and recovery

- [consensus](consensus.md): Slots and pacing on an uncertified DAG. **Replaced** by [ordering](ordering.md).
- [ordering](ordering.md): Why the DAG is certified.
- [refunds](refunds.md): Ordering budgets that grow with useful work.
- [leader-based-peer](leader-based-peer.md): The same node over SmartBFT, compared with the DAG.
- [recovery](recovery.md): Why every start is a recovery. **Partly replaced** by [the stages and the block log](../docs/architecture.md#inside-a-node).
- [stages](stages.md): Splitting ordering, execution and reads, and rounds on a slow disk.
- [full-restart](full-restart.md): The timer that delayed decisions after a restart of all nodes.
- [restart-under-load](restart-under-load.md): Where the time of a restart goes at 3,000 claims a second.
- [transfer-turns](transfer-turns.md): Bounding a slow peer's effect on a state transfer.
- [restore](restore.md): Keeping one log through any restore from backups.
- [admin-keys](admin-keys.md): Changing the admin keys, and the expiry of a loss acceptance.

## Voting and calibration

- [decision-rule](decision-rule.md): Thresholds, contests and caution against wrong commits.
- [ledger-responsiveness](ledger-responsiveness.md): Whom a tally awaited, judged by rounds and votes. **Replaced** by [answer-window](answer-window.md).
- [answer-window](answer-window.md): Waiting by a quorum's timers.
- [window-margin](window-margin.md): A margin that grew with each source of lag. **Replaced** by [proved-margin](proved-margin.md).
- [proved-margin](proved-margin.md): A margin that follows from one delay bound, and why ballots are not carried.
- [slow-replicas](slow-replicas.md): Reading from the log which replicas are not worth awaiting.
- [revote](revote.md): Second ballots, and why they erase no dissent.
- [early-decisions](early-decisions.md): Deciding aborts and verdict commits once they are certain.
- [closing-order](closing-order.md): Why no order of closing tallies can make an honest replica abstaining.
- [standing](standing.md): Baselines, and the detectors of divergent replicas. **Partly replaced** by [correlated-pairs](correlated-pairs.md).
- [correlated-pairs](correlated-pairs.md): Ignoring the contests of a blocking pair instead of demoting a replica.
- [divergence-runs](divergence-runs.md): The calibration of earlier rules versions on real processes.

## Models

- [model-adapter](model-adapter.md): The adapter against real servers.
- [canonicalizer](canonicalizer.md): Parsing and generating a reply cheaply.
- [checker-cost](checker-cost.md): Bounding the cost of a policy's rules.
- [hedging](hedging.md): Hedge schedules for independent latencies. **Replaced** by [hard-claims](hard-claims.md).
- [hard-claims](hard-claims.md): Hedging on hard claims, on which models err together and are slow.
- [hedges-and-dissent](hedges-and-dissent.md): Keeping hedges from hiding dissent, and how near the schedule is to its limit.
- [overloaded-minority](overloaded-minority.md): Replicas whose endpoints cannot keep up become slow.
- [context-probe](context-probe.md): Detecting a truncated prompt with a probe. **Replaced** by [truncation-evidence](truncation-evidence.md).
- [truncation-evidence](truncation-evidence.md): Requiring evidence that a prompt was whole.
- [provider-proxies](provider-proxies.md): Response caches, idle proxies and dropped connections.

## Admission and network

- [admission](admission.md): One controller and an ordered waiting line, compared with credits.
- [overload-control](overload-control.md): Quick recovery and short waits, by trusting a rate only while its stage queues.
- [backpressure](backpressure.md): Refusing early from reported headroom. **Replaced** by [the waiting line](../docs/deployment.md#overload).
- [model-capacity](model-capacity.md): Bursts on small endpoints, and model outages. **Partly replaced** by [the waiting line](../docs/deployment.md#overload).
- [client-shares](client-shares.md): A share of each resource for each client key. **Partly replaced** by [the waiting line](../docs/deployment.md#overload).
- [transport](transport.md): Detecting silent peers, and bounding queues.
- [message-bounds](message-bounds.md): Bounding what a replica's bytes cost to decode.
- [partial-partitions](partial-partitions.md): Relaying signed packets through common neighbors.
- [relay-nonces](relay-nonces.md): Why the relay's unused nonces expire.
- [slow-links](slow-links.md): Bursts on links of 10 Mbit/s. **Partly replaced** by [the waiting line](../docs/deployment.md#overload).
- [congestion-collapse](congestion-collapse.md): Audits and hedged reads that filled slow links after a burst.

## Records, clients and the gateway

- [certificates](certificates.md): Checkpoints and inclusion proofs as offline certificates.
- [records](records.md): Resolutions, the queue, exports and retention.
- [holds](holds.md): Which commits wait for a person before money moves.
- [clock-jumps](clock-jumps.md): Keeping wrong clocks out of the certified time.
- [client-protocol](client-protocol.md): Proven answers and ordered submissions from untrusted nodes.
- [client-lists](client-lists.md): Payments, the queue and cursors that survive a restore.
- [batch-order](batch-order.md): Failed rows and the order of a history in batch input.
- [token-authority](token-authority.md): Bounding the payouts that a token can cause.
- [token-revocation](token-revocation.md): Revoking a token on every gateway.
- [queue-leases](queue-leases.md): Keeping adjusters from taking the same claim.
- [console](console.md): Refreshing a page without losing the user's input.

## Storage

- [ledger-storage](ledger-storage.md): The ledger's rows, snapshots and archive.
- [storage-faults](storage-faults.md): What a node does with a damaged store.
- [value-files](value-files.md): Writing large values once. **Partly replaced** by [the stages and the block log](../docs/architecture.md#inside-a-node).
- [shared-blocks](shared-blocks.md): Storing a block once for both replay and archive. **Replaced** by [the stages and the block log](../docs/architecture.md#inside-a-node).
- [archive-repair-and-erasure](archive-repair-and-erasure.md): Repairing corrupt claims and votes, and erasing dropped ones.
- [rationales](rationales.md): Dispersing replies as erasure-coded shards.
- [high-rate-code](high-rate-code.md): Fewer shard bytes while nearly all nodes run.
- [audit-retrieval](audit-retrieval.md): Keeping audits fast beside a replica that withholds its replies.
- [rationale-redundancy](rationale-redundancy.md): Knowing whether the rationales still exist.

## Performance

- [final-waits](final-waits.md): The waits of rules version 3 on real processes, against the release before it.
- [version-2-figures](version-2-figures.md): The published figures of rules version 2. **Partly replaced** by [final-waits](final-waits.md).
- [baseline](baseline.md): The figures of the first complete build.
- [low-load](low-load.md): Latency, bytes and CPU at 11 claims a second.
- [throughput](throughput.md): Capacity on the uncertified DAG. **Replaced** by [throughput-certified-dag](throughput-certified-dag.md).
- [throughput-certified-dag](throughput-certified-dag.md): Capacity after the change to a certified DAG. **Replaced** by [concurrent-execution](concurrent-execution.md).
- [concurrent-execution](concurrent-execution.md): The event loop as the limit on separate machines. **Partly replaced** by [the stages and the block log](../docs/architecture.md#inside-a-node).
- [staged-capacity](staged-capacity.md): Capacity, overload and large committees after that split. **Partly replaced** by [remaining-costs](remaining-costs.md).
- [rationale-cost](rationale-cost.md): Compressing replies with a vocabulary.
- [cpu-per-claim](cpu-per-claim.md): The vector tokenizer, huge pages, and the costs that remain. **Partly replaced** by [remaining-costs](remaining-costs.md).
- [remaining-costs](remaining-costs.md): The profile at capacity, a node that catches up, restarts and faster signatures.
- [shard-write-costs](shard-write-costs.md): Decoding replies, and writing shards to a slow disk.
- [cache-warming](cache-warming.md): Prefetching tallies in the ledger. **Replaced** by [staged-capacity](staged-capacity.md).
- [deleted-optimizations](deleted-optimizations.md): Which optimizations gain anything by themselves.
- [flat-memory](flat-memory.md): Memory and file descriptors in a long run.
- [large-history](large-history.md): A cluster with ten million decisions.
- [interfaces](interfaces.md): The speed of batch input, reads and other committee sizes.

## Tests and reviews

- [simulation](simulation.md): Running production replicas from one seed.
- [attack-search](attack-search.md): Searching for attacks against an oracle.
- [benchmark-harness](benchmark-harness.md): How the benchmark takes its measures.
- [history-checker](history-checker.md): Checking linearizability on hot histories.
- [promise-check](promise-check.md): Checking the promises with an independent client on separate machines.
- [promise-check-3](promise-check-3.md): The same check for rules version 3, under combined faults, and the failures that remain.
- [deployment](deployment.md): Following the deployment page on real systemd.
- [documented-limits](documented-limits.md): Documented limits that were faults, and a rehearsal of the runbooks.
- [design-review](design-review.md): A review of layout, duplication and names.
- [safety-review](safety-review.md): A review for wrong answers, lost data and leaks.
- [protocol-review](protocol-review.md): A review of ordering and voting.
- [format-2-review](format-2-review.md): A review of restores, the migration and resolutions.
- [budget-and-loss-review](budget-and-loss-review.md): A review of budgets, windows and accepted losses.
- [version-3-review](version-3-review.md): A review of rules version 3, and of the changed fault tests.
- [intermittent-tests](intermittent-tests.md): The causes of intermittent failures, and the cost of the default test run.
