# A model that omits a marker of long probes abstains on long claims (now a documented limit)

**Found by** an independent model tester of the fixes to the model adapter.

**Symptom.** The server truncated nothing, but its model always omitted the middle marker of fillers above 1,000 words. Each claim of 6 KB got
`prompt_truncated`, after 13 calls a replica.

**Cause.** The [fix for truncated prompts](truncated-prompt-votes.md) takes a repeated loss of markers for false token counts. The responses equal
those of a counting proxy before a server that cuts the middle of a prompt.

**Fix.** Each marker is now two adjacent codes, of which one suffices. A truncation removes both, and a model that skips one item of the list does not.

The length at which all markers return was also taken from the reported count, which may include some 20 truncated words after the last code. A prompt that exceeded
the context by so few could vote. That length is now the filler's own.

**Still open.** A model that overlooks the whole middle of a long text computes the same function of the request as a server that cuts the middle behind a counting proxy.
No probe separates them, and the second must not vote. Each such claim repeats the probes.

**Cost.** Five more codes in each filler probe and its reply.

**Test.** `TestModelThatOmitsAMarkerOfLongFillersKeepsItsVote`, `TestFillerThatLosesOnlyItsInstructionDoesNotOverstateTheContext`.
Expected to fail: `TestModelThatOverlooksTheMiddleOfLongFillersKeepsItsVote`.

## Version 5

The [context is measured once](../context-measured-once.md), and the probes and their tests are gone. Such a model still gets a low measurement, which the node logs. A declared `context_tokens` now replaces it, and no marker is then sent.
