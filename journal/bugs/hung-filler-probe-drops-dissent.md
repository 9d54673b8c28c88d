# Filler probes that hang delay a denial beyond the expiry

**Found by** an independent model tester of the fixes to the model connector.

**Symptom.** The endpoints of four denying models answered every request but the filler probes. Of 24 long disputed claims, 2 were paid, and none without the fault. Each figure is one run.

**Cause.** A call waits for the filler probe for up to 20 s, which is the whole expiry, before split probes replace it.
Since a failed probe is retried after 20 s, that wait recurs about every 40 s instead of every 5 minutes.

Probes delayed answers in three more ways. A call waited for the slot of a hung context probe, or of a lost outage probe.
Behind a proxy that counts tokens, the search for the context made up to eleven requests in sequence.

**Fix.**

| Wait | Bound |
|---|---|
| A reply, for a filler probe | 7 s from the start of the call, or twice its latency and 1 s. Split probes start before then, and take the filler's slot if they need it. |
| A call, for the slot of a context probe | 8.5 s from the probe's start. The call then [preempts the probe](preempted-probes-drop-dissent.md), which starts again later. |
| A call, for the slot of an outage probe | 1.25 median latencies from the probe's start. It then is the one request beyond the limit. |
| A reply, for the search behind a counting proxy | Three rounds of concurrent requests. |

A server that has truncated a prompt reads about as much of a filler, so a filler that would reveal it takes about the call's latency at most. Once one has lost markers, split probes do not replace it.

On 13 real nodes with hung fillers, 22 of 24 long disputed claims were paid on a busy machine before, and none after.

**Cost.** A filler that hangs, or is slower than the first bound, now [hides a counting proxy](outage-hides-truncation.md), which took 20 s before. A provider may bill a preempted probe.

**Limit.** A long prompt must not vote without evidence, and each probe needs a slot for its latency. With one slot, five split probes therefore follow the wait in sequence.
If the server reports no usage or false counts, only a filler gives evidence, so the node abstains while every filler hangs.

**Test.** `TestAnswerIsTimelyIfEveryFillerProbeHangs`, `TestCallPreemptsOnlyOverdueContextProbes`, `TestLostOutageProbeReleasesTheOnlySlot`, `TestSearchBehindACountingProxyTakesThreeRounds`.
`TestSlowFillerProbeRevealsACountingProxy` and `TestOverdueFillerProbeVoidsEvidenceFromFalseCounts` bound the cost.
