# A short outage hid a truncation behind a counting proxy

**Found by** an independent model tester.

**Symptom.** A server read half of a prompt, and its proxy reported the whole count. The claim aborted, but committed an approval during and after 1.2 s of HTTP 503.

**Cause.** Split probes replaced the failed filler probe for 20 s. They trust the counts, although an earlier filler probe had shown those to be false.

**Fix.** The node remembers false counts [for 25 s](false-counts-never-expire.md). A failed filler probe then fails the call, whose retry starts a new one.
Otherwise a failed filler probe is repeated after the call's reply. If that fails with a transient error too, so is one just below the length that the endpoint has served.
Only then do split probes replace it, and only a failure beside served split probes is reused.

**Cost.** Behind a known proxy, long claims abstain while filler probes fail. An endpoint that always fails on filler delays a reply every 20 s by two more failures, or by one failure and the shorter filler.

**Still open.** An endpoint may serve calls while every filler fails or is [overdue](hung-filler-probe-drops-dissent.md). The node then has only the counts, which are the same from a counting proxy
as from a server that has read everything. Any rule treats both alike: a vote may rest on a truncated prompt, and an abstention drops a valid denial, which had claims paid.
The node votes, because that is wrong only with three faults at once.

**Test.** `TestFailedFillerProbeHidesNoTruncationBehindACountingProxy`, `TestOutageOfAnyDurationHidesNoTruncation`, `TestTruncationIsDetectedIfLongFillerProbesFail`.
Expected to fail: `TestTruncationIsDetectedIfEveryFillerProbeFails`.

## Version 5

The [context is measured once](../context-measured-once.md), and the probes and their tests are gone. A long prompt waits for a filler that succeeds, so a failed one is never evidence (`TestFailedMeasurementDelaysOnlyLongPrompts`).
