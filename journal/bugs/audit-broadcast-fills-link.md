# Requests for slow rationales filled a gateway's link

**Found by** an independent model tester of the fixes to recovery.

**Symptom.** With five auditors on a link of 4 Mbit/s, 12 of 44 audits failed, and the slowest claim took 9.4 s instead of 3.1 s.

**Cause.** The [fix for withheld rationales](withheld-rationale.md) asked all nodes after 3.5 s, also if the link was the cause, and each sent a
copy. No release had it.

**Fix.** The client does not ask all nodes if f+1 of them have supplied a rationale slowly within the last 10 s.

**Cost.** On a congested link, silent nodes can again make the audit of a withheld rationale get `503`.

**Test.** `TestSlowRationalesAreNotRequestedFromAllNodes`.
