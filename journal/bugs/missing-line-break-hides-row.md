# A missing line break hid a row, and its history was reordered

**Found by** an independent model tester of the fixes to batch input.

**Symptom.** Two exports were joined without a line break. The last row of the first vanished without a message. With two rows in one line, only the first was named.
A later amendment was admitted in both cases, and the corrected file then committed the hidden one after it: $8,500 was owed without review.

**Cause.** A line with three field names counted as a header even if it began with a claim. The second of two joined rows has no cell for its ID, so its history was not stopped.

**Fix.** The run stops at a line that has the cells of a claim and continues with another row or a header.

**Cost.** The rows below that line wait for its correction.

**Test.** `TestLineThatJoinsARowToAnotherRowOrAHeaderStopsTheRun` in `internal/cli/batch`.
