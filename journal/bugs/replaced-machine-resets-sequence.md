# A volume snapshot from before a machine's replacement counted as intact

**Found by** an independent model tester of [the detection of snapshots](volume-snapshot-counts-as-intact.md).

**Symptom.** Two of four machines were rebuilt, and later returned to older volume snapshots within a second of a decision. That claim got a second, conflicting certificate.

**Cause.** A rebuilt machine counted its saves from the start again, so the snapshot had a higher sequence than `witness.json`.

**Fix.** Each sequence is also at least the time in microseconds. A wrong clock cannot make it decrease, so the earlier detection does not depend on it.

**Cost.** None was measured. This case stays undetected if the new machine's clock is behind the time of the snapshot.

**Test.** `TestSnapshotOfAReplacedMachineCountsAsRestored`.
