# Errors on other claims kept a failing ballot from abstaining

**Found by** an independent model tester of the core.

**Symptom.** A proxy ended every slow denial of two nodes with `504`, and one in twelve other calls got an immediate `503`. Both nodes stayed silent and ready, and the release timeout paid 3 of 3 disputed claims.

**Cause.** A failure counted toward an abstention only while the endpoint had under 5% of spurious failures, however often it had repeated.

**Fix.** It now also counts once the ballot has a confirmed lost sample, and so cannot approve, or once the endpoint's share of failures explains the streak with a chance under one in a million.
The tester's script then paid 0 of 3 on seven real nodes, and all 580 other claims.

**Cost.** A ballot with a lost sample abstains after eight failures on such an endpoint too, where a later call might have denied.

**Test.** `TestClaimThatKeepsFailingOnAnUnreliableEndpointAbstainsBeforeTheReleaseTimeout`, and `TestUnreliableEndpointCausesNoAbstention` for the other direction.
