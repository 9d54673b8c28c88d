# A removal destroyed the rationales of early releases

**Found by** an independent model tester of membership changes (membership-2).

**Symptom.** After 13 voters shrank to 7, 13 of 130 rationales remained, and every metric was clear.

**Cause.** The check assumed f+1 data shards. Formats 2 and 3 used n-f-1.

**Fix.** The voters report that code, and the check uses it. See [the design](../shards-at-voter-changes.md).

**Cost.** 13 voters with such rationales cannot shrink below 11 until those are evicted or dropped.

**Test.** `TestChangeThatCouldLoseShardsIsRefused` and `TestVerificationReportsHighRateSegmentsUntilTheyAreDropped`.
