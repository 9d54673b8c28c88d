# After a long outage, late ballots fell to 5% of their rate

**Found by** an independent model tester.

**Symptom.** A replica returned to 14,000 waiting commits with replies of 250 KB. Finalizations fell from 430 to 11 a second, the node reached 2,291 MiB, and a new claim was unpaid after 60 s.

**Cause.** A holder credited an author's transfer tokens at each admission, and kept only 256 MiB of them. Late ballots had lost their share, and got 256 KiB a second. Their replies had no bound in bytes, and live ones queued behind them.

**Fix.** The bucket also keeps the tokens of the open commits that lack the author's ballot. A late call starts only with a reservation for its reply, within 256 MiB, and [follows a pace](../late-ballot-pacing.md).
The same case then drained at 500 to 840 a second, peaked at 1,737 MiB, and paid the new claim in 0.5 s.

**Cost.** A faulty author that withholds ballots can later send their share at once. Commits in the review queue count for every author, because the totals do not say whose ballots they lack. Open aborts count for none.

**Tests.** `TestAuthorKeepsTheTransferTokensOfItsOwedBallots` in `rationale`, and `TestLateCallsReserveTheirReplies` in `voter`.
