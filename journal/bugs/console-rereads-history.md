# An outdated page of the console read its whole history every 2 s

**Found by** a lead of the independent model testers, which a developer model reproduced.

**Symptom.** Once a history had changed, each poll of an open page also requested `/history`.

**Cause.** The poll compared the sequence only with that of the initial load.

**Fix.** The page keeps the history that it last read, until the sequence changes again.

**Cost.** None.

**Test.** `TestOutdatedPageReadsEachChangeOnce`.
