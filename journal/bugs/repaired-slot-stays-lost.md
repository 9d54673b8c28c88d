# A repaired slot counts as lost for good if a liar has withheld a rationale

**Found by** the [archive simulation](../archive-simulation.md), in one run of seed 32 of its first version. Twenty-two repeats of that seed passed, so the cause came from reading the code, and a script confirmed it.

**Symptom.** A part was damaged while the other bucket was down. After the outage the archiver restored every vote and rationale, yet `archive verify` kept counting those claims as lost, and `set-archive` needed `--allow-lost`.

**Cause.** A poorer repair keeps the keys of the damaged extents, and a slot with such keys counts as lost. The archiver dropped them only once no rationale was missing, and a withheld one is always missing.

**Fix.** The slot also keeps `unreadable_rationales`, the ballots whose rationale it had listed. The keys go once it has those again. Old readers ignore the member, so the format version stays.

**Test.** `TestRepairedSlotWithAWithheldRationaleIsNotLost` in `internal/sim/archivesim`.
