# A node whose backup held a void epoch exited without naming the repair

An independent model tester of the operator's tools restored a backup with a replacement that an accepted loss had voided.
The node exited with "certificate of epoch 2: checkpoint has valid signatures of 2 distinct replicas".

The start extended the store's void chain with `epochs-N.jsonl`, and took the failure for a damaged file. The file is now
an error only if it is invalid by itself. The node starts, learns of the acceptance, halts and names the repair. A halted
node does not overwrite the file with its void epochs.

The fix costs nothing. `TestStoreWithAVoidEpochOpensBesideNewerEpochCertificates` covers it.
