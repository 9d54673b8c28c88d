# An upgrade with a full stop can be taken for a restore

**Open.** **Found by** an independent model tester of the restore fixes.

**Symptom.** Two of four stores had been moved with `cp -a` under an earlier release, and had run since. One client key had no gateway. After the upgrade, all nodes halted with `too many disks were restored`. `accept-loss` ended the halt and kept every record.

**Cause.** `hasOriginalFileTimes`, from [an earlier fix](bug-copied-store-of-an-earlier-release.md), rejects a store if any file predates its birth, whatever the node has written since. That fix stays, because it prevents a fork.

**Mitigation.** The runbook describes the halt and how to end it. The cause remains in the code.

**Fixes left to try.** Judge only the newest manifest and logs, while still detecting a restore that replaces only changed files. Or let the operator mark a stopped store as current.

**Test.** `TestUnmarkedStoreThatRanAfterItsCopyIsOriginal` in `internal/node/storage`, expected to fail.
