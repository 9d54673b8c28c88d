# A lagging node briefly reported a fork

**Found by** an independent model tester of the core, in the logs of one run on saturated processors.

**Symptom.** After a plain restart, two nodes with intact disks said for under a second that the certified log contradicts theirs, and advised moving their data away.

**Cause.** They had heard no peer for long enough to count as stalled. The first statuses then arrived before the reports that confirm a log, and the earlier stall was blamed on that.

**Fix.** The wait for the confirmations has its own stall timer. The original run was not repeated, because nothing makes it deterministic.
An independent model tester of the network then saw the same advice for 1 to 6 s on a round trip of 3.2 s, so that timer is 20 s instead of 5 s.

**Cost.** A node on the shorter side of a fork reports missing records for 20 s before it reports the fork.

**Test.** `TestHoldersHaveTimeToConfirmAStalledLog`.
