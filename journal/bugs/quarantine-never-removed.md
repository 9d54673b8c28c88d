# The self-repair of a store worked only once

**Found by** an independent model tester of durability and recovery.

**Symptom.** After a flipped bit in its newest record, a node recovered but kept `store.corrupt/`. The next corruption stopped it, because that name was taken.

**Cause.** Before it deletes the copy, the node checks that its new log extends the copy's. The check read the corrupt record and failed at every start.

**Fix.** An unreadable record counts towards the length of the copy's log, and the comparison uses the last readable one.

**Cost.** None.

**Test.** `TestLogExtendsALogWhoseLastRecordIsUnreadable`.
