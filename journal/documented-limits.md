# Limits that were faults, and a rehearsal of the runbooks

## Problem

Several limits and warnings in the documentation described a wrong result or a loss under default settings.
[context-probe.md](context-probe.md) and [admin-keys.md](admin-keys.md) cover three of them.

| Fault | Choice | Rejected |
|---|---|---|
| Denying a supplement, or entering only its amount, cancelled the earlier payout. | The console names the amount and asks for a confirmation. | A required `reduction_cents` in the ledger (09172f0), which refused valid requests with the specified members. A denial that keeps the total, which changes what payers compute. |
| A read of a resolved claim ID showed only its abort. | The result carries the resolution. | Returning the resolution instead, which released readers cannot parse. |
| A retention horizon dropped the narratives of queued claims. | The command refuses without `--drop-queued`. | A rule in the ledger, because a legal duty to delete can outrank the queue. |
| A node that was still replaying refused a new client key, and the gateway answered 403. | It closes the connection without the TLS alert until it is ready. | Admitting unknown keys meanwhile. |
| A submission waited for ever, or returned a void certificate, across an accepted loss. | Every call in progress fails with 503. | Reading each pending claim again. That was built first, and a review found three cases that it missed. |

## The migration

With an absent node, the migration and the cold start each waited 15 s. The cold start now gets only what the
migration has left of that time, unless a peer was already of format 2. Twelve of 13 nodes were ready after 17 s.

A Byzantine node could split the signatures in two ways. It could name an older snapshot for the same records; the
newest snapshot now wins that tie. It can also support, towards some peers only, records that 4 honest nodes hold. A
consensus on the cut would not help there, because its silence has the same effect: 4 holders do not prove the
records, and the other 8 nodes are no quorum without them. Only a replay under the old rules could decide it. The runbook
now stops the clients 30 s before the nodes, which gives all honest nodes one cut.

## Runbooks

Thirteen nodes ran on one machine of 4 cores. One cluster went through these steps in order, and each ended as documented:
the upgrade from format 1 with an absent node, the change to two of three admins, a new gateway key and a SIGKILL of all nodes,
a backup, an emptied node, a replacement, a restore of old backups that resumed from one newer disk, and an accepted
loss. The README's quick start worked too. `scripts/check-rules-activation.sh` covers the rolling upgrade, on 4 nodes.

| Mistake | Result |
|---|---|
| A repeated key, a private key, or no own key in `set-admins`; no approval by a new admin; `apply` by a new admin | refused, with the cause |
| No `--proposal`; another node's backup; a node started twice | refused, with the cause |
| `accept-loss` on a serving cluster, and the second signature after the cluster had resumed | nothing changed |
| `approve` with a file of `accept-loss`, and the reverse | refused with the name of a Go type; the errors now name the remedy |
| A request to a halted cluster | the error began with "no quorum answered in time"; it no longer does |

"Restore backups of format 1", a fork and a change of model were not repeated by hand. Of 172 mechanical variants of a CSV, JSON
and JSON Lines file, none was misread: each gave the same claims, kept a changed text as typed, or was refused. Nor was any of 49 variants
of a policy, given to `init`.

## A log of a million decisions

Four nodes and a gateway on one machine of 4 cores decided a million claims with 200-byte rationales, 94% of them with
facts. The figures are from single runs unless a row says otherwise.

| Operation | Time |
|---|---|
| `submit` of 20,000 claims without and with facts, alternately | 11.6, 11.1, 10.6 s and 11.7, 11.1, 10.7 s |
| `token add` and `token list` with 1,000 tokens | 47 and 55 ms |
| The console's requests, medians of 21 | 1 ms for the token, 2 for a history, 3 for the status, 6 for the activity, 9 for 50 queue items, 11 for an audit |
| `set-retention` for about 94% of the log | 0.3 s; the next 20,000 claims took 10.2 s |
| Freeing the space, in another run with 300,000 decisions | between 39 and 51 s, at 2,100 claims a second |
| `policy test` of 99,449 decisions (1.3 GB) | 13 s |
| `model eval` of those, with 1,000 calls of 500 ms | 27 s |
| `export --claims` and `verify --complete` of those | 239 and 158 s |

The export was the worst. Audits took 78% of the nodes' CPU time, all on one node and under the lock that consensus needs,
because each vote decoded and hashed its whole block. The verifier also compiled the policy for each claim. Both
now keep what the previous audits used. These are three alternating runs on 10,000 decisions:

| | Before | After |
|---|---|---|
| `export --claims`, with both changes | 33.3, 34.2, 31.8 s | 8.4, 7.2, 7.5 s |
| `verify --complete`, which has only the second | 17.8, 21.0, 11.6 s | 5.6, 4.2, 5.6 s |
