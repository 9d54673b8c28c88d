# One history through any restore

## Problem

Recovery assumed that at most f disks are lost. Beyond that, four operator actions each produced two
valid certificates for one claim ID, with no error:

1. Nine nodes on an old backup outvoted four nodes on the newest data.
2. All nodes on one backup decided again what a gateway had already returned.
3. An edited policy in `cluster.json` changed the replay of a young cluster.
4. A binary with another ledger limit overwrote a certified record in its replay.

## Choices

Options without numbers were weighed by argument and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When the 15 s wait begins | When a quorum has reported | At each node's own start: nodes that start one at a time use it up before a quorum exists. |
| When a node skips the wait | More than f peers are running | One running peer: a Byzantine peer could cut the wait short. |
| What a contradicted node does | It halts and keeps running, and the halt is stored. | Exiting: a supervisor would restart it, and it could neither warn its peers nor receive the admin's command. A faulty replay does exit, and stores nothing, so that the previous binary still works. |
| What a lagging node does on seeing a later checkpoint | It stops signing checkpoints at once, and blocks only after 5 s without progress. | Stopping blocks at once: any peer could then pause a node that is one commit behind. |
| How a generation starts | A new DAG, 2^40 rounds higher, from a snapshot at the commit that the admin signs | Continuing the old DAG: the certificates of the lost rounds are still valid, and parents are bit masks, so a late disk would attach them. A mutant that reuses the rounds fails the simulation. |
| A client's consistency proof | The prefix root inside the range that it reads anyway, or else the last record of each of the two logs | A new RPC: one more round trip for each commit, and more code on both sides. |
| Where a client keeps its checkpoint | One file per version, named by generation and size | One replaced file: a gateway and a command on the same directory could move it backwards. |
| Addresses in the genesis digest | No. They were also removed from the replicated state. | Yes: a restore on new machines would be refused. |
| The digest on a connection | A header that the server checks | Inside the TLS certificate: the caller would see only a handshake alert, not the cause. |

Saving the checkpoint before a record is returned costs 3.9 to 5.5 ms for each checkpoint, not for
each claim (three runs on a shared virtual disk). If the write fails, the client refuses all calls until it succeeds.

## What the simulation found

`TestRandomRestores` gives each of 4 or 7 replicas an empty, old or current disk and a start time, with
or without a gateway, and then follows the runbook.

- 14 of the first 400 seeds deadlocked although the newest disk was present. More than f authors
  learned that they had signed the last round, had lost those blocks, and would not sign others. Peers
  now return a requester's own uncertified blocks.
- In 2 of 2,000 seeds, a disk that had met the other side of a fork could not be reused: one did not
  refill the other nodes, and one failed its own replay. No wrong certificate followed. The runbook and
  the test first fell back to that node's backup; [the review](format-2-review.md) found a cause and removed that.
- In 21 of 2,000 seeds, a node below the accepted commit never entered the new generation, because
  its DAG was from the other side of a fork. It now takes the generation's snapshot by state transfer.
- With these changes, all 2,000 seeds passed.
- Four of eleven mutants survived the random runs, and each got a scripted test.

One defect was found by reading the runbook against the code. A halted node refused state transfers,
so an empty node that learned of a fork in the middle of one could never join the chosen side.

## With 13 processes

One run on a shared machine, with 11 decisions in the old backup and 61 in the newest:

| Disks | Result |
|---|---|
| 9 old, and 4 newest that start 10 s later | All ready 2.9 s later, with all 61 records |
| 12 empty, and 1 newest that starts 10 s later | All ready 4.3 s later, with all 61 records |
| 9 old, and 4 newest that start after the wait | The 9 halt, and the gateway answers 503. |
| 13 old, and the gateway | All halt after 5.9 s. `accept-loss` takes 0.5 s. |

## Exact behavior in version 5

A node counts as restored if it cannot write `witness.json` at a start, or if it stopped while the save of a new checkpoint was failing repeatedly.
A repair of its directory and a restart do not undo that.

| Restore | How the node detects it |
|---|---|
| An empty or quarantined store | The store has no valid marker, and `first-start` is gone. |
| A copy of the files | The marker holds the inode number and birth time of another file. If the copy is a hard link, the original's next start or save invalidates it. |
| A copy of a store of an earlier release, which has no marker | No file was written for longer than 1 s plus 1 s per MB and created after every file whose modification time precedes its birth. This needs a file system with birth times, and misses a slower copy that does not preserve modification times. |
| A snapshot of the data volume | `witness.json` beside the key is missing, cannot be written at the start, or has a higher or lower `sequence` than the store has recorded. That file is saved up to 1 s after a new checkpoint, so a snapshot from after its last save goes undetected. |
| A snapshot of the whole machine, a volume snapshot with the `witness.json` of the same time, or an empty store in a node directory as `init` wrote it | Only by the archived checkpoint, if it can read a bucket. Its state equals that after a power loss or of a new cluster. |
| Any other restore under a release before rules version 4 | It cannot. Up to 4 undetected restores are safe. |

After an undetected restore, the cluster continues from the newest data if one holder starts within `cold_start_wait` of the ninth node.
Otherwise the nodes halt as soon as anyone shows them a newer checkpoint. Until then, a gateway that has not seen the lost records
can be given new certificates for their claims. The same holds if no node knows of the lost records, and their only holder is a stopped
gateway that shares its key with a running one, or whose key is newer than the backups.

These cases need an operator, because no node can tell the truth from a lie:

| Case | Effect |
|---|---|
| More than f undetected restores have forked the log. | A node can follow the other side if it has no record of its own side, or if a faulty peer misleads it. Repair the fork with copies from before the sides met. |
| An archive entry is lost on every node. | Its audits are gone, and no node reports verified redundancy. New disks copy only those older entries that more than f nodes hold. |
| The nodes of format 1 stopped at different records, and one is faulty. | The migration stops without changing data. |

A migration or a new log generation starts a new DAG above every round that the same
keys may have signed, so older blocks cannot conflict with new ones. Each later epoch starts its DAG at that same round, or at round 1 if neither has occurred.

Peers may still store the rounds that an accepted loss has voided. A replica therefore takes blocks and snapshots only after a quorum has reported,
and only of the current generation or of the one that ends at the accepted commit. The acceptance identifies that one by `skipped_generation_count`.
The replica copies another generation only if no peer has reported a later one when its cold-start wait ends, so that a further loss can be accepted.
An acceptance from before rules version 4 lacks that count. The starting peers that have exactly its records then name the generation, as that of their last signature.
