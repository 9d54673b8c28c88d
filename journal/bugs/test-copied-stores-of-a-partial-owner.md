# A restore test copied two of the three stores that the owner named

`TestCopiedClusterWritesNothingInTheSameGeneration` hung once on busy cores, because its second archiver refused the bucket.
Its first archiver had written `owner.json` when three of four nodes had answered, and was stopped before its next update, a second later.
The test then copied two of those three stores, so only one matched, and the refusal was right.

The test was wrong to assume that all stores were recorded. It now waits for that. Its assertions are unchanged.
