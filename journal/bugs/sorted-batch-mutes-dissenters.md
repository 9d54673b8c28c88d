# A run of similar claims muted the replicas that denied them

**Found by** an independent model tester of the ledger.

**Symptom.** After about 17 claims in a row that the same honest replicas denied, they became abstaining or a correlated pair, and the following
claims were paid.

**Cause.** The detectors assumed that claims arrive in a random order, but a batch is often sorted by its kind of claim. One of them also muted a
replica whose last 20 votes nearly all diverged.

**Fix.** Under rules version 4, each detector has an allowance that no run of 10,000 disputed claims exhausts, and the one for the last 20 votes is
gone. A first fix kept it for replicas that dissent in both directions. A second tester muted honest replicas with such a batch, and a liar could
avoid it anyway.

**Cost.** Liars can send about 10,000 claims to adjusters before their contests are ignored, instead of about 20. [Dissent that lasts
longer](lasting-dissent-is-muted.md) is still muted.

**Test.** `TestSortedBatchMutesNoDissenter`.
