# Six faults in the first handling of lost samples

**Found by** a tester of payments, a model, on real processes. [The design](../lost-samples.md) has the context.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two nodes returned from a pause of 5 minutes, asked their models again, and a disputed claim was paid. | A snapshot closed every ballot whose tally had ended, even if it was still owed. | Those become late ballots. That reads the open commits once for each snapshot. | `TestSnapshotKeepsTheFirstAnswerOfABallotThatIsStillOwed` |
| A restart forgot a lost sample, and the claim was paid. `disputecheck` showed it too. | The state was only in memory. | A file, written at most four times a second and only after a change. | `TestRestartReplacesNoLostSampleOrUnorderedDenialWithAnApproval`, `TestOverdueCallIsSavedForARestart` |
| On a server with one slot, a denial of 90 s was replaced. | The control call queued behind it, and its wait excused the timeout. | The 16 oldest calls keep running until a later one is answered, for up to 10 minutes. A declared `request_timeout_ms` still cancels them. | `TestSlowDenialThatBlocksASingleSlotIsNotReplaced` |
| A guardrail's error after 0.6 s was repeated until an approval. | Only an error after 1 s was suspect. | The bound is half of the fastest answer, from 0.25 s. | `TestErrorAfterTheSampleOfAFastModelYieldsNoApproval` |
| A server's restart of 1 s made every call in flight abstain, a regression. | It was too brief to open the circuit. | Three failed control calls, or a reset of all open calls, excuse the losses. | `TestBriefRestartOfTheServerCostsNoApproval` |
| A node's pause of 35 s made its answered calls abstain, a regression. | The timeouts ran before the replies were read. | A pause postpones the timeouts, and excuses the connections that it has lost. | `TestPauseOfTheProcessDiscardsNoReply` |

The test of the restart also revealed a crash: an approval on a released ballot with a lost sample named a nil failure.
