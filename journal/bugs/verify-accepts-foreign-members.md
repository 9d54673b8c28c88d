# `verify` accepted certified records that did not belong to their document

**Found by** an independent model tester of the commands.

**Symptom.** A denied claim verified with an earlier approval pasted in as its `resolution`. Any record passed as `evidence`, and `queue_cause` was
not called uncertified.

**Cause.** Each certificate was checked, but only part of its relation to the document.

**Fix.** A resolution must follow the decision, the elements of a list must have its kind, and a history must be one history. Two edits still verify,
because their result is a genuine document: a result without its later records, and a bundle or evidence that names format version 1.

**Cost.** None is known.

**Test.** `TestResolutionMustFollowItsDecision` and `TestListElementsMustBelongToTheirList` in `verify`.
