# Order and errors in batch input

**Problem.** A bad row must not stop a file, and the file must be safe to submit again. But an amendment
replaces the payout of whatever was admitted before it.

**Failed rows.** If `A~1` is invalid and `A~2` proceeds, the corrected file admits `A~1` last, and the
older amount stands. So a failed row skips the rest of its history. The claim ID is extracted even from
a line that is not valid JSON.

**Requests.** Waiting for each predecessor's decision costs one model latency per amendment. Returning at
admission and then waiting costs two requests per row. Only amendments take two requests: a history pays
one model latency for its original, and the common row pays one request.

**Ambiguity.** Inferring the date order from other rows was rejected: a row's digest would depend on the
rest of the file, and a corrected file could then conflict with its first run.

**Checked with 181 generated variants** of three sample files (delimiters, encodings, titles, number and
date notations). Two were accepted that should not be: an empty file, and a CSV with an empty narrative
column. Both are errors now. Two ordinary forms stay errors by choice: an extra column, because a
misspelled `attempt` would be ignored, and `2.5E+06`, because the spreadsheet may have rounded it.

Reading a 1 KB row takes 6 to 7 µs in CSV and 10 to 11 µs in JSON Lines (`BenchmarkReadRows`).

## Exact behavior in version 5

An invalid or conflicting row fails and the others proceed. The later rows of its history are skipped, because the corrected row
would otherwise follow them. If its cells are shifted, that applies to every history whose ID equals one of them. It needs a readable `claim_id`, so try `--dry-run` first. The run stops where the start of the next
row is unknown, as after a broken quote, a quoted line that looks like a whole row, two rows in one line, or a record above 4 MiB, or once requests have only failed for `--retry-timeout`.

If a proxy or firewall answers instead of the gateway, `submit` sends an empty claim. If that one reaches the gateway, only the row fails, and otherwise the run stops.
A `408`, `429`, `5xx` or closed connection is first retried for `--retry-timeout`.

`--retry-aborted` follows each abort with the next attempt, up to `max_attempts`. After an abort for lack of answers, each run makes up to six attempts.
It does not retry a claim whose next attempt is taken, or for which the file has a later attempt, or a row that is invalid or has other content. It therefore reads the whole input first, a pipe into memory.
Each amendment then waits for the last attempt of the row before it.

Only the columns `attempt` and optional facts may be absent. Headings may be in any order and letter
case, with any punctuation (`Claim ID`) except a currency or percent sign. Another column is an error without `--ignore-unknown-columns`.
The delimiter is a comma, semicolon, tab or `|`. Title lines and empty rows are skipped, and each header applies to the rows below it.
A row needs a cell, which may be empty, for each heading. A cell with a line break must be quoted.
A line without the dates and amounts of a row, such as a footer, may be part of a neighbor's text. That neighbor fails, unless both a date and an amount, or a cell that needs its quotes, lie between.
The last line needs no line break, so a file that is cut within its last unquoted cell looks whole.
Empty cells beyond the header are ignored, unless an unquoted delimiter could have caused them: the row fails if its last value is in an
optional or ignored column, or if two cells look like `50,000`.

| cell | accepted | needs an option | refused |
|---|---|---|---|
| date | `2027-01-03`, `2027/1/3`, `3 Jan 2027`, `31.05.2027`, `5/31/2027 1:05 PM` | `01/03/2027`, `1/3/27`: `--date-order dmy` or `mdy` | a serial number, a time zone offset |
| cents | `2500000`, `2500000.0`, `2,500,000`, `2 500 000` | `482,500`, `482.500`: `--thousands-separator` | `4825.00` and `$4825` (dollars), `2.5E+06` (rounded) |

A declared fact goes in a column named `facts.NAME`. The policy gives its
type, so `007` stays a string where a string is declared. A boolean is `true`, `false`, `yes`, `no`,
`1` or `0`, a date has a year of four digits, a list or an object is written as JSON, and an empty cell omits the fact. `submit` reads the
policy from the gateway; pass `--policy FILE` for a `--dry-run` without one.

### Claim IDs in spreadsheets

A spreadsheet rewrites an ID that looks like a number or a date, and a claim under a new ID would be paid again. So these CSV rows fail:

| Claim ID | The row fails |
|---|---|
| An integer, such as `4711` | if the cluster or an earlier row has that number in another notation, such as `0004711`, `4711.` or `4.711`, or `12E3` for `12000` |
| `true` or `false` | if the cluster or an earlier row has it in another case |
| Another word, such as `WAHR` | if the cluster has the same content under that word in another case |
| A decimal such as `2027.1`, or an integer of 16 digits | if the cluster has the same content under an ID with other trailing zeros, or with the last digit rounded or unrounded |
| `9000123.0`, `9.000123E6`, `2-Jan`, `Jan-27`, `sty-27`, `2027-01-02`, or over 16 digits with only zeros after the 15th | always, because a spreadsheet writes these |
| An integer of over 16 digits with a leading zero; a decimal with one, or of over 16 characters; a rare notation such as `012E3`, `12E-3`, `088.` or `tRUE` | always, because its converted form could not be recognized |

The error names the existing claim. A row that had not been admitted before is admitted under its converted ID, and keeps that ID.
`6,001` is never a valid ID. Month names are recognized in 37 languages, unless they are in upper case.
Import the ID column as text to avoid all of these. The search costs about 11 reads for an ID of 7 digits, and needs the scope `read`.

With `--text-ids`, a row fails only if the search finds the same content under another spelling, and a token that cannot read skips the search.
An edited row, or an ID that became a date or lost several digits, then cannot be told from a new claim. Neither can the converted form of an ID that needed the option.
So use it only if no spreadsheet converts these IDs. JSON claims are never checked.
