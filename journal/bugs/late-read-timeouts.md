# Some reads got their 503 after more than 8 s

**Found by** a lead of the independent model testers.

**Symptom.** In 15 minutes of faults on 13 nodes, two reads of a history and one of the queue with `progress` got `503` after over 10 s.

**Cause.** Each step of these reads had a read timeout of its own. So had the first step of a feed request with `after=now`.

**Fix.** The steps share one timeout. A long history [gets more time as its records arrive](long-history-read-times-out.md).

**Cost.** A slow read that used to succeed late now gets `503`.

**Test.** `TestStepsOfAHistoryReadShareTheReadTimeout` in `client`. The queue and the feed have no test of their own.
