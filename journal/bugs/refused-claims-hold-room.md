# Claims that the endpoint refused held their room

**Found by** an independent model tester of the connectors.

**Symptom.** Beside a batch that a model of 7 s refused with HTTP 400, 44 of 200 other claims got `429`. No release had this.

**Cause.** Since a [fix for short outages](short-outage-drops-dissent.md), a refused ballot twice awaited a reply to a later request, to rule out an outage.

**Fix.** If the error was prompt and no probe has failed, it suffices that a later request has lasted for 1.5 s.

**Cost.** None measured.

**Test.** `TestRefusedClaimsDoNotAwaitTheRepliesOfASlowModel`.
