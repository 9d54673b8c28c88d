# Certificates and offline verification

## Problem

A decision is saved only when the client holds proof of it, and an insurer must be able to check
that proof years later with nothing but `cluster.json`. At 4,000 claims a second, nine signatures
for each decision would cost a client about three cores.

## One checkpoint for all records

Replicas sign the root of the log after each commit, and a certificate is an inclusion proof under
that root. Measured on one core of an AMD EPYC, with `go test -bench .` in each package:

| operation | time |
|---|---|
| verify a checkpoint with 9 signatures | 791 µs |
| verify a result whose checkpoint is cached | 15.5 µs |
| verify a range of 100 records and derive their 100 proofs, in a tree of 100,000 | 162 µs |
| append a 450-byte record, without the store | 1.1 µs |

A node therefore sends a range of records with the hashes on its two sides, and the client derives
each proof itself. A note keeps exactly a quorum of signatures even if more have arrived, because
each further one costs every reader about 88 µs.

The verifier's cache is keyed by the note and by the key set that it was checked against. Keyed by
the note alone, it would accept a cached checkpoint with a broken chain of epoch records.

## Storing the tree

Three layouts were considered; only the last was built.

- One row per node needs two writes per record.
- Tiles need the fewest rows, but the last tile changes with each record, so it needs a flush step
  and care when a restart replays commits.
- One row per leaf, holding the leaf hash and each subtree that the leaf completes, needs one write
  of 64 bytes on average. Rows never change, so a replay is harmless.

## Rejecting every change

Checking the decoded value is not enough to refuse a document with any field changed. The decoder
maps several documents to one value: an added `null`, a removed `"late": false`, and base64 whose
unused last bits differ. The verifier encodes the value again and compares the two in canonical
form, which covers these cases for every present and future field. A test applies single changes to
the members of each document type, and lists the four that remain valid: removing a late vote or one
of three rationales. Each of them changes the printed description.

The signed-note format tells verifiers to skip unknown signatures, which would leave unchecked
bytes in a certificate. This verifier refuses them. The cost is that a certificate cannot carry a
witness's cosignature; generic verifiers still accept every note that a node produces.

## Byzantine input in honest documents

A signed vote can hold any bytes, and it ends up in an honest node's JSON.

- Its strings may be invalid UTF-8, which the JSON encoder refuses. The readable copy has U+FFFD in
  their place, and the signed bytes stay in base64.
- Its verdict is 32 bits on the wire and 8 bits in a canonical form. A plain conversion would read
  257 as an approval, so the conversion saturates.
- A false accusation can make every node compile a policy, which takes 1.2 ms. Comparing the
  policy's digest with the signed subject first was meant to prevent that, and does not: the accuser
  can cite an honest vote with its real policy. The ledger therefore also limits false accusations.
