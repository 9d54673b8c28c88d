# Dropping a hung bucket stopped the healthy one

**Found by** the operator tester (operator-5).

**Symptom.** After `set-archive` dropped a hung mount, no payment appeared, and the archiver logged nothing.

**Cause.** It started the new writers only after the old ones had ended, and one was blocked in a system call.

**Fix.** It does not wait for them. All writes are conditional, so a cancelled writer is as harmless as a second archiver.

**Cost.** A blocked writer keeps its memory until the call returns.

**Test.** `TestDroppingAHungBucketDoesNotStopTheOther` in `internal/archive/archiver`.
