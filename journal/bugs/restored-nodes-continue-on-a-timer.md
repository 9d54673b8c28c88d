# Restored nodes continued on a timer, and certified a second outcome

The simulated restores had shown it, and it was a documented limit. An independent model tester reproduced it with
real processes: all nodes were restored from old backups while one gateway was stopped, and a second gateway got a
certified denial of a claim that the first had seen approved.

## Cause

A cold start ended 15 s after a quorum had reported, or at once when all nodes had. Neither says anything about an
absent holder of newer records if the quorum's disks are old.

## Fix

A node now finds out whether its disk was restored, and says so in its history report.

- The store has a marker that holds its own inode number and birth time, which no copy preserves. A new or
  quarantined store has an empty marker. The node renews it at each start, or once it is ready after a restore.
- `init` leaves a `first-start` file, so that a new cluster starts with any quorum. A store without a marker is that
  of an earlier release, and counts as current unless the node has already run this one, or
  [its file times show a copy](copied-store-of-an-earlier-release.md).
- A volume snapshot preserves the marker. The node therefore saves its newest certified checkpoint beside its key,
  once a second, and shows it to itself at the start. That also covers a gateway whose key is newer than the backups.
  A [sequence number](volume-snapshot-counts-as-intact.md) in that file and in the store shows the rollback.

The cold start needs 9 unrestored disks, more than f running peers, or all nodes and all client keys. Otherwise the
nodes halt and name the absent parties. They still [certify an epoch record](uncertified-epoch-blocks-accept-loss.md)
that ends their log.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How the admin ends the wait | `accept-loss` | A separate release: the absent gateway's certificates would fork the same generation. A new generation voids them. |
| The wait of 9 unrestored disks | Kept | Dropping it saves 15 s, and gives up the only protection against a rollback that leaves no trace. |
| The first start | A file from `init` | Waiting for all nodes: one silent replica would keep a new cluster from starting. |

## What remains

A rollback of the whole machine gives a node the state and inputs that a power loss at that time would have given it,
and after a power loss it must continue. No rule at the node can tell the two apart. The same holds for a node
directory as `init` wrote it. One of two gateways that share a key cannot speak for the other.

## Cost and tests

A full stop after which more than 4 nodes are restored or dead needs every node and client key, or the admin. Moving
a whole cluster with `cp` counts as a restore. A busy node makes two more fsyncs a second, beside its key.

`TestRestoredQuorumWaitsForEveryReplicaAndClientKey`, `TestCopiedDisksDoNotContinueAfterTheColdStartWait`,
`TestRestoreOfOldBackupsNeedsAnAcceptedLoss` and `TestOnlyTheMarkedFilesAreCurrent` cover it.
