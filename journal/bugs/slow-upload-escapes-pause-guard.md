# A slow upload that began in a gateway pause committed after a later amendment

**Found by** an independent model tester of the fix for [slow uploads](slow-upload-loses-its-position.md).

**Symptom.** Two amendments reached a paused gateway 500 ms apart, and the body of the first ended 1.5 s after the pause. In 10 of 32 histories both got `200`, and the amount of the first was owed.

**Cause.** The pause guard does not wait for a slow upload, and left it to the comparison of ticket positions. Within a backlog, those positions are arbitrary.

**Fix.** Before the guard decides on a request, that request overtakes every suspended upload of its history, whatever the positions. An upload thus either takes part in the decision or gets `503`. An original overtakes nothing. The script then reordered 0 of 32 histories.

**Cost.** The slow upload gets `503` even if it was sent second.

**Test.** `TestUploadThatOutlastsABacklogIsOvertakenAtAnyPosition` in `internal/gateway`.
