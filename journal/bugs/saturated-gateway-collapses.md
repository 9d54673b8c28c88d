# A gateway with saturated processors delayed every answer

**Found by** a model's benchmark of `61b2c117`: through a gateway, half of the admitted claims took over 30 s, while the Go client held.

**Symptom.** Four nodes, the gateway and an open-loop load generator had one core each. At 1,900 claims a second over HTTP/2, the gateway decided 157 a second instead of about 370.
Of 26,524 decisions, 17,472 took over 30 s. A `429` took 35 s, 5,154 requests got `503`, and the gateway grew to 2.7 GB.

**Cause.**

1. A refusal cost about half as much as a decision: three reads of the token, and a quorum's confirmation that the claim is [not admitted](repeat-gets-overloaded.md). Nothing bounded the requests that awaited those steps.
2. The default write scheduler of HTTP/2 visits every open stream for each frame. That took 23% of the processor, and more as the backlog grew.

**Fix.** `loadShedder` refuses a submission or a read of a claim before it reads the token. That begins once one token has a backlog of 2,400 such requests, and goroutines have waited for a processor for 1 s.
From then on, a token with a backlog of 128 gets a request accepted only while no goroutine waits, until under half of the requests have met a wait for 5 s.
In a first version every refusal prolonged that state, so one stall could have kept a busy gateway refusing for good. HTTP/2 uses the scheduler that tracks only streams with frames to send.

| Signal | Verdict |
|---|---|
| A fixed count of requests | No count suits both a burst on a large gateway and a starved one. Not built. |
| The age of the oldest request | A slow upload, a stalled disk or a missing quorum would cause `429` for all. Not built. |
| The time that `runtime.Gosched` takes | Chosen. It measures only the processors, and costs nothing below the backlog of 128. |

**Cost.** Such a `429` says only that this request had no effect, so the repeat of an admitted claim can get it. So can a read.

**Limit.** A refusal still takes 0.1 to 0.2 ms in `net/http` and the kernel. With a load generator, 13 nodes and the gateway on the same six cores, 2,500 claims and 2,500 reads a second are 15 times the capacity, and exceed that.
Over HTTP/1.1 the generator then runs out of descriptors, and its own retries take up to 108 s. With one core for the gateway and two for the generator, the same run keeps promise 5. [Figures](../claim-deadline.md).

**Tests.** `TestSaturatedGatewayTakesABurstAndThenOnlyWhatItHasTimeFor`, `TestOccasionalLongDelaysDoNotProlongAnOverload` and `TestSaturatedGatewayRefusesAFloodBeforeItReadsTheToken`.
In `BenchmarkResponseBesideWaitingStreams`, a response beside 4,000 streams takes 0.16 ms instead of 0.51 ms.
