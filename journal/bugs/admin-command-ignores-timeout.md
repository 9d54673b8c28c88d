# An admin command failed long before its timeout

**Found by** random operator steps on real processes, as a lead. The model that fixed it reproduced it in 3 of 117 replacements with crashes.

**Symptom.** Three of four nodes were killed during `replace-replica`. The command failed after 8 s with "no quorum answered in time", although `--timeout` was 40 s and the replacement was in force.

**Cause.** The restarted nodes waited 15 s for the new replica, which cannot start before the command ends. The command's read of the status had the client's read timeout of 8 s.

**Fix.** That read is repeated until the deadline of the command, unless the nodes refuse its key or its log.

**Cost.** Against a stopped cluster, an admin command fails only after its whole `--timeout`, by default 1 minute.

**Test.** `TestAdminCommandOutlastsAColdStartWithinItsDeadline` in `client`.
