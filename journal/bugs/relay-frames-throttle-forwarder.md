# Relay frames of faulty replicas throttled the links between honest nodes

**Found by** an independent model tester of the guards against faulty replicas.

**Symptom.** Four faulty replicas asked every honest node to forward 40 frames a second to one honest target. Each frame was within its bounds,
and had 16,000 unknown fields. None of 440 claims committed. In another run, a timely denial arrived too late and the claim was paid.

**Cause.** The target charged a frame, with all fields of its packet, to the honest node that had forwarded it, and read that node's stream
more slowly. Blocks and acknowledgements share the stream. Signature checks of frames also ran on the stream's goroutine.

**Fix.** The stream pays only for receiving a frame's bytes, which the forwarder bounds for each origin. Each pair of a sender and a third node has its
own queue, budget and goroutine, which pay for the rest. The same holds for frames that a faulty target provokes from an honest origin.
A packet that repeats a header now causes one copy instead of one for each header, which the tester had suspected.

Checking packets at the forwarder was the alternative. It would have left bursts of signature checks in the stream.

**Cost.** A faulty sender can name each other replica as the origin, so the bound on the processor time that it can use rises from 96 to 288 MiB
of cost a second with 13 replicas. Frames of different origins no longer keep their order at the receiver.

**Tests.** `TestForwardedFramesDoNotDelayTheMessagesOfTheForwarder`, `TestCostlyFramesDelayOnlyTheirOwnOrigin` and `TestRepeatedHeaderCausesOneCopy` in `internal/transport`.
