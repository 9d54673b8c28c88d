# One state machine for consensus, ledger and recovery

## Problem

Recovery is where BFT engines lose safety in practice, and it is the part that a simulation of the
consensus core alone never runs. A node also cannot tell an old disk from a current one.

## Choice

`internal/replica` holds consensus, the ledger, checkpoints, catch-up and state transfer as one
state machine without clock, socket or goroutine. The node and the simulation are two hosts of it.
The host has one duty: sync before sending when the output says so. `simulation.md` lists the
defects that this exposed.

These options were weighed by argument and not built, so they have no numbers:

| Question | Chosen | Rejected, and why |
|---|---|---|
| How the ledger reaches disk | Atomically at snapshots; blocks are the write-ahead log | A row per vote: 13 more writes per claim. Writing the history index at once: a replay would find its own later rows and refuse the claims as duplicates. |
| Catching up from far behind | Certified snapshot, then log records, from which the history index is rebuilt | Replaying all blocks: about 100 µs per claim ever decided, and blocks could never be pruned. |
| Order of a transfer | Snapshot first, records second | Records first: peers prune the snapshot while a long import runs, and the transfer may never converge. |
| Trusting a reported round | A report counts once the local DAG has reached its round | The (f+1)-th highest report: it can be below the one honest report that matters. |
| When to answer clients | After executing a commit that holds a block of this incarnation | Comparing log sizes with a quorum: Byzantine peers and other recovering ones can report low. |
| Changing a key | End the epoch, certify that with the old keys, start a new DAG | A key schedule by round: a node that runs ahead of its commits would not know the keys, and capping its lead can halt the DAG. |
| Starting a transfer | When f+1 peers have pruned the needed round, or one has and nothing commits | On any newer certified snapshot: one Byzantine peer could keep a slightly slow node in transfers. |

## Details that were not obvious

- Proposing an undelivered vote again is safe only through the same gate as new votes. Otherwise a
  restarted node can put an old vote and a regenerated one into one incarnation, which is evidence
  against an honest replica.
- The marker for lost state must be persistent. Fetching one's own lost blocks erases the symptom,
  so a second crash would otherwise forget the loss.
- The expiry timer cannot follow the local clock. During a partition no rationale reaches a quorum,
  so at the heal every watermark would overtake the finished votes. The timer counts at
  most 2 s for each gap between commits or own blocks. With commits alone, faulty replicas that
  paused them for 6 s at a time stretched the expiry to 48 s.
- An idle cluster needs four heartbeats to commit a restarted node's block. That block now carries
  one empty item, which makes the DAG run at full speed; a 13-node start takes 0.2 to 0.3 s.
- A client can hand a node any payload item. The node copies only submissions and admin commands,
  because it would sign a client's vote as its own.
