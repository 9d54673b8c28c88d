# accept-loss waited for a halt that had ended

**Symptom.** A developer saw runs of `TestRestoredReplicasVoteOnWaitingCommitsWithTheArchivedClaims` hang while it still [ran accept-loss at once](accept-loss-during-a-transient-halt.md).
One of eight runs on busy cores repeated that, and its goroutine dump showed the test in `AssessDraft`.

**Cause.** The halt of the cold start ended between `CheckDraft` and `AssessDraft`, which then polled for a halted quorum until the command's timeout, and advised a longer one.
`collectEndorsements` had the same loop. The nodes were not stuck: their last log line was `too many peers have halted`, which ends with the peers' next reports.

**Fix.** Both loops fail with `the committee is serving again` once a quorum is responsive and reports no problem in the earlier generation.
No quorum can endorse the draft then. With more than f endorsers the condition is false, so the command still completes the acceptance.

**Limit.** If the halt ends after 1 to f nodes have endorsed, those stay halted, as before, until the operator follows their `/readyz`. The error says so.

**Tests.** `TestAssessmentOfALossFailsOnceTheHaltHasEnded` and `TestAcceptLossFailsIfTheHaltEndsBeforeAQuorumHasEndorsed`.
Both time out without the fix, also on `7fd15ee8`. With it, 3 of 28 runs of the earlier restore test ended with the new error, and none hung.
