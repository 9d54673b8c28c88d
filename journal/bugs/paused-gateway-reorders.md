# A paused gateway reordered amendments

**Found by** a lead of the independent model testers.

**Symptom.** Eight amendments that were sent 400 ms apart to a gateway under `SIGSTOP` committed in random order, and all got `200`, in 3 of 3 runs.

**Cause.** The requests waited in separate sockets, and the server read them all at once when it resumed.

**Fix.** The gateway notices a pause of 0.3 s or more. For as long as the pause lasted, up to 1 s, it holds amendments, retries and [resolutions](pause-guard-misses-submissions.md). If different ones of one history arrive in that time, all get `503` and none is signed. Sorting by the kernel's receive times was rejected, because a request on a new TLS connection is not sent until the gateway resumes.

**Cost.** Callers must send those amendments again in order. A gateway that is starved of processor time but never stops for 0.3 s can still read one connection later than another. With five clusters on four cores, that delay reached 2.6 s, and it is the probable cause of one reordered pair in a run of the conformance checker on such cores. The gateway cannot tell it from a delay in the network. A caller that waits for `202`, or uses `/v1/amendments`, depends on neither. A [shorter pause](short-gateway-pause-reorders.md) is still open.

**Test.** `TestPausedGatewayCommitsNoAmendmentOutOfOrder` in `cmd/quorate`, and `TestPauseRefusesOnlySubmissionsOfUnknownOrder` in `internal/gateway`.
