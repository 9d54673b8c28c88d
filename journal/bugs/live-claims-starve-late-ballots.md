# Live claims starved late ballots

**Symptom.** In an [overloaded run](../archive-restore.md), eviction waited about 7 minutes for a late ballot of a running replica.

**Cause.** A late ballot took every 20th call only among those that were not live. While live claims filled a replica's quota or slots, it got none.
The test below cast 0 of 10 late ballots in a minute. Whether this caused the delay in that run is not confirmed. A reading of the paths that queue, repeat and search for late votes found none that drops one.

**Fix.** A ready late ballot takes every 20th call of any priority, under the limits of a live one. A full replica with late ballots thus has 5% fewer calls for live claims.

**Test.** `TestLateBallotsProgressWhileLiveClaimsUseAllCapacity` in `internal/node/voter`.

**A later run** paused seven real nodes for 40 s under 15 claims a second, and two of them for 75 s. Twice, those two cast about 570 owed ballots within 9 s, and no commit was left waiting. It did not overload the models.
