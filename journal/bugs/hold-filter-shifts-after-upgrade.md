# After an upgrade, a filter on holds would select the wrong rows

**Found by** a model that read the report index. No release had the bug.

**Cause.** A row stores its hold as an index in `ListHolds`. The new hold `abstentions` moved four others, and the index's format version stayed 3.

**Fix.** The version is 4, so each gateway rebuilds its index.

**Test.** `TestStoredFilterValuesBelongToTheFormatVersion` pins the lists to the version.
