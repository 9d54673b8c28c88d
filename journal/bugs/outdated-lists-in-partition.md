# A gateway that was cut off served outdated payments

**Found by** an independent model tester of the clients.

**Symptom.** For 1.4 s after its links had stalled, a gateway answered `/v1/payments` without a newer denial.

**Cause.** The lists end at the last reported log size, and a report counted for 1.5 s.

**Fix.** A list waits until a quorum has reported at most 0.25 s before the request.

**Cost.** A list is delayed by any notification that is late.

**Test.** `TestListsAreNotServedFromOutdatedReports` in `client`.
