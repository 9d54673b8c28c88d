# Epoch certificates in pages

**Problem.** Bounded messages and the loss acceptance [carried the whole chain](bugs/epoch-chain-locks-out.md), at 4 KB an epoch. A cap on the epochs was rejected, because a stolen key must always be replaceable.

**Pages.** A page has the receiver's last 16 epochs and 256 KiB of further ones. A report or an offer to a receiver of unknown epoch has the sender's last 16.
The overlap proves a fork as the whole chain did, and a chain of up to 16 epochs travels as before. A node that lacks epochs confirms no client and endorses nothing, and the client repeats its report with the next page.
A peer or client of an earlier release gets up to 960 KiB from epoch 1.

**The acceptance** embeds the last 16 epochs, and its signatures cover a digest of the earlier ones. A reader that has lost those keeps its saved acceptance, and verifies no checkpoint until they prove it.

| Option | Why not |
|---|---|
| Only a digest, and no certificates | A reader with a void epoch needs the other side's certificates to verify the acceptance, and so an unverified second chain for each sender. |
| The whole chain while it fits | A gateway saves the acceptance with each checkpoint, and every peer report repeats it: up to 512 KiB instead of 66 KB. |

**Costs.** An earlier release cannot read the acceptance of more than 16 epochs. Whoever holds the discarded side of a fork that is over 16 epochs older than the acceptance refuses it until `epochs-N.jsonl` is moved away, as the runbook says anyway.
A process verifies the chain at its start, in about 2 s for 2,000 epochs.

**Measured** with 2,001 epochs (8.5 MB), on 13 nodes that share 4 cores:

| Step | Time |
|---|---|
| A new gateway decides its first claim | 3.6 s and 9.5 s |
| A node without data and epochs is ready | 3.9 s and 4.5 s |
| An admin without epochs changes a family | 3.3 s |
| `restore` of all nodes, then `accept-loss` (two losses in a row) | 23 s and 4.8 s; 19 s and 6.5 s |
| Payments resume after a restart of all nodes | 25 s |

**What the first run showed.** Pages alone did not restore that cluster. Each call of `diagnose` made every node read and verify the bucket's chain, and compare all epoch records with its log, so the calls timed out for over two minutes.
A node now verifies the bucket's checkpoint with its own epochs, and keeps the comparison. The first audit of a gateway timed out too, and `archive verify` took 22 s for 7,312 records, although the verifier only compared each chain with the last.
It now adopts the chain that its process has verified, and takes 3.7 s for over 10,000 records.
