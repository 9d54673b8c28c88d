# Reproductions and upgrades on rules version 5

## The reproductions of earlier bugs

The 150 cases are scripts outside this repository, which run real processes against mock endpoints. A model that had not written the code ran them twice on four shared cores.
The first run passed 119. Of its failures, 14 came from one cause in the product: idle nodes requested the list of models, which crashed the mocks. [Brief calls](bugs/idle-node-misses-outage.md) replaced that request.

At `3ebf480b`, 130 pass, including all 12 of the last release's bugs. `new-1` reads the payments while ballots are still late. A copy that waits another 100 s also found none of its 150 disputed claims paid, and no claim waiting.

These 20 do not pass. *Adapted* means that a copy with the stated change passes, with its trigger.

| Case | Why | Test in this repository |
|---|---|---|
| `models-1 refused_filler` | An endpoint that refuses padded prompts needs `context_tokens`. Adapted with it. | `TestFailedMeasurementDelaysOnlyLongPrompts` |
| `models-7` | It reads a deleted metric, and allows five calls for a claim that always gets `429`, which is now retried until its expiry. Adapted without both: six calls, and all 550 other claims commit. | `TestClaimThatAlwaysFailsDelaysNoOther` |
| `models-11`, `ledger-2`, `history-2` | Their claims no longer wait for admission. Adapted with `max_concurrency` or more claims. | `TestWaitingClaimPinsThePolicyRulesAndHistoryOfItsAdmission` |
| `models-13` | It expects hedged calls, which are deleted. | `TestOverloadEndsAfterASlowdownDespiteFastOutliers` |
| `models-14 second-invalid-edit` | Its invalid key `hedging` is now ignored. Adapted with another. | `TestPromptMustRenderUnderThePolicyInForce` |
| `K21 shrink` | The context is measured once, and a server that shrinks it later is a faulty replica. | `TestContextIsMeasuredOnceForEachServer` |
| `K21 proxy` | Still true, as in the last release: a proxy counts the whole prompt, and the mock repeats no marker. `context_tokens` avoids it. | `TestTruncatedPromptNeverVotes`, for a model that repeats markers |
| `K45` | It expects an idle node to notice an outage in 10 s, and the bound is 30 s. Adapted with 30 s. | `TestIdleNodeNoticesFailingCallsWithin30Seconds` |
| `K6` | An [open bug](bugs/slowdown-delays-admitted-claims.md): ordering continues, but 1,327 of 3,818 admitted claims take over 30 s. | `TestAdmittedClaimsAreDecidedInTimeAfterALastingSlowdown`, expected to fail |
| `K11` | Admission follows a quorum's capacity alone, so [a liar's report](bugs/false-report-of-room.md) beside a small endpoint aborts 276 of 300 claims. Rules versions 4 and 6 have a guard against that, with which the case passes. | `TestLiarsKeepTheLimitsWithinThoseOfHonestReplicas` |
| `gateway-13 audit-scope` | It expects a bundle without the resolution, and gets `403`. Adapted to that. | `TestResolutionOfAnotherTokenNeedsTheReadScope` |
| `recovery-5` | Since rules version 4, restored nodes halt instead of continuing on a timer. | `TestRestoredReplicaSignsNoSecondBlockInAnOpenRound` |
| `gateway-3` | For the same reason, its restored nodes do not become ready. | `TestClientsOnOneDirectoryKeepEachOthersCheckpoints` |
| `K16` | It builds a request for endorsements by hand, and gets none. The last release did not fit it either. | `TestWithheldAcceptanceVoidsNoLaterCertificate` |
| `byzantine-3`, both scripts | The patch for the faulty replica no longer applies. | `TestLargestAuditFitsItsReservation` |
| `byzantine-5` | The same. | `TestOutdatedOfferIsNoTransferTarget` |
| `K18` | The same. | `TestOnePeerStartsNoTransferOnAReadyReplica` |

The triggers of the passing cases were not checked one by one.

## Upgrades

`scripts/check-release-upgrade.sh` ran each path once to `97d016e3`, with the releases' own binaries and a mock endpoint. Each run activates rules version 5 under load and adds an archive.
It then verifies that archive and a complete export, and compares every record, 20 audit bundles with their rationales, and the payments with those from before. All passed.

| From | Path | Nodes | Claims |
|---|---|---|---|
| `11656d35` | rolling under load | 13 | 580 |
| `11656d35`, with simulated models | all nodes stopped | 4 | 370 |
| `3f16028`, `4aa2214`, `bec2ce3` | all nodes stopped | 4 | 370 each |
| `3f16028`, `4aa2214` | rolling to `11656d35`, rules version 4, and rolling again | 4 | 500 and 530 |
| `bec2ce3` | stopped to `11656d35`, rules version 4, and rolling | 4 | 430 |

The stored fixtures of all four releases pass `go test ./internal/migration/compatibility -run Test`. The binary of `11656d35` also verifies the 46 results, resolutions and audit bundles of its fixture.
