# Applying a retention proposal dropped queued claims

**Found by** an independent model tester of the operator's tools.

**Symptom.** A claim that entered the queue between `set-retention --proposal` and `apply` lost its narrative and votes, without `--drop-queued`.

**Cause.** Only the signing read the queue.

**Fix.** `apply` reads it too. The proposal file has the member `drop_queued` if the option was given.

**Cost.** A proposal that an earlier release signed with `--drop-queued` must be made again.

**Test.** `TestRetentionProposalKeepsAClaimThatWasQueuedAfterItsSigning` in `internal/cli/admin`.
