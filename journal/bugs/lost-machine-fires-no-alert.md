# A lost machine with one of two gateways fired no alert, and three alerts came late

**Found by** a model developer and by model readers of [the previous fix](alerts-fire-for-other-causes.md).

| Symptom | Cause | Fix |
|---|---|---|
| The loss of a machine with one of two gateways or archivers fired nothing. | The series of its local agent end, and `absent` needs all of a job's to end. | `QuorateGatewayDown` and `QuorateArchiverDown` also fire for an instance that had a series within the last hour. |
| `QuorateBucketBehind` and `QuorateArchivedClaimsBehind` fired a minute later than in version 5. | A duration was added to the offset, to ignore the zeros after a restart. | The offset is a minute shorter. |
| `QuoratePaymentsAwaitArchive` fired 30 s later. | The same. | It takes the maximum of the last minute, and has no duration. An offset of 30 s would compare a sample with itself at a scrape interval of a minute. |

With Prometheus and real processes, restarts of nodes and a halt still page for no bucket. The lost machine was tested only with `promtool`.

**Cost.** A target that is removed or renamed on purpose alerts for an hour. Beside another instance, a lost one's alert ends after that hour.
An agent's remote write ends without a staleness marker, so the alert follows Prometheus's lookback of 5 minutes.

**Tests.** `TestEachAlertFiresOnlyOnItsCondition` has the times and the healthy cases of version 5 again, beside the zeros. `TestAnOutageFiresOnlyItsOwnAlerts` has the lost machine.
