# The conformance checker missed reordered and refused submissions

**Found by** the independent model testers, whose own checker failed on a build that this one passed.

**Symptom.** The checker passed a release that reordered amendments after an outage, committed lines after a failed one, and answered admitted claims with `429`.

**Cause.** Its load sent no overlapping amendments to one gateway and no batch with a duplicate behind a conflict. It ordered only submissions that did not overlap, and skipped the claims that were sent only after a conflict.

**Fix.** The load has both patterns. Check 3a orders the submissions of one gateway by the end of their upload, and check 5d covers every refusal and the repeats of admitted claims. On 4 nodes of that release, in 70 s with one outage of 15 s and two bursts, it now reports 8 violations of 3a and 12 of 5d.

**Cost.** A recording without upload times gets no check of overlapping submissions. A delay of over 0.4 s between the recorder and a gateway can be reported as a violation.

**Test.** Four further cases of `TestResponseViolationsAreDetected` in `conformance`.
