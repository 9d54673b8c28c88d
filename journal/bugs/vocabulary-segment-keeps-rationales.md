# A vocabulary's segment kept rationales past the horizon

**Found by** an independent model tester of the operator's tools.

**Symptom.** At about 30 claims a second, whole rationales of dropped claims stayed in the shard files after `set-retention`.

**Cause.** A vocabulary joined the open segment. That segment's number is 6 hours later, so its replies were kept as long.

**Fix.** A vocabulary has a segment of its own.

**Cost.** One more segment in 4,096. Existing segments stay until the horizon has passed them by 6 hours.

**Test.** `TestDictionarySharesNoSegmentWithAReply` in `internal/node/rationale/dispersal`.
