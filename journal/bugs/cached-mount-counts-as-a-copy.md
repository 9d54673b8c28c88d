# A second mount with a cache counted as a second bucket

**Found by** a lead of an earlier tester. It was shown with a caching wrapper, and not on a network file system.

**Cause.** The archiver replaced a shared ID to tell a copy from an alias. A cache kept showing the old ID, so nodes could evict with one copy. Each expiry of the cache caused another replacement.

**Fix.** The archiver first writes an object with a new name, which no cache holds. If the other URL shows it, the ID stays shared.

**Limit.** A mount that caches whole directory listings hides that object too.

**Test.** `TestSecondMountWithACacheIsNoSecondCopy` in `internal/archive/archiver`.
