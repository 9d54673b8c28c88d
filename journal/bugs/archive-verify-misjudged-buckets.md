# `archive verify` passed damaged buckets, and failed an intact one

**Found by** the archive tester (archive-7, archive-9, archive-14).

**Symptom.** It counted lost claims within an hour after the horizon as dropped, never read the snapshots, and called an index corrupt if a history was erased meanwhile.

**Cause.** It guessed a deletion from the time, and compared current indexes with the checkpoint of its start.

**Fix.** Only a record before the horizon may be dropped. It reads every snapshot, and requires one after an accepted loss. It reads newer records before it rejects a deletion, and repeats a pack whose index has changed. The absence of more than f authors' rationales counts as a loss.

**Cost.** A forged deletion is reported after 3 s. Claims in flight at the horizon needed [a further fix](verify-counted-retention-as-a-loss.md).

**Test.** `verify_test.go` in `internal/archive/archiver`.
