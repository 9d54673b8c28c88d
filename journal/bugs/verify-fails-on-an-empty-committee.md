# `archive verify` failed while one committee had no record

**Found by** a model tester of the operator's tools.

**Cause.** An empty log has no checkpoint, and the command required one of every committee.

**Fix.** It prints that no record is archived yet, if the committee has the manifest of generation 0 and no checkpoint, backfill or evidence. It still fails if no committee has a record, or if `--extends` has a checkpoint of that committee.

**Test.** `TestArchiveVerifyAcceptsACommitteeWithoutARecord`.
