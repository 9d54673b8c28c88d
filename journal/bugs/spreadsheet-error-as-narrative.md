# A spreadsheet's error value was decided as a narrative

**Found by** an independent model tester of the endpoints and inputs (case endpoints-19).

**Symptom.** A narrative that began with `-` was saved as `#NAME?`. The models denied it, and the restored row got `content_conflict`.

**Cause.** Any text was a valid narrative.

**Fix.** A text cell, also of a fact, fails its row if it has the shape of an error value: `#`, upper-case letters of any script, and `!` or `?`, or one of the short forms such as `#N/A`.
A later tester found that `########`, which a spreadsheet saves for a value that it cannot display, still passed. A cell of two or more `#` alone now fails too.

**Test.** `TestErrorValueOfASpreadsheetIsNoText`.
