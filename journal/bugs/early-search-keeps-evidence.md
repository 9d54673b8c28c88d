# A search that ended early kept the evidence of a larger context

**Found by** an independent model tester of the fixes to the model connector. The [early end of the search](concurrent-fillers-drop-dissent.md) had reopened it.

**Symptom.** Behind a proxy that counts tokens, the context shrank from 131,072 to 4,096 tokens, and a filler lost its markers. The next prompt of 6,068 tokens still voted, and its claim was paid in 2 of 2 runs.

**Cause.** Only a search that ran to its end discarded the earlier evidence.

**Fix.** Every result that shows false counts is compared with that evidence.

**Cost.** An early result is only a lower bound, so it can discard valid evidence and cause further probes.

**Test.** `TestSearchThatEndsEarlyDiscardsTheEvidenceOfALargerContext` in `internal/node/model`.
