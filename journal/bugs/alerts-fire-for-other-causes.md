# Alerts fired for other causes, and two outages fired none

**Found by** an independent model tester who followed the guides with Prometheus.

| Symptom | Cause | Fix |
|---|---|---|
| A rolling upgrade or a halt paged for records "in no bucket". | The rule read each node's gauge, which starts at 0, and had no duration. | It reads the gateway's `quorate_committee_archived_size`, the quorum's figure that ends the payments feed. |
| An outage of a provider fired `QuorateOverloaded`. | A node without a model, or one that is not ready, has no capacity. | The rule excludes both. |
| A dead archiver beside a second one fired nothing. | No rule read its `up`. | `QuorateArchiverDown`. |
| A lost machine fired nothing, because its local agent's series ended. | Only `up == 0` was tested. | `QuorateReplicaUnreachable` reads a gauge of the gateways, and `QuorateGatewayDown` also fires if no gateway has a series. |

A first rule on `quorate_replica_responsive` also fired during an outage of a provider. The runs also showed that two alerts blamed the archiver for a lost quorum.

**Measured** with Prometheus and separate processes, at one claim in 2 s and a scrape every 5 s, once each. Each outage lasted 6 to 12 minutes. The names omit `Quorate`.

| Event | Nodes | Alerts that fired |
|---|---|---|
| Rolling upgrade from `61b2c117`, `activate-rules`, and a second round of restarts | 13 | none |
| One node is killed | 7 | `NodeNotReady`, `ReplicaUnreachable` |
| One endpoint answers `503`, or hangs | 7 | `ModelUnavailable` |
| The only archiver is killed | 4 | `PaymentsAwaitArchive`, `ArchiverDown`, `BucketBehind` |
| The bucket is unusable | 4 | `PaymentsAwaitArchive`, `BucketUnreadable`, `ArchivedClaimsBehind`, `ArchiverFailing` |
| The gateway is killed | 4 | `GatewayDown` |
| Two nodes are killed | 4 | `NoQuorum`, `RequestsFailing`, `NodeNotReady` |
| Halt after a restore | 4 | `NoQuorum`, `NodeHalted`, `NodeNotReady` |

**Cost.** The page for waiting payments needs an upgraded gateway. This fix [delayed three alerts, and missed one of two gateways](lost-machine-fires-no-alert.md).

**Tests.** `TestAnOutageFiresOnlyItsOwnAlerts` and `TestEachAlertFiresOnlyOnItsCondition` in `deploy`.
