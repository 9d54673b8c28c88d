# A short outage hid a truncation behind a counting proxy (partly open)

**Found by** an independent model tester.

**Symptom.** A server read half of a prompt, and its proxy reported the whole count. The claim aborted, but committed an approval during and after 1.2 s of HTTP 503.

**Cause.** Split probes replaced the failed filler probe for 20 s. They trust the counts, although an earlier filler probe had shown those to be false.

**Fix.** The node remembers false counts. A failed filler probe then fails the call, whose retry starts a new one.

**Cost.** Behind such a proxy, long claims abstain for as long as filler probes fail.

**Still open.** A node that has not yet seen false counts still uses split probes. Without them, a model whose endpoint always fails on filler would lose its denials of every long claim.

**Test.** `TestFailedFillerProbeHidesNoTruncationBehindACountingProxy`, whose second case is expected to fail.
