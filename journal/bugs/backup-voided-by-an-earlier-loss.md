# A backup that an earlier loss had voided stopped its node, or kept void archive entries

Random operator steps from the runbooks, on real processes, found it. After several accepted losses, one node was restored
from a backup of the first void log. It exited with "the replay contradicts commit 74 with 11 records".

A node keeps only the last acceptance. That one's commit index was above the backup's, so the node took its log for
inherited, and began a state transfer. Reading the code for this case showed two more faults.

| Fault | Fix |
|---|---|
| The transferred log contradicted the void checkpoint that the node had signed, which counted as a faulty replay. | A signature of an earlier generation does not bind a log that a transfer has verified. |
| A transfer that overtook the replay could fail on a stored void record, so the node exited instead of halting. | That transfer starts only after the replay has reached every stored record. |
| If the void commits had admitted claims but added no record, the node kept their archive entries in place of the certified ones, and reported a complete archive. | The fetch of the archive continues backwards until the hash chain meets a stored entry. |

The cost is one more read at the end of each fetch. `TestBackupThatAnEarlierLossHasVoidedRejoinsWithTheCertifiedArchive`
fails without the first or the third fix. The second is a race, and has no test.
