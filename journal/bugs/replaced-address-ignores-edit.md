# A cluster could not move after replacements

**Found by** an independent model tester of the operator's tools.

**Symptom.** After more than f replacements, an edit of the addresses in `cluster.json` left all nodes recovering, and gateways and admins without a connection.

**Cause.** `replace-replica` always put an address into the epoch record, and that address overrode the file for good.

**Fix.** The command records an address only if `--address` is given. Earlier records remain, and nothing shows whether a record or the file is newer, so nodes and clients try both addresses and keep the first that proves the replica's key. gRPC's `pick_first` does that. Alternating the addresses was rejected, because a retired host that stalls the handshake would delay every other attempt by 10 s.

**Cost.** While a replaced replica is unreachable, its former address also gets connection attempts. The status shows the recorded address.

**Test.** `TestClusterMovesAfterReplacementsThatRecordedAnAddress` in `internal/cli/admin`.
