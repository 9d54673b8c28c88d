# A repeated replacement failed although it was in force

**Found by** an independent model tester of the operator's tools.

**Symptom.** `replace-replica`, repeated at once after SIGKILL, exited with 1 because the key was already that of a replica. The new directory lacked its epoch certificates.

**Cause.** The killed process's command executed after the repetition had read the status.

**Fix.** After any failed execution, an admin command reads the status again, and succeeds if its change is in force.

**Cost.** The log can hold a rejected duplicate of the command.

**Test.** `TestReplacementSucceedsIfAnEarlierCommandOvertakesIt` in `internal/cli/admin`.
