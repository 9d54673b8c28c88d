# Short log replies delayed every payment

**Found by** a tester with a faulty replica.

**Symptom.** The archiver's source answered each `ReadLog` after 180 ms with one record. At 11 claims a second, payments were 71 to 78 s late.

**Cause.** The client left a node only after a reply that took 250 ms, or a short reply to a request of 256 records. It also read a page again from its start, unless all of it was cached.

**Fix.** One call to a node now lasts until it has supplied the records that were certified at its start, or a reply's 1 MiB. A source of short replies thus becomes overdue like a slow one, and the rule for short replies is deleted.
A read starts after its cached prefix. The longest delay of the same run is 0.8 s. An honest node that is a commit behind costs one more round trip.

**Test.** `TestLogReadLeavesANodeThatSendsShortReplies` in `client`.
