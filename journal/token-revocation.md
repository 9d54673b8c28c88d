# Revoking a token on every gateway

## Problem

`token revoke` deleted one file. A copy of the token on a second gateway kept working, `cp -a tokens/` could not
carry a deletion, and restoring a gateway's directory brought the token back.

## Options

None of the rejected options was built.

| option | why not |
|---|---|
| Tombstones only | They survive a copy, but somebody must make the copy, and a restore still revives the token. |
| The ledger checks the token of each submission | Reads never reach the ledger. |
| Gateways find revocations by reading the whole log | A start would cost the log's length. |
| A revocation inside a submission batch | The batch's signed bytes would depend on the rules version, and overload would delay a revocation. |
| Poll in the background, and use whatever was read last | A gateway that was paused or cut off accepts the token for a moment after it returns. |

## Choice

A revocation is an item of its own. Its records are numbered, so one certified record proves how many precede it, and the
ledger's state indexes them. A read ends when a quorum reports nothing beyond the verified records. One client key can add 20,000,
which bounds the snapshot and keeps a stolen key from using up the others' allowance.

A gateway reads twice a second. It passes a request to the nodes only if a read that *began* in the last 3 s has finished, and
`token revoke` waits those 3 s after the certification. When it reports success, no gateway accepts a new request with the token.
Every committee records every revocation, so reading any one suffices, and one stopped committee does not lock out the others' callers.
The two routes that are answered from memory need only the first read, so that the console can still report an outage.

The tombstone stays in the directory. Whatever tombstone a committee's log lacks is submitted again, which covers an unreachable
cluster, rules version 2 and an accepted loss with one loop. The command exits with 0 in those cases and says so on standard error,
because released scripts run it without a cluster.

## Measured

13 nodes and two gateways on one shared, overloaded 32-core machine, two runs:

| | result |
|---|---|
| `token revoke` returns | 3.4 s, 4.0 s |
| the second gateway first refuses | 0.7 s, 1.0 s |
| requests to a gateway starting from an old directory | 246 of 246 answers were 401 |
| requests queued at a gateway that was paused during the revocation | 6 of 6 were 401 |
