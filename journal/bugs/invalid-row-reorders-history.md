# An invalid row did not stop all of its histories

**Found by** an independent model tester of the commands.

**Symptom.** Two claims shared a line of JSON Lines. A later amendment of the second was admitted, so the corrected file reversed their order. An
invalid suffix of an ID in CSV did the same.

**Cause.** A failed row stopped only the history of one valid `claim_id`.

**Fix.** It stops every history that it may name: each `claim_id` of a line, the part of an ID before `~`, an ID that became a number, and any cell of
a row whose cells may have shifted.

**Cost.** A row may be skipped because its ID equals another cell of a shifted row.

**Test.** `TestInvalidRowStopsEveryHistoryThatItMayHold` in `internal/cli/batch`.
