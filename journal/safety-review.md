# Safety review

A model's independent reading of the replica, node, elision, voter, ledger, client, gateway and
verifier. It looked only for wrong answers, lost data, leaks, the exclusion of an honest
replica, permanent stalls, resources that one peer or client can exhaust, and nondeterminism. The
rationale service, the decision rule and calibration were not read. Each test below failed before
its fix, except the test of unread receipts, which needs the new queue type. No fix was benchmarked.

## Fixed

| Defect | Effect | Fix | Test |
|---|---|---|---|
| A block's digest did not cover its signature, and an author can make many valid Ed25519 signatures of one message | Consensus saw one block, but the ledger copies the signature into the archive and into exclusion records. One Byzantine replica could split the honest snapshots or logs, after which nothing is certified again | The digest covers the signature; a second signature is evidence | `TestSecondSignatureMakesAnotherBlock` |
| A read combined a record that was certified during the read with older replies | `GetLatest` could return an abort that follows a commit, and `Get` an abort that is not the last attempt of a superseded claim | A second read, in those two cases only | `TestReadDoesNotCombineTwoMoments` |
| A peer's encoding of an epoch certificate was stored as received | Line breaks corrupt the epoch file, which each start parses; padding reaches every client | Encode it again | `TestOfferedEpochCertificateIsNormalized` |
| A relay could add unsigned bytes to a block | Every honest block could take 2 MiB on disk | The length must be that of the content | `TestParseRejectsUnsignedBytes` |
| Blocks and items are opaque to the transport's element limit | 2 MiB cost a million allocations, for an item on every node and under its lock | Count fields before decoding | `TestDecodeDoesNotAllocateForSurplusFields`, `TestItemsOfTinyElementsAreNotDecoded` |
| Early checkpoint signatures kept their unknown fields | 256 messages of 16 MiB for each peer | A size limit on retained messages | `TestPaddedSignatureIsNotRetained` |
| A request for the last byte of a snapshot chunk was charged one byte | Each response kept the whole chunk in the send queue | Whole chunks only | `TestSnapshotIsServedInWholeChunks` |
| A status that changes its epoch caused an uncharged block transmission | Up to 1 MiB hashed and sent for every second status | Charge it | `TestAlternatingStatusesStayWithinThePeerBudget` |
| Items of an excluded replica counted as replay cost | It could force a snapshot every 16 blocks | Skip them | `TestExcludedReplicaCannotForceSnapshots` |
| Admin commands queued behind batches | A flooding key could keep out its own revocation | They go first, and need the admin's TLS key | `TestAdminCommandPrecedesQueuedBatches` |
| Unread responses and receipts were limited in number only | 65,536 responses of up to 12 MiB for one key | A budget for each key | `TestUnreadResponsesAreBoundedForEachKey`, `TestUnreadReceiptsAreBoundedForEachKey` |

The simulation could not find the first defect, because its Byzantine replicas sign with the
standard library, whose signatures are deterministic. The alternative fix, to keep signatures out of
the replicated state, would have left evidence and audits without them.

## Examined and not a defect

- **Replay of a batch refused with `unknown_original`.** It signs an empty predecessor, which no
  longer matches once the original is admitted.
- **Replay after `previous_attempt_not_aborted`.** The client gives that answer before it signs.
- **An honest vote that the ledger ignores.** A prompt version has at most 64 ASCII bytes and a form
  at most 16 codes of 64 bytes, far below the 4,096 bytes of a vote. The decoder accepts invalid UTF-8.
- **A peer's request as a storage failure.** No request or response reaches the fail-stop path.
- **`TestDroppedOriginalDoesNotRefuseItsAmendments`** is as strict as before its last change. The
  assertions are the same, and the script now drops the original's batch until a refusal has
  happened, where it dropped one call.

## Left

These are the limits in `docs/reference/guarantees.md`.

- **Replay after `attempt_limit`**, once the admin has raised the limit. Making the refusal final
  would mean that a higher limit never applies to an exhausted claim.
- **Selective voting.** Counting missed votes more strictly gains nothing: a replica that votes
  just before the expiry causes the same delay and cannot be told from a slow model.
- **Blocks full of replayed submissions.** They cost at most what a block of new claims costs. A
  lower limit would also drop honest resends under load.
- **A slow source in a state transfer.** It delays one node's recovery and nothing else.
- **An edited `cluster.json`.** Its addresses are part of the genesis state. The test of stored
  formats edited them, and with a fixture short enough to be replayed, its new node stalled at the
  end of the first epoch.
