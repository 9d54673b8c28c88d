# Five seconds of HTTP 503 turned four denials into abstentions

**Found by** an independent model tester of rules version 4.

**Symptom.** The endpoints of the four models that deny a claim failed for 5 s. The claim was paid after 4.7 s, although it was contested if those four nodes were killed for 10 s.

**Cause.** A node held its ballots through an outage only if fewer than a quorum of models remained. Otherwise it abstained after about 4 s, which ended the ledger's wait.

**Fix.** Ballots wait during the first 15 s of every outage. The timers still stop only without a quorum of models, so the expiry bounds that wait.
An endpoint that stays down for longer counts as a crash, as an absent node does.

**Cost.** Claims that need those ballots wait until 15 s after the start of the outage.

**Test.** `TestBallotsOutlastAShortOutage`.
