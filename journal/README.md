# Journal

Each entry records one bug, or one design decision: the problem, the options that were tried, and their measurements. An entry describes
the build of its time, and `docs/` describes the current one. A bold note marks a design or figures that were later replaced.

## State of the bug round

After its fourth and last session. [Known issues](../docs/known-issues.md) has a row and an expected-failure test for each open bug, except those under "Without a test" below.

**Wrong answers and losses that remain**

| Bug | State |
|---|---|
| [A lost denial is asked again](bugs/repeated-call-replaces-denial.md) before another family's dissent is counted, or in a hang | `disputecheck` paid none of 660 disputed claims. With `-resample-always` it paid 3 and 2, and `aa35ed44` paid 3. [No rule can close the rest](lost-sample-evidence.md#the-two-requirements-conflict) without sending undisputed claims to a person. |
| [A truncated prompt votes](bugs/truncated-prompt-votes.md) if it loses only a few percent, or before a node's first test has returned | A small `tokens_per_minute` omits that test, so a server that truncates from the start goes unnoticed. Such a server counts as faulty. Four testers in turn broke a version of this check, and none has tried the last. |
| [A restore voids payments](bugs/dropped-bucket-misses-the-move.md) if the dropped bucket is unreachable until then, every directory is older and no payer polls before the nodes start | No fix exists for that rest. |
| [One bucket's writer removes up to f rationales](bugs/scrub-missed-altered-evidence.md) | It is reported while the earlier version exists. Nothing can restore the only copy. |
| [New disks lack the entries below a lost one](bugs/lost-entry-stops-backfill.md) that at most f nodes hold | It needs more than f losses. Two attempts failed, and `set-archive` saved those audits in one run. |
| [Spreadsheet IDs](bugs/spreadsheet-id-paid-twice.md), [line breaks](bugs/line-break-check-has-gaps.md), [a corrected row from an open pipe](bugs/corrected-row-replaces-later-amendment.md) | Each rest has the same bytes as valid input, or needs an unbounded search. |
| Late ballots of a version 5 abort that expired | Its retry draws them again, once, after the upgrade. |

**Outages that remain.** [A faulty replica can stop eviction](bugs/silent-holder-stops-eviction.md), and in one simulated run [a removal stops ordering](bugs/liar-withholds-the-epoch.md). Each has a fix that was not built.

**The final checks**

| Check | Build | Result |
|---|---|---|
| [30-minute promise check](promise-check-5.md#rules-version-6) | `208032bb` | It passes, after two failed runs with the same seed whose causes were fixed. It detects all 27 planted violations. |
| [Recorded history with power losses](promise-check-5.md#power-losses) | `1bbb1044` | **One of 70 checks fails:** 33 of 1,220 abstentions have no recorded cause. No wrong payment or loss; 38 of 38 planted violations detected. |
| 20,000 seeds from 900000 | `cff061ce` | **Seed 916118 fails,** with the removal above. |
| 2,000 seeds of the archive | `69956dd9` | All pass. |
| 20 losses of all disks | `33c3c0f1` | All 21,118 payments stayed valid. |
| [Reproductions](reproductions.md) | `9896930a` | 98 of 106 pass unchanged, and the other 8 as adapted copies on `1bbb1044`. The older, faulty and limit cases ran on earlier commits. |
| The README's two commands on a fresh clone | `1bbb1044` | Both pass. |
| Upgrades from all five releases | `aa35ed44` | A tester ran each on 4 nodes, and all in turn on 13. |

Three new testers found 14 bugs, six of which paid wrongly. Four more tried the fixes, and made 17 finds, most of them regressions or incomplete fixes. The last repairs, in `97273c37`, had no tester.

**What the fixes cost**

- [A brief fault at several families sends undisputed claims to a person](bugs/brief-fault-costs-approvals.md). A crash, a pause, an outage or a slow `429` does so with its claims in flight on which another family dissents: 2 to 4 points in a rolling restart with `SIGKILL`.
- [The settled share](first-answers-cost.md) falls from 95.7% to 95.1% on the recorded answers, by 14 points with 5% malformed replies, and by 44 in `rush`.
- The first long prompts after a start wait for a padded one, and 4 of 448 claims then expired.
- Payments need nine readers of a bucket instead of five. A stop takes up to a minute. Random audits are a tenth slower, and an archiver may use 6 GiB instead of 3.
- CSV refuses harmless IDs such as `case-12` without `id:`. The first amendment in an open pipe waits 2 s.
- On saturated cores a gateway refused 336 to 2,274 of 5,000 simultaneous claims, which it took before. Each gateway rebuilds its report index once. 25,000 streamed calls need a `GOMEMLIMIT` of 2.1 GiB.

**Missed figures**

- Speed: [where-the-time-goes](where-the-time-goes.md#what-stands-in-the-way) has the nodes' CPU time, the healthy p99 across sites, five flat minutes on separate machines, 1,500 claims a second, and both drains at twice the load. [The last runs](version-6-figures.md) have the target load on one machine.
- [Overload](claim-deadline.md): a starved gateway decided 78% of the capacity over HTTP/2 (goal 80%), and the p99 of a `429` is up to 8.7 s. With its generator on the same six cores, the benchmark still has a p99 of 100 s. Bursts beyond an undeclared limit miss 30 s; a hard deadline would abort 25% to 68% of them.
- [Epochs](bugs/epochs-slow-the-feed.md): at 2,001 the feeds keep their rate only with `Prefer: omit-epochs`. Without it they give 10 payments a second, and a released payer reads 0.1 to 0.2.
- The README's test command took 12 min 19 s on two cores (goal 10), with an empty build cache, while other work filled the machine. It used 23 minutes of CPU time. No idle run was made.
- Memory was measured as peak RSS, without a cap.

**Not done**

- Not every figure in the docs is from the final build. Each names its commit; the long history and some resources are from version 5. Five measurements of earlier builds were removed from the docs instead of repeated.
- The README describes the open bugs by kind, and leaves the minor ones to the known issues.
- [Second readers](second-readings.md) found some tests and adapted reproductions less strict. Two expected failures on erased text in exclusion evidence became tests of its bound and its report, because verifiable evidence outranks erasure.
- Three contradictions with the brief stand. Shared model errors can commit, a marked replica still supports answers, and the loss of all disks voids unarchived certificates. The pages state each.
- Four sentences became narrower without a fix: on the waiver of an honest replica, crashes that "cost only time", relaying over a slow bridge, and honest disagreement in the README.

**Without a test**

- [Erased facts stay in the bucket's spare snapshot](bugs/spare-snapshot-keeps-erased-facts.md) until the next one, which `archive verify` reports. [Old shared blocks](bugs/shared-blocks-survive-an-erasure.md) stay behind an entry that is corrupt on every node.
- [A tile that is deleted after its lookup](bugs/upload-cursor-outlives-its-tiles.md) awaits the scrub.

**Leads that nobody has traced**

- In one promise run a node evicted nothing for 9 minutes. In one `disputecheck` a call that hung just after a start kept its claim waiting beyond the run's 8 minutes. Once, a resumed archiver did not create an added bucket within 90 s.
- On overloaded cores, single runs had hundreds of `sample_lost` votes or expired claims, and did not repeat. A `GOAWAY` after 250 ms counts as a possibly lost sample.
- After a restore with 2,001 epochs, `archive verify` reported one lost claim, probably the one of 5 s before the loss. At a round trip of 1.2 s, one audit timed out after a recovery.
- With `requests_per_minute` at 60, one node made no call for 20 s on 15 claims that the others had decided. `explain` once blamed late ballots for a payment that a waiver had released.
- Patched liars against the archive, and power loss under `file://`. An archiver's backlog of large, incompressible replies is unmeasured.
- An excluded node stays at half of its shard rebuild. 3% to 4% of bulk claims abort when live ones saturate the models. `diagnose` has no `--lost-bucket`. The payments feed may page only 100 finalizations a second if all nodes are distant.

## Ordering and recovery

- [consensus](consensus.md): Slots and pacing on an uncertified DAG. **Replaced** by [ordering](ordering.md).
- [ordering](ordering.md): Why the DAG is certified.
- [refunds](refunds.md): Ordering budgets that grow with useful work.
- [leader-based-peer](leader-based-peer.md): The same node over SmartBFT, compared with the DAG.
- [recovery](recovery.md): Why every start is a recovery. **Partly replaced** by [the stages and the block log](../docs/internals/architecture.md#inside-a-node).
- [stages](stages.md): Splitting ordering, execution and reads, and rounds on a slow disk.
- [replica-packages](replica-packages.md): Splitting the replica into packages, and the proof that its behavior stayed the same.
- [ledger-packages](ledger-packages.md): Splitting the ledger by job, where earlier rules versions live, and the proof that no result changed.
- [full-restart](full-restart.md): The timer that delayed decisions after a restart of all nodes.
- [restart-under-load](restart-under-load.md): Where the time of a restart goes at 3,000 claims a second.
- [transfer-turns](transfer-turns.md): Bounding a slow peer's effect on a state transfer.
- [restore](restore.md): Keeping one log through any restore from backups.
- [membership](membership.md): Stable indexes, which membership decides a claim, learners, and shards that are never coded again.
- [epoch-pages](epoch-pages.md): Messages and loss acceptances whose size does not depend on the number of epochs.
- [admin-keys](admin-keys.md): Changing the admin keys, and the expiry of a loss acceptance.

## Voting and calibration

- [first-answers](first-answers.md): Counting every ballot of a claim for its payment, in rules version 6.
- [first-answers-cost](first-answers-cost.md): What that costs in settled claims.
- [finalization](finalization.md): Paying on a conclusive tally. It **replaces** caution, the window margin, slow replicas and the revote below.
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

- [lost-samples](lost-samples.md): Why a repeated call may deny but not approve, and the check on 13 real nodes. **Partly replaced** by [lost-sample-evidence](lost-sample-evidence.md).
- [lost-sample-evidence](lost-sample-evidence.md): Which lost samples may be replaced, and why no rule is exact.
- [model-adapter](model-adapter.md): The adapter against real servers.
- [canonicalizer](canonicalizer.md): Parsing and generating a reply cheaply.
- [checker-cost](checker-cost.md): Bounding the cost of a policy's rules.
- [work-queue](work-queue.md): One queue, limiter and circuit breaker in place of everything that raced the expiry.
- [hedging](hedging.md): Hedge schedules for independent latencies. **Replaced** by [hard-claims](hard-claims.md).
- [hard-claims](hard-claims.md): Hedging on hard claims, on which models err together and are slow. **Replaced** by [work-queue](work-queue.md).
- [hedges-and-dissent](hedges-and-dissent.md): Keeping hedges from hiding dissent, and how near the schedule is to its limit.
- [overloaded-minority](overloaded-minority.md): Replicas whose endpoints cannot keep up become slow.
- [context-probe](context-probe.md): Detecting a truncated prompt with a probe. **Replaced** by [truncation-evidence](truncation-evidence.md).
- [truncation-evidence](truncation-evidence.md): Requiring evidence that a prompt was whole. **Replaced** by [context-measured-once](context-measured-once.md).
- [context-measured-once](context-measured-once.md): A declared or once measured context in place of probes for each claim.
- [provider-errors](provider-errors.md): Two classes of errors, substituted models, and Bedrock's reasoning tags.
- [stream-decoding](stream-decoding.md): Decoding 5,000 events of a stream in 3 ms.
- [provider-proxies](provider-proxies.md): Response caches, idle proxies and dropped connections.

## Admission and network

- [admission](admission.md): One controller and an ordered waiting line, compared with credits.
- [bulk-admission](bulk-admission.md): A second reported limit, with the backlog kept in the client.
- [named-predecessors](named-predecessors.md): The caller states the order of amendments, and the ledger checks it.
- [claim-deadline](claim-deadline.md): Five times the capacity through a gateway, and why the 30 s are no hard deadline.
- [overload-control](overload-control.md): Quick recovery and short waits, by trusting a rate only while its stage queues.
- [backpressure](backpressure.md): Refusing early from reported headroom. **Replaced** by [the waiting line](../docs/guides/deployment.md#overload).
- [model-capacity](model-capacity.md): Bursts on small endpoints, and model outages. **Partly replaced** by [the waiting line](../docs/guides/deployment.md#overload).
- [client-shares](client-shares.md): A share of each resource for each client key. **Partly replaced** by [the waiting line](../docs/guides/deployment.md#overload).
- [transport](transport.md): Detecting silent peers, and bounding queues.
- [message-bounds](message-bounds.md): Bounding what a replica's bytes cost to decode.
- [partial-partitions](partial-partitions.md): Relaying signed packets through common neighbors.
- [relay-nonces](relay-nonces.md): Why the relay's unused nonces expire.
- [slow-links](slow-links.md): Bursts on links of 10 Mbit/s. **Partly replaced** by [the waiting line](../docs/guides/deployment.md#overload).
- [congestion-collapse](congestion-collapse.md): Audits and hedged reads that filled slow links after a burst.

## Records, clients and the gateway

- [certificates](certificates.md): Checkpoints and inclusion proofs as offline certificates.
- [records](records.md): Resolutions, the queue, exports and retention.
- [holds](holds.md): Which commits wait for a person before money moves.
- [repeat-cancels-nothing](repeat-cancels-nothing.md): Why an amendment that got `503` can follow the repeat of its predecessor.
- [clock-jumps](clock-jumps.md): Keeping wrong clocks out of the certified time.
- [client-protocol](client-protocol.md): Proven answers and ordered submissions from untrusted nodes.
- [client-lists](client-lists.md): Payments, the queue and cursors that survive a restore.
- [batch-order](batch-order.md): Failed rows and the order of a history in batch input.
- [token-authority](token-authority.md): Bounding the payouts that a token can cause.
- [waiting-claims-and-retry](waiting-claims-and-retry.md): Reading finalized claims, listing those that wait, and retrying aborts.
- [token-revocation](token-revocation.md): Revoking a token on every gateway.
- [sign-in](sign-in.md): OpenID Connect without sessions in the gateways, and the access log.
- [reports](reports.md): An index at the gateway, a sample that nobody chooses, and intervals for rare errors.
- [queue-leases](queue-leases.md): Keeping adjusters from taking the same claim.
- [console](console.md): Refreshing a page without losing the user's input.

## Storage

- [archiver-throughput](archiver-throughput.md): One fetch for all buckets, a sliding window of packs, and a memory budget.
- [archive-slots](archive-slots.md): Slots that only gain evidence, and one definition of complete evidence.
- [archive-watermarks](archive-watermarks.md): Proof for showing a payment, evicting, and dropping a bucket.
- [restore-buckets](restore-buckets.md): Which buckets a restore must read, and 20 losses of all disks.
- [shards-at-voter-changes](shards-at-voter-changes.md): The evidence that a change of the voters needs.
- [ledger-storage](ledger-storage.md): The ledger's rows, snapshots and archive.
- [storage-faults](storage-faults.md): What a node does with a damaged store.
- [value-files](value-files.md): Writing large values once. **Partly replaced** by [the stages and the block log](../docs/internals/architecture.md#inside-a-node).
- [shared-blocks](shared-blocks.md): Storing a block once for both replay and archive. **Replaced** by [the stages and the block log](../docs/internals/architecture.md#inside-a-node).
- [archive-repair-and-erasure](archive-repair-and-erasure.md): Repairing corrupt claims and votes, and erasing dropped ones.
- [archive-restore](archive-restore.md): Restoring from the archive, evicting old claims, and 150 bytes for a decision.
- [archive-format](archive-format.md): Records, claims and rationales in object storage, and the feed's wait for them.
- [history-erasure](history-erasure.md): Erasing one history from shared blocks and segments, salted notes and legal holds.
- [Erasing replies that no vote names](reply-tags.md)
- [rationales](rationales.md): Dispersing replies as erasure-coded shards.
- [high-rate-code](high-rate-code.md): Fewer shard bytes while nearly all nodes run.
- [evicted-reads](evicted-reads.md): Exports and audits of claims that only a distant bucket holds.
- [bulk-reads](bulk-reads.md): Batched exports, parallel verification, and the cost of audits. **Partly replaced** by [speed-goals](speed-goals.md).
- [audit-retrieval](audit-retrieval.md): Keeping audits fast beside a replica that withholds its replies.
- [rationale-redundancy](rationale-redundancy.md): Knowing whether the rationales still exist.

## Performance

- [version-4-figures](version-4-figures.md): The waits, payable shares and capacity of rules version 4, against the release before it.
- [version-5-figures](version-5-figures.md): Waits, processor time, exports and the archive of version 5, against the last release.
- [version-6-figures](version-6-figures.md): The same figures for version 6, against version 5.
- [where-the-time-goes](where-the-time-goes.md): The target load with two buckets on 13 machines, before and after the work on its speed.
- [target-load](target-load.md): The target load on one machine and in four sites, and real power losses.
- [late-ballot-pacing](late-ballot-pacing.md): The return of a provider or a site at peak load.
- [final-waits](final-waits.md): The same for rules version 3. **Replaced** by [version-4-figures](version-4-figures.md).
- [version-2-figures](version-2-figures.md): The published figures of rules version 2. **Partly replaced** by [final-waits](final-waits.md).
- [baseline](baseline.md): The figures of the first complete build.
- [low-load](low-load.md): Latency, bytes and CPU at 11 claims a second.
- [throughput](throughput.md): Capacity on the uncertified DAG. **Replaced** by [throughput-certified-dag](throughput-certified-dag.md).
- [throughput-certified-dag](throughput-certified-dag.md): Capacity after the change to a certified DAG. **Replaced** by [concurrent-execution](concurrent-execution.md).
- [concurrent-execution](concurrent-execution.md): The event loop as the limit on separate machines. **Partly replaced** by [the stages and the block log](../docs/internals/architecture.md#inside-a-node).
- [staged-capacity](staged-capacity.md): Capacity, overload and large committees after that split. **Partly replaced** by [remaining-costs](remaining-costs.md).
- [rationale-cost](rationale-cost.md): Compressing replies with a vocabulary.
- [read-back](read-back.md): Rotating readers, large ranges and fewer rewritten shards, so that eviction follows the load.
- [evidence-download](evidence-download.md): Decoding segments for the archiver, and the limits of exports, audits and restores.
- [cpu-per-claim](cpu-per-claim.md): The vector tokenizer, huge pages, and the costs that remain. **Partly replaced** by [remaining-costs](remaining-costs.md).
- [speed-goals](speed-goals.md): For each speed goal, the designs that were tried and what remains. Range reads for audits, and a gateway without free connections.
- [releases](releases.md): Shared instants for segments and rounds, and a scheduler that fits the load.
- [wait-across-sites](wait-across-sites.md): The stages of a claim at 80 ms, shorter releases, and acknowledgements that tolerate jitter.
- [remaining-costs](remaining-costs.md): The profile at capacity, a node that catches up, restarts and faster signatures.
- [node-cpu](node-cpu.md): Model calls over HTTPS, reads of packed records, and the CPU time that remains.
- [shard-write-costs](shard-write-costs.md): Decoding replies, and writing shards to a slow disk.
- [cache-warming](cache-warming.md): Prefetching tallies in the ledger. **Replaced** by [staged-capacity](staged-capacity.md).
- [deleted-optimizations](deleted-optimizations.md): Which optimizations gain anything by themselves.
- [flat-memory](flat-memory.md): Memory and file descriptors in a long run.
- [large-history](large-history.md): A cluster with ten million decisions.
- [interfaces](interfaces.md): The speed of batch input, reads and other committee sizes.

## Tests and reviews

- [archive-simulation](archive-simulation.md): A seeded judge of the archiver, eviction and restore.
- [version-6-test-changes](version-6-test-changes.md): A second reading of the tests that version 6 changed.
- [second-readings](second-readings.md): A second reading of the later changes to tests, and of the tests that are gone.
- [simulation](simulation.md): Running production replicas from one seed.
- [attack-search](attack-search.md): Searching for attacks against an oracle.
- [benchmark-harness](benchmark-harness.md): How the benchmark takes its measures.
- [history-checker](history-checker.md): Checking linearizability on hot histories.
- [promise-check](promise-check.md): Checking the promises with an independent client on separate machines.
- [promise-check-3](promise-check-3.md): The same check for rules version 3, under combined faults, and the failures that remain.
- [catch-up-limit](catch-up-limit.md): Why late votes alone limit the responses to a recovering node.
- [promise-check-4](promise-check-4.md): Those schedules for rules version 4, on one machine at lower rates.
- [promise-check-5](promise-check-5.md): One recorded run with all faults for rules version 5, the archive, membership and erasure, and the bugs that it found.
- [reproductions](reproductions.md): Each script of an earlier bug that does not pass on rules version 6, and the upgrades to version 5.
- [deployment](deployment.md): Following the deployment page on real systemd.
- [documented-limits](documented-limits.md): Documented limits that were faults, and a rehearsal of the runbooks.
- [design-review](design-review.md): A review of layout, duplication and names.
- [safety-review](safety-review.md): A review for wrong answers, lost data and leaks.
- [protocol-review](protocol-review.md): A review of ordering and voting.
- [format-2-review](format-2-review.md): A review of restores, the migration and resolutions.
- [budget-and-loss-review](budget-and-loss-review.md): A review of budgets, windows and accepted losses.
- [version-5-review](version-5-review.md): A review of finalization, waivers, membership, sign-in and blind reviews.
- [version-3-review](version-3-review.md): A review of rules version 3, and of the changed fault tests.
- [limits-without-a-fix](limits-without-a-fix.md): The limits that no design can remove, and how far each argument holds.
- [intermittent-tests](intermittent-tests.md): The causes of intermittent failures, and the cost of the default test run.
- [test-duration](test-duration.md): Keeping the plain test command under 10 minutes on two cores.

## Bugs

### Open, wholly or in part

These have a row in the [known issues](../docs/known-issues.md).

- [An amendment got a final 409 while its original was being uploaded](bugs/amendment-passes-uploading-original.md)
- [A brief fault of all endpoints sends unanimous claims to a person (partly open)](bugs/brief-fault-costs-approvals.md)
- [A node on congested links reported a halt](bugs/congestion-reported-as-a-halt.md)
- [The addresses of added replicas could not be changed](bugs/copy-reaches-added-nodes.md)
- [A corrected row was admitted after the amendment that follows it](bugs/corrected-row-replaces-later-amendment.md)
- [A healthy abandoned bucket missed its `set_archive` record](bugs/dropped-bucket-misses-the-move.md)
- [Membership changes slowed the feeds](bugs/epochs-slow-the-feed.md)
- [An erasure stalls between two versions of a segment](bugs/erasure-stalls-between-two-versions.md)
- [Faulty replicas can report room and then support nothing](bugs/false-report-of-room.md)
- [Claims at endpoints that hang aborted only after a minute](bugs/hang-delays-aborts.md)
- [On a slow gateway link, certified decisions reach their callers late (partly open)](bugs/hedged-log-reads-congest-slow-link.md)
- [Ordering stops if only a liar has the certificate of a removal (open)](bugs/liar-withholds-the-epoch.md)
- [Four liars across sites exceed the simulation's 12 s](bugs/liars-exceed-the-wait-across-sites.md)
- [Five kinds of unquoted line break still cut a narrative (open)](bugs/line-break-check-has-gaps.md)
- [With a long expiry, an overload got `503` instead of `429`](bugs/long-expiry-hides-overload.md)
- [One lost archive entry kept all older ones from new disks](bugs/lost-entry-stops-backfill.md)
- [A faulty replica can fail the migration from format 1](bugs/migration-needs-one-cut.md)
- [Obsolete votes kept a slow replica from ever voting again](bugs/obsolete-votes-fill-the-budget.md)
- [A burst on a slow link raised the limit on shards](bugs/queue-raises-shard-limit.md)
- [A repeated call replaced a slow or cut denial with an approval](bugs/repeated-call-replaces-denial.md)
- [Admitted claims miss 30 s on saturated processors](bugs/saturated-processors-delay-claims.md)
- [The scrub missed altered evidence](bugs/scrub-missed-altered-evidence.md)
- [A silent holder: first a lost rationale, now a stop of eviction](bugs/silent-holder-stops-eviction.md)
- [A partition stopped ordering if its only bridge was slow](bugs/slow-bridge-stops-ordering.md)
- [Claims in flight miss 30 s during a lasting slowdown](bugs/slowdown-delays-admitted-claims.md)
- [A claim was paid again under the ID that a spreadsheet had made (partly open)](bugs/spreadsheet-id-paid-twice.md)
- [Disk faults ended in a panic instead of an error](bugs/storage-engine-panics.md)
- [Some texts survived an erasure](bugs/texts-survive-an-erasure.md)
- [A truncated prompt could vote (now a documented limit)](bugs/truncated-prompt-votes.md)
- [A burst beyond an undeclared limit is late (open)](bugs/undeclared-limit-delays-claims.md)
- [A payer's void cursor makes `accept-loss` refuse (open)](bugs/void-cursor-blocks-accept-loss.md)

### Fixed, unless the entry says otherwise

- [Callers that disconnected freed the send window](bugs/abandoned-bytes-free-send-window.md)
- [Abandoned submissions kept their sockets during an outage](bugs/abandoned-requests-keep-sockets.md)
- [An abort ignored its late denials, and a retry was paid](bugs/abort-ignores-late-dissent.md)
- [Aborted amendments stopped the whole committee](bugs/aborted-amendments-stall-execution.md)
- [A generation that Ollama aborted could vote](bugs/aborted-ollama-generation-votes.md)
- [The denials in two aborts of one claim were never combined](bugs/aborts-do-not-combine-dissent.md)
- [A node abstained without a call although its endpoint worked again](bugs/abstention-after-recovery.md)
- [An abstention let a disputed claim be paid](bugs/abstention-counts-as-consent.md)
- [`accept-loss` blamed a healthy node](bugs/accept-loss-blames-a-healthy-node.md)
- [A restore test ran accept-loss during a halt that was about to end](bugs/accept-loss-during-a-transient-halt.md)
- [`accept-loss` timed out without naming a rejected checkpoint](bugs/accept-loss-hides-a-rejection.md)
- [`accept-loss` reported only a timeout after it had taken effect](bugs/accept-loss-hides-its-effect.md)
- [accept-loss printed two counts of the kept records](bugs/accept-loss-miscounts-kept-records.md)
- [`accept-loss` kept no record beside a full archive](bugs/accept-loss-overlooks-the-archive.md)
- [accept-loss waited for a halt that had ended](bugs/accept-loss-waits-on-an-ended-halt.md)
- [`accept-loss` voided a log that a running node of format 1 held](bugs/accepted-loss-ignores-format-1-holder.md)
- [An accepted loss revived retired keys](bugs/accepted-loss-revives-keys.md)
- [An accepted loss revived records that an earlier one had voided](bugs/accepted-loss-revives-void-records.md)
- [Liars could let an activation stop four honest nodes](bugs/activation-counts-false-supporters.md)
- [A commit of version 5 kept waiting although no ballot could release it](bugs/activation-starts-no-review.md)
- [A failed admin command changed some committees](bugs/admin-command-applies-partly.md)
- [An admin command failed long before its timeout](bugs/admin-command-ignores-timeout.md)
- [An admin command could succeed on a stale status](bugs/admin-reads-stale-status.md)
- [Alerts fired for other causes, and two outages fired none](bugs/alerts-fire-for-other-causes.md)
- [`set-archive` takes an alias for a new, empty bucket](bugs/alias-passes-for-a-new-bucket.md)
- [The all-clear did not depend on the shards that votes require](bugs/all-clear-without-voted-shards.md)
- [One flipped bit in a ballot mask became a permanent loss](bugs/altered-ballot-mask-became-a-loss.md)
- [One amendment admitted a whole waiting history beyond the admission limit](bugs/amendment-admits-whole-history.md)
- [An amendment after a failed line was committed](bugs/amendment-after-failed-line.md)
- [One amendment cost its client key all turns in the waiting line](bugs/amendment-blocks-its-key.md)
- [A gateway reordered amendments after an outage](bugs/amendment-order-after-outage.md)
- [An amendment overtook a resolution under a policy with facts](bugs/amendment-overtakes-resolution-with-facts.md)
- [A later amendment prevented the retry of an abort](bugs/amendment-supersedes-batch-retry.md)
- [An applied proposal stopped a running node](bugs/applied-activation-stops-old-node.md)
- [An update replaced a slot with a poorer one](bugs/archive-update-replaced-a-slot.md)
- [`archive verify` passed damaged buckets, and failed an intact one](bugs/archive-verify-misjudged-buckets.md)
- [An archiver ends a cold start before the payer's cursor arrives](bugs/archiver-confirms-key-before-cursor.md)
- [The archiver stored unverified parts of one node's reply](bugs/archiver-stored-unverified-parts-of-a-reply.md)
- [An archiver that had missed a takeover published its checkpoint](bugs/archiver-writes-after-takeover.md)
- [A second attempt failed after a repeated row](bugs/attempt-after-repeated-row.md)
- [Requests for slow rationales filled a gateway's link](bugs/audit-broadcast-fills-link.md)
- [The back-fill of the archive never completed on a slow link](bugs/backfill-livelock.md)
- [Claims missed 30 s after a migration under load](bugs/backlog-after-a-migration.md)
- [A backlog of retried claims drained slowly after an overload](bugs/backlog-drains-slowly.md)
- [After an outage, the waiting ballots used up their retries on 429](bugs/backlog-of-outage-exhausts-retries.md)
- [A backup call's denial was held past the expiry](bugs/backup-answer-misses-expiry.md)
- [Over HTTP/2, a backup call used the connection of its lost request](bugs/backup-call-shares-dead-connection.md)
- [Backup calls took the slots that slow denials needed](bugs/backup-calls-displace-slow-denials.md)
- [A backup of the discarded side of a fork passed for the kept log](bugs/backup-of-a-discarded-fork.md)
- [A backup that an earlier loss had voided stopped its node, or kept void archive entries](bugs/backup-voided-by-an-earlier-loss.md)
- [A bare quote before the claim ID let later amendments proceed](bugs/bare-quote-hides-claim-id.md)
- [The benchmark counted a correct commit as contested](bugs/bench-miscounts-contested-commits.md)
- [The benchmark reported lost decisions that the feed held](bugs/bench-reports-false-losses.md)
- [An open blind review kept an erased narrative](bugs/blind-review-misses-erasure.md)
- [`set-policy` refused the tier that blocks all large payouts](bugs/blocking-tier-refused.md)
- [Bulk requests took the gateway's wait slots from live ones](bugs/bulk-takes-wait-slots.md)
- [A burst on a batching endpoint aborts admitted claims](bugs/burst-on-a-batching-endpoint-aborts.md)
- [The test of a burst on a slow machine failed now and then](bugs/burst-test-failed-intermittently.md)
- [A byte-order mark between concatenated exports stopped the run](bugs/byte-order-mark-between-exports.md)
- [A truncated prompt votes if each byte is a token and the server reports no usage](bugs/byte-tokens-exceed-estimate.md)
- [A response cache turned one sample into four votes](bugs/cache-shared-by-replicas.md)
- [A second mount with a cache counted as a second bucket](bugs/cached-mount-counts-as-a-copy.md)
- [An interrupted batch paged with `QuorateRequestsFailing`](bugs/canceled-requests-page.md)
- [A restarted node of a small committee stopped catching up](bugs/catch-up-livelock.md)
- [Requests for old records filled the links of honest nodes](bugs/catch-up-requests-fill-links.md)
- [An amendment that changed the amount earned no refund](bugs/changed-amount-earns-no-refund.md)
- [A replica could make the status unreadable](bugs/changing-versions-block-status.md)
- [Nothing pinned the Unicode tables and the cost estimates of the checker](bugs/checker-depends-on-toolchain.md)
- [The circuit opened late after `Retry-After`, and kept closing on slow errors](bugs/circuit-misses-outage.md)
- [A claim was paid while ballots that contested it were still accepted](bugs/claim-paid-before-dissent.md)
- [A client that missed every replacement never connected](bugs/client-misses-key-rotation.md)
- [`verify` and `submit --dry-run` ignored the first signal](bugs/commands-ignore-signal.md)
- [A complete page omitted payments that the feed had shown](bugs/complete-page-omits-shown-payments.md)
- [Concurrent fillers delayed a denial on a server with one slot](bugs/concurrent-fillers-drop-dissent.md)
- [A 409 counted as a stored part](bugs/conflict-counted-as-a-stored-part.md)
- [The conformance checker missed reordered and refused submissions](bugs/conformance-misses-order-and-refusals.md)
- [An action of the console outlived its sign-out](bugs/console-action-outlives-sign-out.md)
- ["Newest decisions" omitted a committee after a gateway restart](bugs/console-activity-order.md)
- [The console showed $1004 as $4001](bugs/console-direction-overrides.md)
- [A double click filled in the next claim's form](bugs/console-double-click.md)
- [An unsent note was lost, or shown to the next person](bugs/console-drafts.md)
- [The console offered actions that could only fail](bugs/console-failing-choices.md)
- [The console announced a held payout as approved](bugs/console-held-payout.md)
- [The console hid the denials that held a retry](bugs/console-hides-late-denials.md)
- [The console's figures and states differed from the records](bugs/console-misleading-figures.md)
- [During an outage, the console blocked readable claims and called hidden data absent](bugs/console-outage-pages.md)
- [The page of a settled claim kept showing an overturned payout](bugs/console-outdated-payout.md)
- [An outdated page of the console read its whole history every 2 s](bugs/console-rereads-history.md)
- [Blind reviews and refusals misled their users](bugs/console-review-dead-ends.md)
- [The console swapped two right-to-left names in an English sentence](bugs/console-swaps-names.md)
- [The console did not say whether a resolution was saved](bugs/console-unreported-outcome.md)
- [A contested payout still counted as waiting](bugs/contested-payout-counts-as-waiting.md)
- [A context's cause changed the meaning of the Go client's errors](bugs/context-cause-changes-errors.md)
- [A low estimate of the context turned a denial into an abstention (now a documented limit)](bugs/context-estimate-drops-dissent.md)
- [Context probes delayed a timely denial until the claim was paid](bugs/context-probes-delay-dissent.md)
- [Context probes ignored `max_concurrency` and the call budget](bugs/context-probes-exceed-limits.md)
- [The runbook's store copy discarded claims and votes](bugs/copied-store-lacks-archive.md)
- [Restored copies from before an upgrade continued on a timer](bugs/copied-store-of-an-earlier-release.md)
- [A corrected attempt failed the row of its abort](bugs/corrected-attempt-fails-a-retry.md)
- [A corrupt cursor stopped the archiving of claims, and `archive verify` passed](bugs/corrupt-cursor-stops-archiving.md)
- [One corrupt index stopped the archiving of new claims](bugs/corrupt-index-stopped-archiving.md)
- [A corrupt shard index stopped every start](bugs/corrupt-shard-index-stops-start.md)
- [The last log line of a corrupt store lacked the repair](bugs/corruption-error-on-two-lines.md)
- [Crashes after two accepted losses left an empty node behind](bugs/crash-at-two-acceptances.md)
- [A crash replaces a finished lower amount](bugs/crash-redraws-lower-amount.md)
- [A node that was cut off advised a restore](bugs/cut-off-node-advises-a-restore.md)
- [One flipped bit in an index blocked eviction](bugs/damaged-part-name-blocks-eviction.md)
- [One damaged token file prevented another token's revocation](bugs/damaged-token-blocks-revocation.md)
- [A date after an unquoted line break hid the cut of a narrative](bugs/date-hides-a-line-break.md)
- [Some accepted notations hid a CSV row](bugs/date-notation-hides-a-row.md)
- [A burst beside lagging withholders took over 30 s](bugs/delayed-commits-exceed-30-s.md)
- [A test of dispersal hung now and then](bugs/delivery-stops-virtual-clock.md)
- [A denied listing of versions left erased keys](bugs/denied-listing-left-erased-keys.md)
- [One claim with dense facts stopped the archiving of all later claims](bugs/dense-facts-stop-archiving.md)
- [Four denials with different reasons contested nothing](bugs/differing-denials-contest-nothing.md)
- [Two archivers corrupted a `file://` bucket, or blocked each other](bugs/directory-bucket-locks.md)
- [After a restore, an erasure left a narrative on every node](bugs/discarded-claim-survives-an-erasure.md)
- [Four kinds of disputed claims caused no caution](bugs/disputes-evade-caution.md)
- [Distant replicas lose every vote](bugs/distant-replicas-lose-votes.md)
- [A claim that is reported as dropped stayed on disk](bugs/dropped-claim-stays-on-disk.md)
- [A node reported a shard file that it had deleted](bugs/dropped-shard-file-reported-missing.md)
- [Dropping a hung bucket stopped the healthy one](bugs/dropping-a-hung-bucket-stopped-the-other.md)
- [A repeated submission could miss its decision](bugs/duplicate-never-gets-decision.md)
- [An acceptance of an earlier release kept empty nodes from copying a backup](bugs/earlier-acceptance-blocks-empty-nodes.md)
- [A node restored from an earlier archived checkpoint stayed halted](bugs/earlier-restore-halts-a-node.md)
- [An early abort dropped timely denials, and a retry was paid](bugs/early-abort-drops-dissent.md)
- [Calls on waiting claims overtook those on admitted claims](bugs/early-calls-overtake-admitted-claims.md)
- [The audit of an early commit could never be verified](bugs/early-commit-fails-its-audit.md)
- [An early commit skipped a payout tier](bugs/early-commit-skips-tier.md)
- [A run of disputed claims was paid if its denials came last](bugs/early-commits-outrun-caution.md)
- [Approvals for other reasons made an early payout look final](bugs/early-payout-counts-other-reasons.md)
- [The order of a claim's ballots decided whether its amendment was held](bugs/early-payout-depends-on-order.md)
- [A search that ended early kept the evidence of a larger context](bugs/early-search-keeps-evidence.md)
- [Signatures of the void log delayed the first certificates of a generation](bugs/early-signatures-of-a-void-log.md)
- [An emptied node fetched void blocks](bugs/emptied-node-fetches-void-blocks.md)
- [An empty node refused the corrected cluster.json](bugs/empty-node-refuses-corrected-cluster-file.md)
- [An empty node of a halted quorum stopped at an earlier generation](bugs/empty-node-stops-at-an-earlier-generation.md)
- [A commit kept waiting after the waiver of its dissenter had ended](bugs/ended-waiver-leaves-commit-waiting.md)
- [Faults of an endpoint erased denials](bugs/endpoint-fault-becomes-abstention.md)
- [A `400` about the policy, the account or a broken filter became an abstention](bugs/endpoint-refusal-blamed-on-claim.md)
- [A long epoch chain locked out every client, and prevented a restore](bugs/epoch-chain-locks-out.md)
- [The repair of a fork installed the discarded side's admins](bugs/epoch-chain-mixes-sides-of-a-fork.md)
- [Epoch certificates exceeded the memory reservation of a page](bugs/epochs-exceed-the-read-reservation.md)
- [Equal key changes on both sides of a fork passed the guard](bugs/equal-key-changes-pass-the-fork-guard.md)
- [Repeats of erased claims delayed other claims](bugs/erased-repeats-delay-live-claims.md)
- [The three hours of retention were never measured](bugs/erasure-time-unmeasured.md)
- [An error with a usage member passed as a chunk](bugs/error-with-usage-passes-as-chunk.md)
- [A node counted evicted segments as lost, and waited for lost entries for ever](bugs/evicted-segments-count-as-lost.md)
- [Evicted segments delayed the verified redundancy of a new disk by minutes](bugs/evicted-segments-delay-verification.md)
- [Nodes evicted claims that no bucket had](bugs/eviction-without-proof.md)
- [The JavaScript example changed a claim that was not UTF-8](bugs/example-replaces-invalid-utf8.md)
- [An exhausted quota was not an outage under load](bugs/exhausted-quota-not-detected.md)
- [One token's expiry failed and reordered the submissions of other tokens](bugs/expired-token-fails-other-tokens.md)
- [`verify` accepted edits to an export](bugs/export-accepts-edits.md)
- [The pages of an export came from both sides of an accepted loss](bugs/export-mixes-two-logs.md)
- [An export never finished on a link of 256 kbit/s to the gateway](bugs/export-page-exceeds-slow-link.md)
- [`export --claims` never finished on a slow link](bugs/export-slow-link.md)
- [An export with the time offset +24:00 got 500](bugs/export-time-offset.md)
- [A gateway accepted a TLS key that other users could read](bugs/exposed-tls-key.md)
- [A fact's column was dropped because of its punctuation](bugs/fact-heading-dropped.md)
- [A failed context probe cost denials for minutes](bugs/failed-filler-probe-is-reused.md)
- [A failed padded prompt discarded a denial](bugs/failed-recheck-discards-reply.md)
- [A draft in a failed stream was paid](bugs/failed-stream-counted-as-complete.md)
- [Ballots that kept failing stopped all other late ballots](bugs/failing-ballots-fill-late-window.md)
- [The record of false token counts never expired](bugs/false-counts-never-expire.md)
- [A paused node reported a stalled disk](bugs/false-disk-stall.md)
- [One faulty replica could stop an empty cluster of version 1](bugs/false-format-1-report.md)
- [False holds added up the delays of single model outages](bugs/false-holds-stop-timers.md)
- [Nodes counted segments as lost that no vote required](bugs/false-lost-segments.md)
- [A few fast replies of a slow model made refusals outlast their cause](bugs/fast-outliers-prolong-overload.md)
- [A faulty author prevented its own removal](bugs/faulty-author-blocks-its-removal.md)
- [A faulty author kept erasures pending, and delayed later ones](bugs/faulty-author-stalls-erasures.md)
- [The measurement of the context trusted one reply, never ended, or delayed the first claims](bugs/faulty-reply-lowers-context.md)
- [The feed lacked a record whose certificate few nodes held](bugs/feed-lags-in-partition.md)
- [A long poll with `until` used a whole core](bugs/feed-until-busy-loop.md)
- [A lost context probe made a working model unavailable](bugs/filler-probe-blocks-outage-probe.md)
- [A finished long read was discarded with 503](bugs/final-token-check-reuses-expired-deadline.md)
- [A test took a finalization's slot for a recorded loss](bugs/finalization-slot-fails-a-test.md)
- [A stream that was cut in its first event counted as no sample](bugs/first-event-cut-is-no-loss.md)
- [An endpoint that alternated between errors and replies lost denials](bugs/flapping-endpoint-drops-dissent.md)
- [A flipped bit in the last frame of the block log was read as a torn write](bugs/flipped-bit-read-as-torn-write.md)
- [The repair of a fork discarded the chosen side too](bugs/fork-repair-discards-chosen-side.md)
- [The repair of a fork discarded every earlier rationale](bugs/fork-repair-discards-rationales.md)
- [The repair of a fork ignored the discarded side's `witness.json`](bugs/fork-repair-ignores-witness.md)
- [A fork's repair mixed the epochs of both sides](bugs/fork-repair-mixes-epochs.md)
- [The repair of a fork voided the whole log](bugs/fork-repair-voids-the-log.md)
- [The kept side of a fork executed, and owed, the claims of the discarded side](bugs/fork-sides-mix.md)
- [Backups of format 1 could not be restored after a later key change](bugs/format-1-backup-after-a-key-change.md)
- [A node with data of format 1 could not join migrated peers](bugs/format-1-node-never-joins.md)
- [A record time in the future stopped the release timeout](bugs/future-time-stops-release-timeout.md)
- [A backup made of hard links counted as intact](bugs/hard-linked-backup-counts-as-intact.md)
- [Default hedging added wrong commits](bugs/hedging-hides-dissent.md)
- [The 8-of-13 code lost rationales with six lost disks](bugs/high-rate-code-loses-rationales.md)
- [A legal hold succeeded on a claim that retention then deleted](bugs/hold-after-the-horizon.md)
- [After an upgrade, a filter on holds would select the wrong rows](bugs/hold-filter-shifts-after-upgrade.md)
- [A configured `Host` header was not sent](bugs/host-header-not-sent.md)
- [Amendments on one HTTP/2 connection committed out of order](bugs/http2-streams-reorder.md)
- [Filler probes that hang delay a denial beyond the expiry](bugs/hung-filler-probe-drops-dissent.md)
- [An idle node reports ready during a model outage](bugs/idle-node-misses-outage.md)
- [Idle probes used up a rate limit](bugs/idle-probes-spend-rate-limit.md)
- [Three steps took the restore of an idle cluster for an ordinary start](bugs/idle-restore-needs-no-acceptance.md)
- [Replies that compress badly exceeded their author's quota](bugs/incompressible-replies-exceed-quota.md)
- [Indentation made a valid policy too large](bugs/indented-policy-exceeds-limit.md)
- [An interrupted `add-replica` could not be repeated](bugs/interrupted-add-replica-cannot-repeat.md)
- [`restore` had no step past an interrupted first checkpoint](bugs/interrupted-first-checkpoint.md)
- [A crash during a state transfer deadlocked a quorum with intact disks](bugs/interrupted-transfer-deadlock.md)
- [A typing error in a prompt aborted every claim](bugs/invalid-prompt-is-loaded.md)
- [An invalid row did not stop all of its histories](bugs/invalid-row-reorders-history.md)
- [A bucket that one faulty node invents blocked `accept-loss`](bugs/invented-bucket-blocks-accept-loss.md)
- [Every node exited at `accept-loss`](bugs/kept-horizon-stops-all-nodes.md)
- [A lagging node briefly reported a fork](bugs/lag-reported-as-a-fork.md)
- [A lagging clock and a stopped node froze the record time](bugs/lagging-clock-freezes-record-time.md)
- [Honest replicas that block many claims for long are muted](bugs/lasting-dissent-is-muted.md)
- [The cost of a late ballot grew with its batch and its backlog](bugs/late-ballot-costs-grow.md)
- [A ballot after an eviction stops an archiver of `61b2c117`](bugs/late-ballot-stops-old-archiver.md)
- [After a long outage, late ballots fell to 5% of their rate](bugs/late-ballots-exhaust-transfer-tokens.md)
- [A pair that blocked most claims with late ballots was never marked](bugs/late-blockers-are-never-marked.md)
- [Some reads got their 503 after more than 8 s](bugs/late-read-timeouts.md)
- [A node that an activation had stopped refused its upgrade](bugs/late-upgrade-refuses-replay.md)
- [A long round trip slowed the recovery of a node](bugs/latency-limits-catch-up.md)
- [`/latest` could fail for good behind many later records](bugs/latest-read-times-out.md)
- [Ballots expired behind a concurrency limit that was far too low](bugs/learned-limit-drops-dissent.md)
- [A restore had no step if only a learner held the newest data](bugs/learner-data-is-not-restored.md)
- [The refusal of a format 1 cursor named a false cause](bugs/legacy-cursor-reported-as-void.md)
- [Liars made honest supporters a correlated pair](bugs/liars-correlate-honest-pair.md)
- [Liars made a replica abstaining that supported every commit](bugs/liars-mute-a-supporter.md)
- [A token limited to $100 could take back $4,325](bugs/limited-token-lowers-total.md)
- [An unquoted line break in the last column cut a narrative](bugs/line-break-cuts-narrative.md)
- [A list of dates in a narrative stopped a batch](bugs/list-of-dates-stops-submit.md)
- [Live claims starved late ballots](bugs/live-claims-starve-late-ballots.md)
- [Reads of a long history timed out on a slow link](bugs/long-history-read-times-out.md)
- [No connection opened on a round trip of over 3 s](bugs/long-round-trip-blocks-connections.md)
- [A gateway signed nothing while its round trip exceeded 3 s](bugs/long-round-trip-blocks-signing.md)
- [Distant dissenters with long rationales missed the expiry](bugs/long-round-trip-queues-shards.md)
- [A long answer window prevented the revotes of later claims](bugs/long-window-delays-revotes.md)
- [One lost bucket kept `take-over` from the other](bugs/lost-bucket-blocks-take-over.md)
- [One lost claim blocked exports and retries](bugs/lost-claim-blocked-exports-and-retries.md)
- [An export took seconds for each lost claim](bugs/lost-claims-slow-an-export.md)
- [A lost `add-client-key` could not be repeated](bugs/lost-client-key-cannot-be-added.md)
- [A lost machine with one of two gateways fired no alert, and three alerts came late](bugs/lost-machine-fires-no-alert.md)
- [One lost part kept the keys of claims that were erased later](bugs/lost-part-kept-erased-keys.md)
- [A lost policy was replaced by the current one, and a replay could differ](bugs/lost-policy-replaced-by-current.md)
- [A lost request got no backup call, and its denial was lost](bugs/lost-request-gets-no-backup.md)
- [Six faults in the first handling of lost samples](bugs/lost-samples-after-review.md)
- [A node kept compressing with a lost vocabulary](bugs/lost-vocabulary-stays-in-use.md)
- [After one fast reply on idle nodes, a slow model's refusals can outlast a slowdown](bugs/low-base-latency-outlasts-a-slowdown.md)
- [Two messages named the wrong cause](bugs/messages-name-the-wrong-cause.md)
- [A missing line break hid a row, and its history was reordered](bugs/missing-line-break-hides-row.md)
- [A witness that was never created hid a rollback](bugs/missing-witness-hides-rollback.md)
- [`model eval` scored against a resolution that was itself overturned](bugs/model-eval-overturned-resolution.md)
- [`model eval` panicked when the candidate failed for a second](bugs/model-eval-panics-in-an-outage.md)
- [A mutant survived by the order of answers](bugs/mutant-survives-by-answer-order.md)
- [A claimant could silence a family with `</think>`, and a long denial abstained without usage](bugs/narrative-tag-erases-denial.md)
- [A new disk omitted claims that its peers retained](bugs/new-disk-prunes-open-claims.md)
- [A new endpoint inherited the pause and the hung slots of the old one](bugs/new-endpoint-inherits-pause.md)
- [A cluster under rules version 2 let a retry undo a denial](bugs/no-holds-before-activation.md)
- [`QuorateNoQuorum` stayed silent while the nodes could not reach each other](bugs/no-quorum-alert-silent.md)
- [The words of an erased history stayed in the nodes' dictionaries](bugs/node-dictionary-keeps-erased-words.md)
- [`after=now` skipped payments that awaited the archive](bugs/now-cursor-skips-payments.md)
- [A row whose numbers look like dates was dropped](bugs/numeric-dates-hide-a-row.md)
- [One faulty peer made a recovering node install every old snapshot](bugs/old-snapshots-prolong-recovery.md)
- [An old tombstone made a token revocation report success](bugs/old-tombstone-reports-revocation.md)
- [A model that omits a marker of long probes abstains on long claims (now a documented limit)](bugs/omitted-marker-taken-for-truncation.md)
- [One hung or blank filler probe failed every long claim for minutes](bugs/one-context-probe-fails-many-claims.md)
- [One claim whose fetch failed stopped the archiving of later ones](bugs/one-failing-claim-stopped-archiving.md)
- [One fast reply made an endpoint seem to queue for good](bugs/one-fast-reply-stops-hedging.md)
- [One faulty peer could start a state transfer on a ready node](bugs/one-peer-starts-transfer.md)
- [One record stopped the eviction of all later ones](bugs/one-record-stops-eviction.md)
- [Decided tallies did not count against the memory limit](bugs/open-tallies-unbounded.md)
- [`/openapi.json` omitted members of audit bundles and exports](bugs/openapi-missing-members.md)
- [An access token of another client was accepted](bugs/other-clients-token-accepted.md)
- [An outage counted as a disagreement](bugs/outage-counted-as-disagreement.md)
- [A short outage hid a truncation behind a counting proxy](bugs/outage-hides-truncation.md)
- [An outage outlasted the policy or the settings that caused it](bugs/outage-outlasts-policy-rollback.md)
- [A gateway that was cut off served outdated payments](bugs/outdated-lists-in-partition.md)
- [Nodes with an outdated view of a bucket let `accept-loss` void archived records](bugs/outdated-readers-hide-archived-records.md)
- [One padded rationale made audits fail for good](bugs/oversized-rationale-blocks-audits.md)
- [Retention did not erase an overturn that preceded a stall](bugs/overturn-before-a-stall-is-not-erased.md)
- [Nodes built two messages that their readers refuse](bugs/own-messages-exceed-their-bounds.md)
- [A rationale was reported unavailable when the node's own shard came last](bugs/own-shard-last-fails-retrieval.md)
- [After an outage of 429s, the pacer made timely denials late](bugs/pacer-delays-slow-denials.md)
- [A partial halt blocked `accept-loss`](bugs/partial-halt-blocks-accept-loss.md)
- [An unfinished state transfer made the runbook a dead end](bugs/partial-import-blocks-accept-loss.md)
- [A network outage that also cut off the models aborted every claim in flight](bugs/partition-aborts-claims-in-flight.md)
- [A past outage canceled healthy denials](bugs/past-outage-cancels-denials.md)
- [A paused node downloaded no rationale for three times its pause](bugs/pause-blocks-rationale-downloads.md)
- [A paused gateway reordered originals, overturns and batches](bugs/pause-guard-misses-submissions.md)
- [After a gateway pause, an amendment overtook its original](bugs/pause-guard-uses-parsing-order.md)
- [A gateway pause let the later of two different requests for one claim ID win](bugs/pause-reorders-one-claim-id.md)
- [A paused node reported a loss](bugs/pause-reported-as-a-halt.md)
- [A paused archiver stopped the gateway whose directory it shares](bugs/paused-archiver-stops-gateway.md)
- [A paused gateway reordered amendments](bugs/paused-gateway-reorders.md)
- [A paused payer blocked every payer of its database](bugs/paused-payer-blocks-peers.md)
- [The payer exited at a failover, a revoked gateway key or a token rotation](bugs/payer-exits-at-ordinary-events.md)
- [The simulation's payment check misjudged correct records](bugs/payment-check-misjudges-records.md)
- [Payments were shown before their records were in a bucket](bugs/payments-precede-the-backfill.md)
- [`quorate payments` repeated a page that the gateway had truncated](bugs/payments-repeats-a-truncated-page.md)
- [`/v1/payments` answered `503` later than documented](bugs/payments-time-out-late.md)
- [A ping event failed a stream](bugs/ping-event-fails-a-stream.md)
- [A policy could use a timestamp, and exclude an honest replica](bugs/policy-hides-timestamp.md)
- [`policy test` reported a change for the unchanged policy](bugs/policy-test-false-change.md)
- [`policy test` judged a retry without the ballots of its earlier attempts](bugs/policy-test-ignores-earlier-attempts.md)
- [`policy test` omitted a late dissent that a shorter window and timeout would pay](bugs/policy-test-omits-late-dissent.md)
- [`policy test` missed a dispute that a shorter window would pay](bugs/policy-test-omits-paid-dispute.md)
- [Brief claims preempted the context probes of a long one](bugs/preempted-probes-drop-dissent.md)
- [The limit on a probe's reply was ignored or refused](bugs/probe-reply-limit-is-ineffective.md)
- [A node's own probing of a rate limit let claims expire](bugs/probing-expires-claims.md)
- [A promoted learner rebuilt the shards of erased replies](bugs/promoted-learner-rebuilds-erased-text.md)
- [A promotion during an erasure lost the rationales of other claims](bugs/promotion-during-an-erasure.md)
- [A narrative with dates and amounts stopped a valid file](bugs/prose-taken-for-a-row.md)
- [A proxy took idle gateways out of service, and a firewall stopped a file](bugs/proxies-before-the-gateway.md)
- [The quarantine of a corrupt store forgot the node's checkpoints and its halt](bugs/quarantine-forgets-a-halt.md)
- [The self-repair of a store worked only once](bugs/quarantine-never-removed.md)
- [A queue item of format 1 disabled the alert on overdue items](bugs/queue-age-of-migrated-item.md)
- [A queue on a slow link was taken for a long round trip](bugs/queue-taken-for-a-long-round-trip.md)
- [A debt of tokens stopped a ready cluster for minutes](bugs/quota-debt-stops-calls.md)
- [A denial that quoted an object was counted as that object](bugs/quoted-object-counted-as-answer.md)
- [Random 429s after an outage starved the paced calls](bugs/random-rejections-starve-pacer.md)
- [A flood of claims that get 429 from the model refused other keys](bugs/rate-limited-flood-refuses-other-keys.md)
- [Rationales could outlive the retention horizon](bugs/rationales-outlive-retention.md)
- [The steps of a read request restarted its timeout](bugs/read-steps-restart-the-timeout.md)
- [A gateway was ready while no claim could commit](bugs/readiness-with-mixed-faults.md)
- [`/readyz` stayed 200 while the model hung or gave only unusable replies](bugs/ready-without-usable-replies.md)
- [The archiver's catch-up restarted at every failure](bugs/record-backlog-restarted.md)
- [A resolution was dated before its request](bugs/record-dated-before-request.md)
- [A payment did not name the waiver of a removed replica](bugs/record-omits-waiver-of-removed-replica.md)
- [On a slow gateway link, a burst got 503 instead of 429](bugs/refusal-queries-congest-slow-link.md)
- [One pass refused more claims under faults than the pass before](bugs/refusals-under-faults.md)
- [Claims that the endpoint refused held their room](bugs/refused-claims-hold-room.md)
- [An amendment that was refused for its terms could be replayed](bugs/refused-terms-replayed.md)
- [Regained rationales were never archived](bugs/regained-rationales-were-never-archived.md)
- [A rehearsal's bucket halted the original, and a restore then voided paid claims](bugs/rehearsal-bucket-halts-the-original.md)
- [A rehearsal did not finish beside a cluster under load](bugs/rehearsal-cannot-finish.md)
- [A rehearsal of a restore could supersede the real archive](bugs/rehearsal-supersedes-the-archive.md)
- [A marked rehearsal took an empty bucket of the original](bugs/rehearsal-takes-an-empty-bucket.md)
- [Ten claims that always got 429 lowered the concurrency limit to 1](bugs/rejected-claims-lower-concurrency.md)
- [The stated delay of a relay omitted the detection of a failed link](bugs/relay-bound-omits-detection.md)
- [Relay frames of faulty replicas throttled the links between honest nodes](bugs/relay-frames-throttle-forwarder.md)
- [Shards of a relayed author were neither rebuilt nor counted as at risk](bugs/relayed-segments-never-rebuilt.md)
- [The release timeout paid a claim that had silenced its dissenters](bugs/release-timeout-pays-a-silenced-dissent.md)
- [A site loss just after a removal aborted claims in flight](bugs/removal-and-site-loss-abort-claims.md)
- [A removal erased a counted denial](bugs/removal-discards-counted-denial.md)
- [A node repaired a damaged shard file into that file](bugs/repair-into-damaged-shard-file.md)
- [A repaired slot counts as lost for good if a liar has withheld a rationale](bugs/repaired-slot-stays-lost.md)
- [The repeat of a committed claim got 429](bugs/repeat-gets-overloaded.md)
- [A repeated submission gives a slow upload a needless 503](bugs/repeat-overtakes-slow-upload.md)
- [A repeated add-replica ignored a corrected address or family](bugs/repeated-addition-ignores-values.md)
- [A repeated replacement failed although it was in force](bugs/repeated-replacement-fails.md)
- [A second run with `--retry-aborted` made no new attempt](bugs/repeated-retry-makes-no-attempt.md)
- [A repeated token revocation reported success without effect](bugs/repeated-token-revocation.md)
- [A cluster could not move after replacements](bugs/replaced-address-ignores-edit.md)
- [A volume snapshot from before a machine's replacement counted as intact](bugs/replaced-machine-resets-sequence.md)
- [A replacement with a corrected address succeeded without effect](bugs/replacement-ignores-corrected-address.md)
- [A node that replayed a partition voted on every old claim at once](bugs/replay-floods-the-model.md)
- [A disk that had met the other side of a fork failed its own replay](bugs/replay-of-a-forked-slot.md)
- [A restart of all nodes reported evicted rationales as lost](bugs/replay-reports-lost-rationales.md)
- [Large replies and claims exceeded the documented memory](bugs/replies-exceed-memory.md)
- [The end of a reply reached the log](bugs/reply-text-in-log.md)
- [A new required fact barred adjusters from overturning earlier commits](bugs/required-fact-blocks-overturn.md)
- [A limited token could cancel the waiting payout of a retry](bugs/resolution-cancels-waiting-retry.md)
- [Tokens without the scope `read` saw resolutions](bugs/resolution-without-read-scope.md)
- [Two kinds of resolution upheld a dissent without refunding it](bugs/resolutions-miss-refunds.md)
- [The OpenRouter example let a plugin turn a quotation into a vote](bugs/response-healing-hides-prose.md)
- [A gateway's restart between two pages ended `export` and `payments`](bugs/restart-between-pages.md)
- [A restart discarded a detected rollback](bugs/restart-discards-detected-rollback.md)
- [Faults of nodes in turn postponed expiries, and a full restart shortened them](bugs/restart-resets-timers.md)
- [Repeated restarts hid a replica that never voted](bugs/restarts-hide-missed-ballots.md)
- [A node that restarted often never pruned](bugs/restarts-prevent-pruning.md)
- [A restore read a dropped bucket, and `accept-loss` voided paid claims](bugs/restore-reads-dropped-bucket.md)
- [Two tests of the restore depended on when their archiver stopped](bugs/restore-tests-stop-the-archiver-early.md)
- [A restored node signed a second block in an open round](bugs/restored-node-splits-round.md)
- [Restored nodes continued on a timer, and certified a second outcome](bugs/restored-nodes-continue-on-a-timer.md)
- [A restored peer of an earlier release counted as intact](bugs/restored-peer-of-an-earlier-release.md)
- [After a restore, no replica could vote on a waiting commit](bugs/restored-replica-lacks-waiting-claim.md)
- [Resubmitting a file wrote erased text to every node again](bugs/resubmission-restored-erased-text.md)
- [A retention horizon dropped the dissent that held a queued claim](bugs/retention-drops-dissent-of-queued-claim.md)
- [Retention dropped the claim of an overturn that was sent after the horizon](bugs/retention-drops-later-overturn.md)
- [Retention dropped a queued claim without `--drop-queued`](bugs/retention-drops-queued-claim.md)
- [Retention dropped a claim that was sent after a horizon within a stall](bugs/retention-horizon-within-a-stall.md)
- [Applying a retention proposal dropped queued claims](bugs/retention-proposal-drops-queued-claim.md)
- [A replacement restored a retired replica key](bugs/retired-replica-key-returns.md)
- [Over HTTPS, commands sent every retry on a dead connection](bugs/retries-on-dead-connection.md)
- [Retries kept a rate limit exceeded](bugs/retries-sustain-rate-limit.md)
- [A `Retry-After` below the expiry dropped denials](bugs/retry-after-drops-dissent.md)
- [A claim within 12 bytes of the size limit could not be retried](bugs/retry-at-size-limit.md)
- [A retry waited for the support of a replica that had already given a rival answer](bugs/retry-awaits-support-of-a-rival.md)
- [A retry forgot the lone denial of an abort](bugs/retry-forgets-lone-denial.md)
- [A retry paid a row that a later row corrected](bugs/retry-ignores-conflicting-row.md)
- [A retry used up the attempt of a corrected row](bugs/retry-preempts-corrected-row.md)
- [Denials slower than the expiry were drawn again](bugs/retry-redraws-slow-denials.md)
- [A retry run omitted an abort whose history got a finalization meanwhile](bugs/retry-skips-abort-behind-finalization.md)
- [The retry timeout included the wait for a decision](bugs/retry-timeout-counts-the-wait.md)
- [The JavaScript example took a blind review for a payment](bugs/review-taken-for-a-payment.md)
- [A revoked client key was authorized again](bugs/revoked-client-key-added-again.md)
- [A revoked client key was added again after an accepted loss](bugs/revoked-key-added-after-a-loss.md)
- [Submissions that got 403 for a revoked client key were committed](bugs/revoked-key-refusal-takes-effect.md)
- [The revote added wrong commits](bugs/revote-adds-wrong-commits.md)
- [One rewritten shard stopped eviction for good](bugs/rewritten-shard-stops-eviction.md)
- [Rotating a token removed its expiry](bugs/rotation-drops-expiry.md)
- [The OpenRouter example used an outdated switch against shortened prompts](bugs/router-example-allows-compression.md)
- [Three restores failed as the runbook described them](bugs/runbook-steps-after-key-changes.md)
- [A gateway with saturated processors delayed every answer](bugs/saturated-gateway-collapses.md)
- [An overload pays claims that the slowest nodes deny](bugs/saturated-minority-loses-dissent.md)
- [Two scrubs missed damage](bugs/scrubs-miss-damaged-records.md)
- [A second restore from the same backups advised discarding the only copy of the log](bugs/second-restore-discards-records.md)
- [A replica could put invalid facts into its own exclusion](bugs/self-accusation-has-invalid-facts.md)
- [Live claims were refused once ordering took over 1.1 s](bugs/send-window-collapses.md)
- [A server without version listings stopped the archiver](bugs/server-without-version-listing-stopped-archiving.md)
- [`set-archive` dropped buckets that it had never read](bugs/set-archive-dropped-unread-buckets.md)
- [`set-archive` and `apply` dropped the only full bucket](bugs/set-archive-drops-the-full-bucket.md)
- [Narratives in the shared blocks of format 2 survived an erasure](bugs/shared-blocks-survive-an-erasure.md)
- [A Go client deleted the gateway's checkpoint](bugs/shared-directory-loses-checkpoint.md)
- [A gateway pause of under 0.3 s can reorder overlapping amendments](bugs/short-gateway-pause-reorders.md)
- [Short log replies delayed every payment](bugs/short-log-replies-delay-payments.md)
- [Five seconds of HTTP 503 turned four denials into abstentions](bugs/short-outage-drops-dissent.md)
- [A row that was cut short was submitted without its facts](bugs/short-row-drops-facts.md)
- [The shorter side of a fork forgot the fork at a restart](bugs/shorter-side-forgets-the-fork.md)
- [A removal destroyed the rationales of early releases](bugs/shrink-loses-high-rate-rationales.md)
- [Sign-in hung on every gateway with TLS](bugs/sign-in-hangs-over-http2.md)
- [The control call for a hang took a ballot's slot, and missed a node's first calls](bugs/silence-control-regressions.md)
- [Four silent nodes could exhaust the timeout of a batch](bugs/silent-nodes-exhausted-a-batch-timeout.md)
- [After a restore, `set-archive` left claims in one unversioned bucket](bugs/single-copy-after-a-restore.md)
- [Denials were lost after a network outage of their site](bugs/site-outage-drops-dissent.md)
- [An amendment that was reported as skipped was committed](bugs/skipped-amendment-committed.md)
- [Slow claims of one client key made another key's claims get 429](bugs/slow-claims-hold-all-room.md)
- [A load that starts from idle gets 429 if the model takes over 8 s](bugs/slow-cold-model-is-refused.md)
- [Dissenters with very slow disks miss the expiry](bugs/slow-disk-drops-dissent.md)
- [The test of an overloaded minority failed once in 400 runs](bugs/slow-minority-test-failed-intermittently.md)
- [Slow readers blocked the payer, and polls could take every connection](bugs/slow-readers-block-payer.md)
- [A slow upload that began in a gateway pause committed after a later amendment](bugs/slow-upload-escapes-pause-guard.md)
- [An upload of over 0.1 s committed after a later amendment](bugs/slow-upload-loses-its-position.md)
- [A sudden slowdown of a saturated endpoint aborted admitted claims](bugs/slowdown-aborts-admitted-claims.md)
- [A gradual slowdown locked the congestion window](bugs/slowdown-locks-congestion-window.md)
- [A sudden slowdown stopped ordering, and admissions continued](bugs/slowdown-stops-ordering.md)
- [An overload of the model endpoints paid disputed claims](bugs/small-endpoints-lose-dissent.md)
- [A volume snapshot beside an older node directory counted as intact](bugs/snapshot-beside-older-witness.md)
- [A run of similar claims muted the replicas that denied them](bugs/sorted-batch-mutes-dissenters.md)
- [`archive verify` counted a claim as erased while a snapshot had its facts](bugs/spare-snapshot-keeps-erased-facts.md)
- [A spreadsheet's error value was decided as a narrative](bugs/spreadsheet-error-as-narrative.md)
- [`accept-loss` reported success with the proposal of an earlier loss](bugs/stale-loss-proposal.md)
- [A dead node's report, or liars, ended a complete page early](bugs/stale-report-truncates-payments.md)
- [A vote after a long partition lost its rationale](bugs/stale-segment-loses-rationale.md)
- [Requests for an overdue round repeated queued blocks](bugs/stall-requests-repeat-queued-blocks.md)
- [A node that recovered without a quorum fetched no archive](bugs/stalled-recovery-fetches-no-archive.md)
- [A stop after a stall sends undisputed claims to a person](bugs/stop-after-stall-costs-approvals.md)
- [A clean stop let a node replace its first answers](bugs/stop-redraws-first-answers.md)
- [A disputed claim is paid if its dissenters are stopped for too long](bugs/stopped-dissenter-misses-expiry.md)
- [A stopped node's last report of room kept admitting claims](bugs/stopped-node-keeps-room.md)
- [Stray quotes gave one claim the next row's amounts](bugs/stray-quotes-join-rows.md)
- [Strict identity providers refused the client, or renewed no session](bugs/strict-providers-refuse-sign-in.md)
- [`submit` ignored `--retry-timeout` at the start of a run](bugs/submit-stops-at-early-outage.md)
- [add-client-key with a public key could not be repeated](bugs/supplied-client-key-cannot-be-repeated.md)
- [An unquoted comma shifted a row's cells](bugs/surplus-cell-shifts-row.md)
- [The survey of rationale shards stopped at an archive gap](bugs/survey-stops-at-archive-gap.md)
- [Nodes and clients swallowed write errors](bugs/swallowed-write-errors.md)
- [A swap left no spare shard](bugs/swap-leaves-no-spare-shard.md)
- ["/think" in a narrative made valid replies ambiguous](bugs/tag-name-in-narrative.md)
- [`take-over` as root stopped payments](bugs/take-over-as-root.md)
- [`take-over` never finishes if both URLs lead to one bucket](bugs/takeover-of-aliased-bucket.md)
- [A restore test copied two of the three stores that the owner named](bugs/test-copied-stores-of-a-partial-owner.md)
- [Adding a token as root took the gateway down](bugs/token-add-as-root.md)
- [Revoked and expired tokens still read and submitted through open requests](bugs/token-outlives-request.md)
- [A transient HTTP 402 was not retried](bugs/transient-402-is-not-retried.md)
- [The HTTP client repeated a model call by itself](bugs/transport-repeats-a-denial.md)
- [A truncation between two markers went unnoticed](bugs/truncation-between-markers.md)
- [A birth date of 1955 became 2055](bugs/two-digit-year-in-fact.md)
- [A promotion and a later removal left duplicate shards](bugs/two-step-swap-leaves-duplicate-shards.md)
- [Two URLs of one bucket counted as two copies](bugs/two-urls-of-one-bucket.md)
- [An uncertified epoch record blocked `accept-loss` forever](bugs/uncertified-epoch-blocks-accept-loss.md)
- [A narrative could spell a control token](bugs/unescaped-control-token.md)
- [A node that knew no current key never rejoined](bugs/unknown-keys-strand-a-node.md)
- [An amendment that got `409 unknown_predecessor` was admitted later](bugs/unknown-predecessor-is-ordered.md)
- [A stream with an unknown error event voted](bugs/unknown-stream-event-ignored.md)
- [Errors on other claims kept a failing ballot from abstaining](bugs/unreliable-endpoint-prevents-abstention.md)
- [A request that was never sent counted as a lost sample](bugs/unsent-request-counts-as-lost.md)
- [A learner whose model had never answered was promoted](bugs/untested-learner-is-promoted.md)
- [An unusable reply was a ballot and a sign of health](bugs/unusable-reply-is-a-ballot.md)
- [A witness that could not be saved hid every later rollback](bugs/unwritable-witness-hides-rollback.md)
- [`quorate up` never became ready after a replacement](bugs/up-after-replacement.md)
- [An upgrade with a full stop was taken for a restore](bugs/upgrade-taken-for-a-restore.md)
- [Payments preceded records whose tiles were deleted during a backlog](bugs/upload-cursor-outlives-its-tiles.md)
- [A slow upload was reported as an invalid claim](bugs/upload-timeout-is-invalid-claim.md)
- [A valid prompt was refused, and stopped the next start](bugs/valid-prompt-is-refused.md)
- [Valid streams and reasoning blocks were misparsed](bugs/valid-replies-misparsed.md)
- [`verify --complete` accepted a later `since`, and an emptied export](bugs/verify-accepts-edited-export.md)
- [`verify` accepted certified records that did not belong to their document](bugs/verify-accepts-foreign-members.md)
- [`archive verify` counted what retention had deleted as lost](bugs/verify-counted-retention-as-a-loss.md)
- [`archive verify --extends` refuses a whole bucket after a change of keys](bugs/verify-extends-after-an-epoch.md)
- [`archive verify` failed while one committee had no record](bugs/verify-fails-on-an-empty-committee.md)
- [`verify` ignored an edited decision beside a `standing`](bugs/verify-ignores-members-of-error.md)
- [`verify` missed a fork that two proofs showed](bugs/verify-misses-fork.md)
- [`verify` refused three genuine documents](bugs/verify-refuses-genuine-documents.md)
- [`verify` missed a fork if one side was a page of an export](bugs/verify-skips-forks-of-export-pages.md)
- [An abort of rules version 2 with eight denials held no retry](bugs/version-2-abort-opens-no-dissent.md)
- [A vocabulary's segment kept rationales past the horizon](bugs/vocabulary-segment-keeps-rationales.md)
- [A void record made one node refuse a resolution that the others accepted](bugs/void-adoption-hides-policy.md)
- [A void archive entry supplied another claim](bugs/void-entry-supplies-another-claim.md)
- [A node whose backup held a void epoch exited without naming the repair](bugs/void-epoch-backup-exits.md)
- [A longer void log replaced the valid records of a running node](bugs/void-log-replaces-valid-records.md)
- [Under rules version 2, a vote from before an accepted loss could exclude an honest replica](bugs/void-vote-under-rules-2.md)
- [A snapshot of the data volume counted as intact](bugs/volume-snapshot-counts-as-intact.md)
- [An amendment that aborted without a vote had no valid audit](bugs/voteless-abort-of-an-amendment-had-no-audit.md)
- [A waiting claim was paid under a replaced policy](bugs/waiting-claim-keeps-old-policy.md)
- [A waiting denial could be neither approved nor overturned](bugs/waiting-commit-cannot-be-overturned.md)
- [The waiting total counted an amendment on top of its original](bugs/waiting-total-repeats-amendments.md)
- [A waiver of abstentions ended the lone denial of a version 5 abort](bugs/waiver-ends-lone-denial.md)
- [A queued commit kept the cause `abstentions` after a waiver](bugs/waiver-leaves-the-cause-abstentions.md)
- [A complete page could omit shown payments after a change of the voters](bugs/watermark-ignores-new-voters.md)
- [Tests had been weakened, or depended on the machine](bugs/weakened-and-timing-dependent-tests.md)
- [A withheld or old loss acceptance halted a serving cluster](bugs/withheld-loss-acceptance.md)
- [A withheld rationale could make an audit time out](bugs/withheld-rationale.md)
- [A node kept the `witness.json` of an earlier cluster](bugs/witness-of-another-cluster.md)
- [A write created the root of a `file://` bucket again](bugs/write-recreates-bucket-root.md)
- [Nodes that started with wrong clocks moved the record time into the future](bugs/wrong-clocks-at-start.md)
