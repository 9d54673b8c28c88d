# Review of format 2

## Problem

The restore, the migration, resolutions and the read APIs were each tested by their own design. This
review read them against one question: what can one Byzantine node, one client key, one token or one
operator's mistake do? Each finding has a regression test.

## Findings

| Finding | Cause | Choice |
|---|---|---|
| After a snapshot, any submission for an overturn's ID stopped every node, again on each replay. | A row without attempts counted as corrupt, and no test read an overturn from the store. | The check accepts a resolution. A seeded test mixes all kinds of record with snapshots (600 seeds passed). |
| An amendment after an overturn saw the wrong previous claim. | The history ended at the last decision. | It ends at the newest record. |
| A resolution stopped every node if the decision's policy had been edited out of `cluster.json` under format 1. | A missing policy was a storage error. | The current policy checks it. A refusal would leave the item in the queue for ever. |
| A client key could block its own revocation. | Its duplicates used up the budget that admin commands shared. | Two budgets for each author. |
| A few small resolutions made the ledger ignore their whole batch. | The decoding bound assumed the size of a claim. | The bound is below the smallest resolution. |
| A token with only `submit` could read any commit. | A conflict held the standing decision. | That needs `read`. |
| One admin could obtain another's signature on any loss acceptance. | Only the last signer compared it with the nodes. | Every signer does. |
| A replacement that was repeated after an accepted loss reused the lost epoch's rounds, whose certificates are still valid. | Each epoch began at round 1. | It begins at the generation's first round. |
| A client that could not save its checkpoint kept serving. | The error was only logged. | It does not start, or refuses until a write succeeds. |
| One peer could stall the migration for ever, or have a cut converted that drops audits. | Any change of status restarted the wait, and cuts were not checked. | One cut and n+2 changes count for each peer. A cut's log and archive must agree. |
| Twelve empty nodes began a second log beside one node of format 1. | That node takes no part in the cold start. | It shows its checkpoint. A young log has none, so a node that becomes ready on an empty log also exits. |
| Gateways reported a revoked key during the migration, and a gateway of format 1 stayed ready after it. | The handshake was refused, and the old gateway's was not. | Migrating nodes admit client keys, and nodes refuse the old client. |
| Retention left the shared blocks of 256 rounds. | The ledger did not know which blocks the replica still needed. | The replica passes its first round, after it has deleted its own rows. |
| A valid rule made 254,046 allocations in one check. | Each reference converted a list of facts again. `math.greatest` of a list also cost one unit. | One conversion for each check, and a cost for each element. |
| CSV took the last of two columns of one fact, or another fact whose name differs in underscores. | Columns were compared by pointer, and names without punctuation. | An exact name wins, and other ambiguities are refused. |
| `verify` accepted a resolution and a semantic commit of one ID. | Their sequences can differ. | That is a fork. |

## The restore test's fall-back

`TestRandomRestores` fell back to an older backup when the kept disk could not refill the others, which
hid a defect. Without the fall-back, seed 1390 of the first 2,000 failed. The disk held two certificates for
two slots, because an acknowledgement covers several authors. Rows were keyed by hash, so peers read
the certificate without a block first. Rows are now numbered in the order of writing. The second
failure that was seen earlier, in a replay, did not occur in these seeds.

Of 6,000 seeds, one then failed: the refilled nodes held every certified record and resumed without an
accepted loss. That is correct, and the test now accepts it if no certified record differs.

## With 13 processes

A binary whose `MaxOpenTallies` is 5 was started on the data of 100 decisions. All 13 nodes exited with
"the replay would overwrite record 2" and wrote `conflict.json`. The original binary then returned the same
100 records. One changed node with an empty disk halted, and the other 12 kept deciding.

"Restore backups of format 1" was followed with one disk of 3,000 decisions and 12 empty ones. The
results before and after it verify in one file.

## Remaining weaknesses

- Clients share each node's queue and budget, so one key can delay the others until it is revoked.
- A Byzantine node can still split the migration's signatures by reporting different candidates to
  different peers. The migration then fails and changes nothing. It can also stop the start of a
  cluster whose log is empty, and the error names it.
- The signatures in an unused proposal of `accept-loss` do not expire.

[documented-limits.md](documented-limits.md) and [admin-keys.md](admin-keys.md) have the later work on the last two.
