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
