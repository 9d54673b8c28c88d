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
