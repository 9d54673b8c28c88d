# A model that omits a marker of long probes abstains on long claims (open)

**Found by** an independent model tester of the fixes to the model adapter.

**Symptom.** The server truncated nothing, but its model always omitted the middle marker of fillers above 1,000 words. Each claim of 6 KB got
`prompt_truncated`, after 13 calls a replica.

**Cause.** The [fix for truncated prompts](bug-truncated-prompt-votes.md) takes a repeated loss of markers for false token counts. The responses equal
those of a counting proxy before a server that cuts the middle of a prompt.

**Fix.** None. That fix stays, because its bug paid a claim wrongly and this one sends claims to adjusters. Caching the result, which would save the
calls, is untried.

**Cost.** None.

**Test.** Expected to fail: `TestModelThatOmitsAMarkerOfLongFillersKeepsItsVote`.
