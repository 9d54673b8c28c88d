# An upgrade with a full stop was taken for a restore

**Found by** an independent model tester of the restore fixes.

**Symptom.** Two of four stores had been moved with `cp -a` under an earlier release, and had run since. One client key had no gateway. After the upgrade, all nodes halted with `too many disks were restored`. `accept-loss` ended the halt and kept every record.

**Cause.** `hasOriginalFileTimes`, from [an earlier fix](copied-store-of-an-earlier-release.md), rejected a store if any file predated its birth, whatever the node had written since.

**Fix.** A copied file no longer counts if the node has since created another and written it for longer than a copy takes. A node creates a manifest and a log at each start. A restore of only the changed files gives them a later birth, so it is still detected.

**Cost.** A backup on which the earlier release has run for seconds counts as original, even if that node had not caught up. That release would have continued from it too.

**Test.** `TestUnmarkedStoreThatRanAfterItsCopyIsOriginal` in `internal/node/storage`.
