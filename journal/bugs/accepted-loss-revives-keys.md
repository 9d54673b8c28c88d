# An accepted loss revived retired keys

It was a documented manual step to repeat the lost admin commands. An independent model tester of the operator's tools
showed that a revoked client key and a retired admin key worked again, and that the step can be impossible:

- If more than f replacements were lost and the old keys destroyed, the cluster never ran again.
- If one of two committees lost a change of the admin key, each committee refused the other's admin, and no command worked.

## Cause

The new generation took its keys from the restored ledger. It discarded the later epoch certificates, although they
prove themselves and every node, gateway and admin keeps them outside the data directory.

## Fix

An acceptance keeps every epoch that a halted node can prove. The generation begins by appending the epoch records that
its log lacks. A quorum of the newest keys must endorse the acceptance, so the command fails, without effect, unless the
committee can run afterwards. A node refuses if those epochs [contradict its log](fork-repair-mixes-epochs.md).

Each node also saves beside its key the client keys whose revocation it has executed. The acceptance lists those that
more than f nodes report, and the generation begins by revoking them.

An acceptance of an earlier release has no state digest, and keeps its meaning.

## What remains

A key change that no surviving directory holds cannot be known. Other lost commands, such as `set-policy`, must still be repeated.

## Cost and tests

`accept-loss` needs 9 nodes of this release, and an earlier gateway cannot read the new acceptance.

`TestAcceptedLossKeepsLostReplacements`, `TestAcceptedLossKeepsALostRevocation` and
`TestRetiredAdminKeyStaysRetiredThroughAnAcceptedLoss` cover it.
