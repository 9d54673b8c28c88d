# Reproductions on rules version 6

The cases are scripts outside this repository, which run real processes against mock endpoints. Each ran once, on six cores that several cases shared, unless a row says otherwise.
*Adapted* means that a copy with the stated change passes. The triggers of the unchanged passing cases were checked only for those with a faulty replica.

## The bugs of earlier releases

At `aa35ed44`, 128 of these 150 cases pass. `K11` and `K21 shrink` failed in the last release and now pass. The first four rows are new. The adapted copies ran at `aa35ed44` or `33c3c0f1`.

| Case | Why it does not pass | Test in this repository |
|---|---|---|
| `models-3 stream-error-field` | It expects an approval to replace a cut reply, which now [abstains](lost-samples.md). Adapted: the cut reply approves, and the repeated call's denial commits. | `TestReplyThatReplacesALostSampleMayOnlyDeny` |
| `commands-1` | Its endpoints garble every reply to cause an abort. That is now an outage, so `submit` gets `503`. Adapted: they garble only that claim's replies. | `TestEndpointIsUnavailableWhileAllRepliesAreUnusable`, `TestRetryAbortedEndsAtACommitOrALimit` |
| `commands-14` | After the same outage, the models answer the first attempt late with $8,500. The corrected row becomes attempt 2, as it should, and its $400 is held as `earlier_dissent`. Adapted in the same way. | the same |
| `byzantine-2` | The script crashes if one of its 200 claims aborts, and one did while the cores were saturated. A second run, at `33c3c0f1`, had no abort and passed. Why that claim aborted was not traced. | |
| `models-1 refused_filler` | An endpoint that refuses padded prompts needs `context_tokens`. Adapted with it. | `TestFailedMeasurementDelaysOnlyLongPrompts` |
| `models-7` | It reads a deleted metric, and allows five calls for a claim that always gets `429`, which is retried until its expiry. Adapted without both: eight calls, and all 550 other claims commit. | `TestClaimThatAlwaysFailsDelaysNoOther` |
| `models-11`, `ledger-2`, `history-2` | Their claims no longer wait for admission. Adapted with one model call at a time, so that 1, 6 and 6 claims are admitted after the new policy. | `TestWaitingClaimPinsThePolicyRulesAndHistoryOfItsAdmission` |
| `models-13` | It expects hedged calls, which are deleted. | `TestOverloadEndsAfterASlowdownDespiteFastOutliers` |
| `models-14 second-invalid-edit` | Its invalid key `hedging` is ignored. Adapted with another. | `TestPromptMustRenderUnderThePolicyInForce` |
| `K21 proxy` | **Still true:** a proxy counts the whole prompt, and the mock repeats no marker. `context_tokens` avoids it. | `TestTruncationBehindACountingProxyIsDetected`, for a model that repeats markers |
| `K45` | It expects an idle node to notice an outage in 10 s, and the bound is 30 s. Adapted with 30 s. | `TestIdleNodeNoticesFailingCallsWithin30Seconds` |
| `K6` | **An [open bug](bugs/slowdown-delays-admitted-claims.md):** ordering continues, but 1,012 of 1,693 admitted claims take over 30 s. | `TestAdmittedClaimsAreDecidedInTimeAfterALastingSlowdown`, expected to fail |
| `gateway-13 audit-scope` | It expects a bundle without the resolution, and gets `403`. Adapted to that. | `TestResolutionOfAnotherTokenNeedsTheReadScope` |
| `recovery-5` | Since rules version 4, restored nodes halt instead of continuing on a timer. They decided again 3 s after the absent node's start. | `TestRestoredReplicaSignsNoSecondBlockInAnOpenRound` |
| `gateway-3` | For the same reason, its restored nodes do not become ready. | `TestClientsOnOneDirectoryKeepEachOthersCheckpoints` |
| `K16` | It signs an acceptance without the state digest. Adapted: three nodes endorse it and then stay halted, so nothing is certified that it could void. | `TestWithheldAcceptanceVoidsNoLaterCertificate` |
| `byzantine-3`, both scripts | The patch for the faulty replica no longer applies. Both pass with a rebased one. | `TestLargestAuditFitsItsReservation` |
| `byzantine-5` | The same. With a rebased patch, the node is ready after 3 s and one transfer. | `TestOutdatedOfferIsNoTransferTarget` |
| `K18` | The same. With a rebased patch, eight outages cause no transfer. | `TestOnePeerStartsNoTransferOnAReadyReplica` |

At `cff061ce`, the 85 cases on models, commands, the ledger, recorded histories and providers ran again, with the adapted copies. Only `models-13` and `K21 proxy` did not pass.

## The bugs of `61b2c117`

Of the 106 cases without a faulty replica or a large load, 98 pass at `9896930a`. The other eight meet an intended refusal. Their adapted copies pass at `1bbb1044`.

| Case | Why it does not pass | Adapted copy |
|---|---|---|
| `archive-3` | `set-archive` refuses to leave evicted claims in one unversioned bucket. | With `--allow-single-copy`, the kept bucket has all 600 rationales. |
| `leads-13` | The same. | With that flag, `apply` refuses the bucket that was emptied after the proposal, and all audits work. |
| `archive-10` | Three of four nodes lose their disks before the buckets were ever written, so they halt. | The archiver first stores one claim, and `take-over` follows the restore. The bucket lacks 40 rationales, gets them once the shards are back, and eviction continues. |
| `archive-13` | A copy without `"rehearsal": true` may not void archived records. | With the marker, the copy serves beside the original's load. That took a second restore, because the first gave the nodes different logs, and the script does not copy a store as `diagnose` advises. |
| `endpoints-20`, `-21`, `-22` | `submit` refuses the first file, whose ID needs `id:`. | With the prefix there, the file with the converted ID is refused, and the claim is paid once. A prefix before the converted ID is a [known issue](bugs/spreadsheet-id-paid-twice.md). |
| `membership-7` | It does not write the new addresses of added replicas into `added_addresses`. | With them, the moved cluster serves. |

The nine cases with a faulty replica ran at `aa35ed44`, with three patches rebased. `faulty-2` and `faulty-9` pass unchanged.

| Case | Result |
|---|---|
| `faulty-4`, `-6`, `-7`, `-8` | Their patches no longer apply. They pass with rebased ones. |
| `faulty-3`, `-5` | They pass, but without their trigger, because the archiver reads each batch from a random node. Copies that continue until it has read 8 forged votes and a padded bundle pass at `33c3c0f1`. |
| `faulty-1` | With a rebased patch, it waits for an eviction that its silent author [stops, which is an open bug](bugs/silent-holder-stops-eviction.md). Without that wait, the slot kept its one extent for 120 s, but the archiver never requested the vote again, so the trigger did not occur. In `faulty-4` it received 7 attached texts and stored none. |

All nine `limits` cases pass unchanged at `33c3c0f1`, beside another cluster on the same cores. The nodes peaked at 1,773 MiB in `limits-4` and 1,788 MiB in `limits-7`, of 2,048.
The console's finds have no scripts.

## Losses of all disks

`scripts/check-total-loss.sh` ran at `aa35ed44` until its third loss, and showed that [lost claims slowed an export](bugs/lost-claims-slow-an-export.md).
It then ran at `33c3c0f1`, as the user `nobody`, on an overloaded machine. The load continues during the checks, so the later rounds took up to seven minutes.

All 20 losses passed, and so did the final check of 95,063 records. The export and the archive both have 40,546 intact and 4,771 lost claims.
All 21,118 shown payments were unchanged, and every export and retry passed. Payments resumed 27 to 90 s after each kill, and each loss was known to void 0 to 62 records.
[An earlier run](restore-buckets.md#20-losses-of-all-disks-on-real-processes) was complete.

## Upgrades to rules version 5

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
