# accept-loss printed two counts of the kept records

**Found by** an independent model tester of the restore fixes.

**Symptom.** With `--keep-void-records`, the command printed `keeps the first 0 records, followed by 2 that may have been void`, and logged `kept_record_count=2`. Both records were kept.

**Cause.** The first count omitted the records that are not proved to be valid. The log line, which gateways write too, did not say that these may have replaced valid records.

**Fix.** Both give the size of the kept log, and the index from which its records are unproved.

**Cost.** The output with that flag has another text.

**Test.** `TestKeptRecordCountIncludesUnprovedRecords` in `cmd/quorate`.
