# Nodes and clients swallowed write errors

A model's review of the design found these.

| Fault | Fix | Test |
|---|---|---|
| A failed write of `epochs-N.jsonl` was logged and never repeated, so a node that later lost its data did not know its peers' keys. | Nodes and clients retry until it succeeds. A node also writes the file at its start if it is out of date. | `TestFailedWriteOfEpochCertificatesIsRetried` |
| The rename of that file was not followed by an fsync of its directory. | It is. | None: it needs a power loss. |
| A storage error that coincided with SIGTERM gave exit status 0. | Only the cancellation itself is ignored. | `TestStorageErrorDuringAStopIsReported` |

The cost is one more fsync for each key change.
