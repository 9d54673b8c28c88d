# An amendment overtook a resolution under a policy with facts

**Found by** an independent model tester of the clients.

**Symptom.** A resolution that was sent 5 to 40 ms before an amendment got `409 stale_sequence` in 30 of 30 histories.

**Cause.** The ledger asks such a resolution for its claim. The client fetched it and queued a new submission, behind the amendment. It could also sign both in one run, with the same head.

**Fix.** The resolution keeps its position while the client fetches the claim, and a run ends at a resolution.

**Cost.** Concurrent resolutions of one history are ordered one at a time, and later requests of that history wait for the fetch.

**Test.** `TestAmendmentDoesNotOvertakeAResolutionThatNeedsItsClaim` in `client`.
