# Nodes with an outdated view of a bucket let `accept-loss` void archived records

**Found by** the second reader of the changed tests, before the release: a row of `TestSelectStep` had gone from two reporters to three.

**Symptom.** With four nodes, two read 9 records in a bucket and two read 5. `diagnose` recommended `accept-loss`, which needed no flag to keep 5.
With 13 nodes, five could outvote eight. It takes an outdated mount on more than f nodes, or on one beside f liars. `61b2c117` refused. Shown in unit tests only.

**Cause.** [The new rule](../restore-buckets.md) replaced the (f+1)-th largest size with the (f+1)-th smallest. But a smaller reading does not refute a larger one that an honest node has made.

**Fix and cost.** The larger of the two counts. Beside 2f+1 readers, f liars still cannot invent records.

**Tests.** Two rows of `TestArchiveCheckNeedsMoreThanFReaders`, and the original row of `TestSelectStep`.
