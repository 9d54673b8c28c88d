# A claim was paid again under the ID that a spreadsheet had made (partly open)

**Symptom.** A user corrected one row in a spreadsheet, which saved `0004711` as `4711`. The next `submit` paid every admitted row again.

**Cause.** `4711` is a valid ID, and nothing in the file shows its source.

| Option | Why not |
|---|---|
| Refuse equal content under a new ID | Distinct claims can have equal content. |
| Refuse all numeric IDs without a flag | Their users would always pass the flag, and the bug would remain for exactly them. |
| Trust a file that has one ID with a leading zero | That is the file of a user who has repaired one row. |
| Remember submissions in a local file | Another machine or user does not have it. |
| Compare IDs by value in the ledger | The two IDs can belong to different committees. |

**First fix.** `submit` looks up each ID that can convert to or from a numeric CSV ID. It refuses the forms with more sources, such as dates.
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

## Refusal by kind

**Found by** the tester of model endpoints (endpoints-20 to -23). With an edited narrative, `2027.10` was paid again as `2027.1`, a 16-digit ID with its last digit as 0, and `0004711` as `4711` under `--text-ids`. Two concurrent files paid twice too.

**Cause.** CSV admitted IDs that do not read back unchanged, and relied on a search to recognize their converted forms.

| Option | Why not |
|---|---|
| Keep `--text-ids`, and ignore the content in its search | The flag does not travel with the file or stop the conversion, so concurrent runs and dates remain. |
| Accept such IDs only as JSON | Their users would have to give up CSV. |
| Refuse only the sources of conversions | Clusters already hold them, from JSON and earlier releases. |
| Refuse every word beside a short number | That is `CLM-1`. A month that a spreadsheet writes has a lower-case letter. |

**Fix.** A CSV ID that is a number, has the shape of a date, or is a word that is not in upper case, needs the prefix `id:`, which a spreadsheet keeps as text. Only plain integers of up to 15 digits and upper-case words are exempt.
They are still searched in their other notations, now always whatever the content. The month lists, the aliases of decimals and long IDs, and the comparison of content are deleted. `--text-ids` has no effect.

**Cost.** Files with such IDs need the prefix, also for harmless ones such as `case-12`. Distinct claims `007` and `7` need JSON for the second.

The first version also refused `27-AUTO-1001`, a regression. A word between numbers now counts as a month only if it is an English one or has a lower-case letter.

**What remains.** A user who writes the prefix before an ID that is already converted, such as `id:2027.1`, names a new claim, as in JSON; integers and words are then searched.
So are decimals and 16-digit IDs, but only equal content fails their row, because `7.1` and `7.10` can be neighbors in a sequence. `TestPrefixBeforeAConvertedDecimalOfAnEditedRowIsNotPaidAgain` is expected to fail. Longer IDs have too many sources.
The search for a plain `4711` misses a `0004711` that arrives at the same moment as JSON or with the prefix, and notations that it does not list, such as `4711.0` or over 20 characters.
A tester paid `00000000000004711` and `12E03` again as `4711` and `12000`, so the padding went from 16 to 20 characters, and exponents may have two digits. That costs four more reads for each numeric row.
All paddings would cost 120 reads, and the notations with a fraction or an exponent run into the thousands. Refusing every plain integer ends the bug only until its user adds the prefix. `TestIDWithMoreThanTwentyDigitsIsNotPaidAgain` is expected to fail.
An ID such as `POL-12` is accepted although some locale may take it for a date; the form that a spreadsheet then writes is refused.

**Tests.** `TestIDThatASpreadsheetRewritesNeedsThePrefix`, `TestEachAcceptedNumberReadsBackUnchanged`, `TestConvertedIDIsNotPaidAgain`, `TestPrefixBeforeAConvertedDecimalIsNotPaidAgain` and `TestIDConvertedInAnotherLanguageIsNotPaidAgain` in `internal/cli/batch`.
