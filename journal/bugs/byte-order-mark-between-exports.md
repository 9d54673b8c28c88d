# A byte-order mark between concatenated exports stopped the run

**Found by** an independent model tester of the clients.

**Symptom.** Two CSV exports with byte-order marks and quoted headings were concatenated. The last row of the first failed, and the run stopped at a bare quote. In JSON Lines, the first row of the second export failed.

**Cause.** Only the mark at the start of the file was removed.

**Fix.** A header or a JSON line may begin with a mark.

**Cost.** None.

**Test.** `TestEachHeaderOfJoinedExportsAppliesToItsRows`, which had expected the stop, and `TestConcatenatedJSONLinesMayHaveByteOrderMarks` in `internal/cli/batch`.
