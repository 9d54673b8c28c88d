# Callers that disconnected freed the send window

**Found by** a lead of the independent model testers.

**Symptom.** In a client test with slow ordering, callers with a timeout of 0.1 s had 30 large claims signed and sent, where the window holds 5.

**Cause.** The end of a context released the bytes although a node still queued them, and counted as a fast delivery, which enlarged the window.

**Fix.** Those bytes stay in the window until f+1 nodes have executed their batch, or for 10 s, and do not enlarge it.

**Cost.** If such batches were lost, new claims can get `429` for up to 10 s.

**Test.** `TestCallersThatLeaveDoNotFreeTheSendWindow` in `client`.
