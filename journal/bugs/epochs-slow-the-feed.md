# Membership changes slow the feeds (open)

**Found by** the [recorded check](../promise-check-5.md), whose final read of the feed reached 29,000 of 32,016 records within its 60 s. All of those were correct.

A certificate verifies alone, so it has the certificate of every epoch, about 4 KB each. A page repeats that chain for each record.
After 15 epochs a record takes over 60 KB, and a page has 100 records. One reader on five shared cores got 480 records a second.

The cap on a page bounds the gateway's memory, and not the bytes for each record. The fix is a page format that has the chain once, from which a client rebuilds each certificate.
That changes the API, so a client must ask for it. It is not built.

Expected to fail: the assertion on a page's size in `TestPagesShrinkWithTheEpochsAndOmitNoRecord`.
