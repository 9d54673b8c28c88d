# One lost claim blocked exports and retries

**Found by** the API and recording testers (api-4, api-4b, api-4c, recording-4).

**Symptom.** After the loss of all disks, `export --claims`, `retry` and a repeated resolution got `503` for ever at a claim of the last 10 s.

**Cause.** A node reported a recorded loss like a bucket's outage.

**Fix.** [A loss that every bucket records](../archive-slots.md) is `client.ErrLost`: `410` with the code `lost`, a marked export line, a skipped retry and `note_absence: lost`. So is a lost late vote that the audit needs.

**Cost.** New values in the API. A verifier of `61b2c117` rejects an export line with `lost`.

**Test.** `TestReadsUniteTheBucketsAndReportALossOfAllAsFinal` in `internal/node/eviction`.
