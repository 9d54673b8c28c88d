# A later amendment prevented the retry of an abort

**Found by** an independent model tester of the clients.

**Symptom.** With `--retry-aborted`, `A~1` aborted for lack of answers and was not retried. `A~2` was then held, although `--concurrency 1` paid it.

**Cause.** `submit` admitted the next amendment before the previous one was decided, so the retry got `409 superseded`.

**Fix.** With that flag, each row of a history waits for the last attempt of the row before it.

**Cost.** With that flag, the amendments of one history are decided one at a time.

**Test.** `TestAbortedAmendmentIsRetriedBeforeTheNextOne` in `internal/cli/batch`.
