# The benchmark reported lost decisions that the feed held

**Found by** a model developer, in runs with a round trip of 1 s.

**Symptom.** After one unreadable audit, `quorate bench` also reported every decision as `lost_decision`, with 0 decisions read from the feed.

**Cause.** An unreadable item cancels the read-back. The client still returned cached pages, whose decisions the canceled workers skipped, and the feed then counted as complete.

**Fix.** A canceled read of the feed ends with its error. The run still fails for the unreadable item.

**Cost.** None.

**Test.** `TestCanceledReadBackDoesNotCompleteTheFeed`.
