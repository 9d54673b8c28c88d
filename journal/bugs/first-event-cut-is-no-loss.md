# A stream that was cut in its first event counted as no sample

**Found by** `disputecheck`, on the first version of the fix for [lost samples](../lost-samples.md).

**Symptom.** One of 660 disputed claims was paid. The denial was cut after less than a second, and the repeated call approved.

**Cause.** Only decoded text marked a reply as partial. An unfinished event and streamed reasoning did not.

**Fix.** Any part of a choice, or of an unfinished event, marks it.

**Cost.** An error after an empty first chunk starts control calls too.

**Test.** `TestResponseThatIsCutAnywhereIsAPartialReply`.
