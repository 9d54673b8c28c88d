# Epoch certificates exceeded the memory reservation of a page

**Symptom.** Each certificate repeats all epoch certificates, at about 4 KB each. After five epochs, 2,000 payments took 45 MB, which a gateway buffered under a reservation of 14 MB.

**Cause.** The decoded certificates share one chain, so only the encoded response grew.

**Fix.** A gateway buffers a response only up to its reservation, or 64 KiB without one. It encodes a larger one twice, for `Content-Length` and then into the connection.
That also covers a history, which has no pages. A page of 2,000 records without epochs encodes in 15.0 ms, against 14.6 ms before (one run each).

The gateway also lowers the `limit` of the feed, the payments, the queue and the waiting list, so that a page has at most 4 MiB of epochs. An export counts them toward its page size.
A `limit` of up to 100 is never lowered, because the console's pagers [rely on full pages](../version-5-review.md#a-second-reading-of-the-last-changes).
The client library keeps full pages, because the report index reads the whole log and encodes nothing.

**Tests.** `TestResponseWithManyEpochsFitsItsReservation` in `internal/gateway`, and `TestPagesShrinkWithTheEpochsAndOmitNoRecord` in `client`.
