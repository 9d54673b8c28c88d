# A claim was paid again under the ID that a spreadsheet had made (open)

**Symptom.** A user corrected one row in a spreadsheet, which saved `0004711` as `4711`. The next `submit` paid every admitted row again.

**Cause.** `4711` is a valid ID, and nothing in the file shows its source.

| Option | Why not |
|---|---|
| Refuse equal content under a new ID | Distinct claims can have equal content. |
| Refuse all numeric IDs without a flag | Their users would always pass the flag, and the bug would remain for exactly them. |
| Trust a file that has one ID with a leading zero | That is the file of a user who has repaired one row. |
| Remember submissions in a local file | Another machine or user does not have it. |
| Compare IDs by value in the ledger | The two IDs can belong to different committees. |

**Fix.** `submit` looks up each ID that can convert to or from a numeric CSV ID. It refuses the forms with more sources, such as dates.
The search goes both ways, because the corrected row is admitted under its converted ID, and the user may then restore the zeros.

**Cost.** On 4 nodes that shared 4 cores of a busy machine, with instant models, 2,000 rows with IDs of 7 digits took 2.9, 3.0 and 3.5 s. Alternate runs with
`--text-ids` took 3.1, 1.7 and 1.9 s. Other IDs cost nothing.

**Limits.** Two concurrent runs with different spellings do not see each other. A decimal or 16-digit ID is recognized only with unchanged content, because its aliases can be its neighbors in a sequence.
The first fix knew only English months, so `2027-08` was paid again as `ago-27`. It also missed `12E3`, `88.`, `true` and `6.001`.
Their common notations are now looked up, and the others refused. `27E00123` stays valid, because its converted form is refused.
`--text-ids` skipped the search, as in the runs above, so a corrected file was paid again with it. It now searches too, and fails a row only for equal content.

**Other languages.** The month abbreviations of 37 languages are refused too, unless they are in upper case, so `PRO-27` stays valid. A name that CLDR lacks is not recognized.
A search for their numeric sources was built first. It needed up to 252 lookups, and did not find a row that was admitted as `sty-27` and then corrected to `2027-01`.
A word is looked up in its three common cases, which covers Booleans without a list.

**Test.** `TestConvertedIDIsNotPaidAgain` and `TestIDConvertedInAnotherLanguageIsNotPaidAgain` in `internal/cli/batch`.
