# The last log line of a corrupt store lacked the repair

**Found by** an independent model tester of the operator's tools.

**Symptom.** After one bit of a table was flipped, the node exited with the repair on the line before the last. The runbook says that the last line names the cause and the repair.

**Cause.** Pebble joins a second error to a corruption error, which prints as a further line.

**Fix.** `describeCorruption`, which formats the corruption errors of every database, wraps only the cause that `pebble.ExtractDataCorruptionInfo` returns.

**Cost.** None.

**Test.** `TestDamagedFileNeverGivesWrongData` in `internal/node/storage`.
