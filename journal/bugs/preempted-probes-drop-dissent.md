# Brief claims preempted the context probes of a long one

**Found by** an independent model tester of [the fix](hung-filler-probe-drops-dissent.md) that caused it.

**Symptom.** On endpoints with 8 slots and a latency of 4 s, a long disputed claim was paid if brief claims followed it.

**Cause.** Each call canceled a probe at once. The six probes of the long claim then ran in sequence in one slot, for 24 s.

**Fix.** While another call is open, a call preempts only a probe that has lasted for 8.5 s, or has been preempted before.

**Cost.** A call can wait that long for the slot of a hung probe.

**Test.** `TestCallPreemptsOnlyOverdueContextProbes`.
