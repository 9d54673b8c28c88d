# Live claims were refused once ordering took over 1.1 s

**Found by** the target load on 13 machines.

**Symptom.** The return of a provider refused 1.7% of the live claims, and 1,500 claims a second 4.5%, although the sampled admission queue never held 60.

**Cause,** by calculation. The client's [send window](../admission.md#the-send-window) held the bytes of 2 s, times the square of 0.8 s over the latency. It must hold those of one latency, so at any high rate it fell to 256 KiB from 1.09 s on. Ordering across sites takes 0.65 s without a fault.

**Fix.** The window is at least the bytes that were ordered in the last 2 s, while the latency is under 2 s. A slow link orders less than 256 KiB in that time, and is unaffected. Bulk claims still get half, and so yield from 1 s on.

**Test.** `TestSendWindowKeepsAHighRateWhileOrderingIsSlow` in `submission`.
