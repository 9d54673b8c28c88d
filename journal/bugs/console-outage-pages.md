# During an outage, the console blocked readable claims and called hidden data absent

An independent model tester of the console found it in Chromium.

- **Symptom:** Without a quorum in one committee, no claim of the other opened. Without any quorum, the overview said "No decisions yet."
- **Cause:** The page waited for the evidence of all committees. The empty lists ignored the report's error.
- **Fix:** The evidence panel loads by itself, and the empty lists say that they are hidden.
- **Cost:** None.
- **Test:** `TestPagesOfTwoCommitteesDuringOutages`.

## One committee's outage hid the whole queue

- **Cause:** Reading the queue, its leases and its cursor each needed every committee. The health line summed all committees, above the replicas of the first.
- **Options:** A partial page by default would let a released program take it for the whole queue. A `committee` filter would make the browser merge pages and cursors, which the client already does.
- **Fix:** `partial=true` omits the committees without a responsive quorum, and names them. The cursor keeps their positions. The health line has a sentence for each degraded committee.
- **Cost:** A request in the moment before the gateway notices the outage still fails, and the console repeats it. The overview's figures still need every committee, and say so.
- **Test:** `TestQueueOmitsUnavailableCommitteeInBrowser` and `TestDegradedCommitteeIsNamedInBrowser`.
