# Changing admin keys, and the lifetime of a loss acceptance

## Problem

The admin keys were those of `cluster.json` for ever. A cluster from format 1 kept its single key, and a stolen
key could not be retired. Nodes also obeyed a signed loss acceptance at any time, so the signatures from an
incident that had ended otherwise could later void the log of a serving cluster.

The two depend on each other: a loss acceptance is verified exactly when the log that names the admins may be gone.

## Admin keys

| Option | Verdict |
|---|---|
| Ledger state only, like client keys | A restored node forgets the change, and a gateway never learns it. The retired key could then accept a loss. |
| A chain of key files, each signed by the previous admins | It needs its own storage and exchange in nodes and clients. |
| An epoch record | Chosen. Epoch certificates are already kept outside the data directory and shown to restored nodes. |

The record repeats the key of replica 0, so verifiers that follow the first release's description need no change.
The client requires the new admins' threshold too, which prevents a lockout by a wrong file. It also requires
that the executing admin stays, because the nodes refuse a retired key before it could read its certified result.

## Loss acceptances

| Option | Verdict |
|---|---|
| An expiry that the command checks | Whoever holds the file and a key can skip the check. |
| An expiry that nodes check | A node or gateway that returns after it could never enter the generation. |
| Nodes obey only while halted | A node on the other side of a fork must obey too, and a gateway cannot tell. |
| Endorsements by f+1 nodes, given only while halted at that commit and before an expiry | Chosen. The conditions are checked once, and the result verifies for ever. |

An acceptance carries the epoch certificates that prove its signers. It may void those very epochs, and would
otherwise not verify after a restart. The first test of that case ran into its timeout: the command waited for nodes that no
longer knew its key. It now reports that the earlier keys apply again.

Two weaknesses remain. An admin who has all signatures during the halt can collect the endorsements and withhold the
result. A loss that includes a change of the admins restores the earlier keys, until their holders repeat the change.
