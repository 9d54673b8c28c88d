# A limited token could cancel the waiting payout of a retry

**Found by** an independent model tester of payments (case payments-3).

**Symptom.** After an outage, a retry committed $20,000 and waited for ballots. A token limited to $100 answered $50 without `allow_decrease`, and that stayed owed.

**Cause.** The guard skipped the newest commit of any queued history, on the assumption that it needs a person anyway. A retry can close the dissent of its abort, and is then paid.

**Fix.** Under rules version 6 the guard is skipped only if a held commit has queued the history. Removing the exception altogether was tried first: an adjuster then had to confirm the cancellation of a payout that late dissent had already stopped, which `TestQueuedFinalizationNamesTheClaimThatAResolutionTakes` rejects.

**Cost.** Behind an abort whose dissent will in fact last, a lower answer needs `allow_decrease`, or waits for the finalization.

**Tests.** `TestResolutionDoesNotCancelAWaitingRetry`. The related report that a payout limit does not stop a token from lowering a larger total (KB24) was read at rules version 3; version 4 fixed it, as `TestPayoutLimitAlsoBoundsTheTotalThatAResolutionReplaces` shows.
