# A row that was cut short was submitted without its facts

**Found by** an independent model tester of the clients.

**Symptom.** After an unquoted line break, or at the end of a truncated file, $4,325 was owed instead of $325, and the corrected file got `409`.

**Cause.** Absent cells of optional and ignored columns counted as empty.

**Fix.** A row needs a cell for every heading.

**Cost.** Files that omit trailing empty cells under a heading must be saved with them. An unquoted cell in the last column that the end of the file cuts cannot be told
from a whole one.

**Test.** `TestRowThatEndsBeforeItsLastHeadingIsRefused` in `internal/cli/batch`.
