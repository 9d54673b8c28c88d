# One flipped bit in an index blocked eviction

**Found by** an independent model tester of the operator's tools, with random bit flips.

**Symptom.** A flip in the member name `part` of a pack's index was never repaired in a `file://` bucket, although the nodes and the other bucket were whole. `archive verify` failed with "is a directory".

**Cause.** The extent then had an empty name, whose key was the pack's directory. That error counted as a failed request instead of damage. A `/` or a zero byte in a name did likewise.

**Fix.** A name that no writer generates maps to a key that does not exist, so its part is missing and is repaired. Declaring the index corrupt would discard the keys of its other extents. The fix costs nothing.

**Test.** `TestPartWithADamagedNameIsMissing`.
