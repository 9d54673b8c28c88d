# A long epoch chain locked out every client, and prevented a restore

**Found by** model testers of membership changes and of limits.

**Symptom.** After 68 to 130 changes of keys or members, `accept-loss` failed for good. After 104 to 254, or 74 beside an accepted loss, the nodes refused every gateway and admin.

**Cause.** Five bounded messages and the loss acceptance carried the certificates of all epochs.

**Fix.** [Pages, and a digest of the earlier epochs](../epoch-pages.md).

**Tests.** `TestPagesTransferALongChainWithinTheMessageBounds`, `TestAcceptanceNamesTheEarlierEpochsByDigest` and `TestClusterWithALongEpochChainServesAndIsRestored`.
