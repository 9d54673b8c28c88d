# A gateway's restart between two pages ended `export` and `payments`

**Found by** an independent model tester of the gateway.

**Symptom.** After a restart of 1 s, both commands exited with `connection refused` and partial output, long before `--retry-timeout`.

**Cause.** A gateway that has never responded counts as a wrong URL, and each page forgot the earlier responses.

**Fix.** All pages of a command share that state.

**Cost.** None.

**Test.** `TestPagedCommandsAwaitAGatewayThatStopsBetweenPages` in `cmd/quorate`.
