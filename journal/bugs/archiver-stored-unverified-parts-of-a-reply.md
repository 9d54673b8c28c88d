# The archiver stored unverified parts of one node's reply

**Found by** the tester with a faulty replica (faulty-1, faulty-3, faulty-4, faulty-5).

**Symptom.** One replica could make audits, notes or a whole index unreadable for good: with an attached rationale, an oversized one, a padded resolution, or a late vote that it had never proposed. `archive verify` passed in three of those cases.

**Cause.** The archiver kept the decoded reply once its certified parts had verified, and compared late votes only by their authors.

**Fix.** [It keeps only what a digest covers](../archive-slots.md). Nodes state a digest of the late votes. Readers apply the same bounds, and an oversized slot fails only itself.

**Cost.** A field in `EvidenceState`, for which a node reads the blocks of the late votes.

**Test.** `TestBundleMustHoldTheAgreedLateVotes` and `TestBundleKeepsNoRationaleThatANodeHasAttached` in `client`; `TestTheBundleOfAResolutionKeepsOnlyItsCertifiedParts` in `verify`;
`TestExtentYieldsNothingThatExceedsTheBoundsOfAReply` in `internal/archive`; `TestAForgedLateVoteIsReportedAndReplaced` and `TestAnOversizedSlotFailsOnlyItselfAndIsRewritten` in its `archiver`.
