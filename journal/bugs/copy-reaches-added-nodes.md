# The addresses of added replicas could not be changed

**Found by** a rehearsal (KB22), and by a model tester of membership changes (membership-7).

**Symptom.** A copy that had edited every address in `cluster.json` still reached the original's added nodes, and `diagnose` advised moving their stores away.
A cluster with more than f added replicas could not move at all.

**Cause.** The address of an added replica is in a certified epoch record. Only a node could override it.

**Fix.** `added_addresses` in `cluster.json` gives such a replica a further address, for every role. With `"rehearsal": true`, nothing is dialed that the file does not list,
so an omitted replica is unreachable instead of the original's. One setting for both was rejected: after a move it would hide each replica that is added later.
Addresses that nodes pass on were rejected, because they fail once every first replica has been replaced.

**Cost.** Earlier releases refuse a file with either member. The genesis digest omits both. A copy that does not set the second still dials the original, because nothing tells it from a move.

**Tests.** `TestCopyWithEditedAddressesReachesNoAddedNodeOfTheOriginal` and `TestClusterFileAddsOrReplacesCertifiedAddresses`. `TestUnmarkedCopyDialsNoAddedReplicaOfTheOriginal` is expected to fail.
