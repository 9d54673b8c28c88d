# An export took seconds for each lost claim

**Found by** `scripts/check-total-loss.sh` on six saturated cores, where the export after the second loss of all disks took over five minutes for 767 lines.

**Cause.** A claim counts as lost once a quorum of nodes have read that in the buckets. The client asked those nine nodes one after another.
One claim then took longer than the 750 ms below which an export reads more claims at once, so the export read one at a time.

**Fix.** After one node has reported a loss, the client asks f+1 nodes at once, and after f+1 reports a quorum. That takes three round trips instead of nine.
The number of reports that a loss needs is unchanged, and faulty nodes alone cause no more reads than by reporting an erasure.

Two gateways on that run's cluster, read alternately:

| | Before | After |
|---|---|---|
| `410 lost` for one audit, 4 reads | 0.7 to 2.0 s | 0.2 to 0.5 s |
| Lines of that export in at most 20 s | 61 and 105 | all 3,193; the next loss interrupted the second read |

**Limit.** An export still reads one lost claim at a time if three reads of the bucket take over 750 ms.

**Test.** `TestALossIsConfirmedInThreeRoundTrips`.
