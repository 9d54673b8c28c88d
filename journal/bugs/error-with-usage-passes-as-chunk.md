# An error with a usage member passed as a chunk

**Found by** an independent model tester, as a lead. The developer reproduced it with a mock.

**Symptom.** A stream voted although `{"message":"failed","usage":{}}` followed its `finish_reason`.

**Cause.** A `usage` member identified a chunk, whatever else the object held.

**Fix.** It does so only if every other member belongs to a chunk too.

**Cost.** A server whose usage event has unknown members, and neither `choices` nor a chunk's `object`, needs `"stream": false`.

**Test.** `TestFailedStreamIsRetried`.
