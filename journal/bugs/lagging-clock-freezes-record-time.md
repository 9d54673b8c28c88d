# A lagging clock and a stopped node froze the record time

**Found by** an independent model tester of faulty replicas.

**Symptom.** After an outage of 65 s, with one of four nodes down and another a day behind, every record had the time from before the outage.

**Cause.** A step of over a minute needed a quorum of clocks. Stopped and faulty replicas together denied it.

**Fix** (rules version 4). The step is prevented only while more than f replicas oppose it, one of which must be honest. A replica does not oppose it if more than f report it as unreachable, or if
its current clock is over a minute behind the record time.

**Cost.** With four nodes down, five clocks that are ahead move the time, where nine were needed. Honest nodes [report such clocks only if a client agrees](wrong-clocks-at-start.md).
Liars whose clocks continue from before the outage keep the old time until the stopped nodes have been silent for 2 s.

**Test.** `TestFaultyAndStoppedReplicasDoNotFreezeTheTime`.
