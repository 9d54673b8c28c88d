# A withheld or old loss acceptance halted a serving cluster

A model's review of the design found three faults of the acceptance. An independent model tester reproduced the first,
and saw the third once.

| Fault | Cause | Fix |
|---|---|---|
| An acceptance that was collected during a halt and delivered after the cluster had resumed halted every node. | It needed only f+1 endorsements, which bound nobody. | It needs a quorum. Each endorser first saves it beside its key, and then signs nothing more in the old generation. No later certificate exists for it to void. |
| The admin keys and 5 replica keys of any past epoch could sign one. | It was verified only against the epochs that it carried itself. | A node or client refuses it if it holds a certificate, of an earlier generation, that ended the signers' epoch. |
| A node entered the new generation with another state, and was ready for 1.7 s. | The acceptance named the log, but not the open tallies. | It names the digest of the ledger's state, and a node with another one halts. |

A node endorses one statement for each generation. A repeated command whose log has changed therefore skips a generation,
which supersedes the withheld acceptance.

The endorsement is not in the store, because an operator who repeats a restore would erase it there.

## What remains

An acceptance that nodes of an earlier release have endorsed bound none of them, and stays valid until the next key change.
Refusing that form would lock new disks and gateways out of a cluster whose generation it started.
A cluster that was created with rules version 4 has no such generation, and refuses it.

## Cost and tests

An interrupted `accept-loss` must be repeated, even if the newer data turns up. It then loses nothing.

`TestWithheldAcceptanceVoidsNoLaterCertificate`, `TestEndorsementOutlastsARestoreAndIsSuperseded`,
`TestKeysOfAnEndedEpochAcceptNoLoss` and `TestReplicaWithAnotherStateDoesNotEnterTheGeneration` cover it.

## Version 5

A node also refuses the earlier form once its ledger runs rules version 4 or later. A genuine acceptance of that form started its generation before the activation, so such a node already has it.
No withheld acceptance can thus void a record. A gateway or an empty node knows no rules version, and can still adopt one and then refuse the running log. The guarantees state that assumption.
`TestWithheldAcceptanceOfAnEarlierReleaseIsRefusedAfterAnActivation` covers the nodes.
