# `verify` and `submit --dry-run` ignored the first signal

**Found by** an independent model tester of the commands.

**Symptom.** After SIGTERM they kept reading, and exited with 0.

**Cause.** The signal cancels a context that they never read.

**Fix.** They return when it ends.

**Cost.** None is known.

**Test.** `TestSignalEndsACommandThatWaitsForInput` in `cmd/quorate`.
