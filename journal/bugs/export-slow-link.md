# `export --claims` never finished on a slow link

An independent model tester of the clients found it.

- **Symptom:** With 140 claims of 60 KB and 5 Mbit/s between the gateway and the nodes, every export failed with 503 after 8 s.
- **Cause:** A page had a fixed size and one timeout, and what had arrived was discarded. Reads of the log had the same fault. Neither `export` nor `payments` retried, and `payments` ended only when the log did not grow during a request.
- **Fix:** A page of claims ends at half of its timeout or at 1 MiB of narratives, and returns the prefix that is complete. Its concurrency, and the record count of log reads, follow the measured duration. Both commands retry, and `payments` stops once it has passed the log's size at its start. The same export now takes 16 s.
- **Cost:** Smaller pages on a slow link, and one more request for each run of `payments`. The first reads of a long log can still time out before the pages have shrunk.
- **Test:** `TestExportFinishesOnSlowLink`, `TestExportRetriesAPage` and `TestPaymentsRetriesAPageAndEndsWhileTheLogGrows`.
