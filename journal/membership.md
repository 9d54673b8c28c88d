# Changing the membership

Epochs already replaced keys: the old keys certify an epoch record, and consensus starts again. A membership change is an epoch whose record lists all replicas.

## Indexes

Bitmaps, calibration, waivers, waiting commits, shards and certificates all name a replica by index. Dense indexes would have to be translated in each of them at every change.
Indexes are therefore stable and never reused, and a replica has a role. `Membership.Keys` is nil for all but voters, so code that forgets the role cannot accept a signature.
The price is a limit of 64 replicas in a committee's lifetime.

The record of a membership change has no `verifier_key`, so that an earlier verifier fails instead of keeping the old quorum.

## Which membership decides

Pinning the membership at the admission was rejected. A swap of three replicas would leave each claim in flight with too few ballots, and abort it.
A tally follows the membership until its decision, and keeps that one for its finalization. The switch follows the last decision of its commit, because
the certificate of that commit proves only the old membership.

A retry was first judged together with its abort under the retry's membership. `set-family` or a removal thus erased a certified contest and paid the claim, without a waiver.
Each answer of an abort now keeps its family. A removal also dropped the replica's waiver of dissent, so that the claims which removed liars held could only be resolved one by one.
That waiver now outlasts the removal.

One epoch removes at most n−2f−1 voters. The quorum that certifies it then includes an honest voter that stays, and serves the last commits of the old epoch.

## Reads

Quorums of two memberships need not share an honest node. A client therefore counts a lookup only if the node's ledger is in exactly the client's membership epoch,
and holds receipts from a later one until it has the certificate. Reads wait for that certificate, which takes one commit.

## Learners

A learner scores itself. Ordering its ballots would cost every voter bandwidth and give an untested machine a way into the ledger. It would prove nothing either,
because a learner reads the voters' ballots and could copy them. It asks its model under another subject, so no such reply becomes a vote after the promotion.

## Shards

Coding all segments again would move every stored byte at each change. A segment keeps its layout instead, and each later voter rebuilds the shard with the fewest holders.
Old segments thus keep their old tolerance when the committee grows, and a committee cannot shrink below what its stored layouts need.

## Checks

The simulation changes the membership between crashes, partitions, lost disks and Byzantine voters and learners.
20,000 seeds had about 133,000 epochs. Three of them failed because of the checks themselves, which had ignored an exclusion and the end of a removed replica's dissent waiver.
They pass with the corrected checks.

Mutants with the quorum of `cluster.json`, a quorum that counts learners, and a consensus core that keeps its quorum fail within four seeds.
Two mutants survive 600 seeds. A recovery that does not collect its reports again after the voters change has a unit test instead.
So has a peer table that takes learners for voters.

The conformance checker found no violation of a certificate, audit, order or finalization in a run with all four changes and a liar. That run showed that the archiver
stalled on a late vote from a later epoch than the cached certificate of its decision. The client now fetches a newer certificate.

## Open after an independent test

- Swapping four running voters while a fifth was down gave a p99 of 12.3 s in that epoch, at 40 claims a second on a heavily loaded machine. The likely cause is that undecided claims lose the removed voters' ballots. Nothing was tried.
- With 12 or 15 voters, f waivers and a removal can waive f+1 missing ballots of one commit. That [pays nothing more](version-5-review.md#suspicions-that-were-no-bugs).
- The 20,000 seeds ran before the fix that keeps a certified contest across a change. They had not caught that bug; 1,100 seeds and a new mutant ran after it.

## A seed that fails the liveness check

**[Fixed](bugs/unknown-keys-strand-a-node.md): the system was wrong.**

Of two runs of 20,000 fresh seeds, the one from 72000000 on `cebd5b02` passed. In the one from 83000000 on `6ee383b7`, seed 83016785 fails, on both builds:

```sh
go test ./internal/sim/clustersim -run TestSeeds -first-seed 83016785 -seeds 1 -only-membership -trace-events
```

After seven epochs, the last two honest replicas with keys from `cluster.json` are wiped, and so is a later one. They restart in epoch 0, where they accept no other running replica's key, and never recover.
The other five continue, and no safety check fails. `replica.Config.EpochCertificates` exists for this case, and a real node fills it from `epochs-N.jsonl` beside its key, which outlives its data.
The simulation does not keep that file for a machine. Supplying the certificates made the seed pass, but also changed its later faults, so that does not prove the cause.
The simulation is unchanged. It should model the file, and a review should confirm that this weakens no check.
