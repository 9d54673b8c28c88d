# Open: a copy of a cluster connects to the original's added nodes

**Symptom.** A rehearsal edited every address in `cluster.json`. Its `diagnose` still reached the four nodes that `add-replica` had added to the original, and advised moving their stores away. Its `accept-loss` refused.
The original did not change. Nobody has tried it with more than f added nodes.

**Cause.** The address of an added replica is in a certified epoch record, and the copy has the original's keys. Only a node can override it, with `peer_addresses`. A gateway, an archiver and an admin cannot.

**Workaround.** Rehearse on a network that reaches no node of the original.

**Possible fix.** Read one file of address overrides in every directory, and apply it wherever the client dials, including the former addresses that `accept-loss` checks.
An operator could still omit a replica, so the client should dial no address that such a file lacks.

**Test.** `TestCopyWithEditedAddressesReachesNoAddedNodeOfTheOriginal` is an expected failure.
