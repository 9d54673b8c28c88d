# A ballot after an eviction stops an archiver of `61b2c117`

**Found by** the tester of the redesigned archive.

**Symptom.** New nodes had evicted queued commits, only an old archiver was running, and an absent replica returned and voted. The archiver then failed at each step with "no quorum answered in time", and archived no new claim. A new archiver resumed the work.

**Cause.** New nodes report an evicted claim as missing together with the mask of its later votes. The old `findAgreedStates` accepts only an empty state as missing.

**Fix.** None in the code: upgrade every archiver before the nodes, and do not return to an old one afterwards. The defect is in the released program.

**Test.** None in the repository.
