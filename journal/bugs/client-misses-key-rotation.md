# A client that missed every replacement never connected

**Found by** an independent model tester of the operator's tools.

**Symptom.** A stopped gateway or a new admin found no node of a healthy cluster after all replicas had new keys.

**Cause.** A client learned epochs only from nodes whose keys it already knew.

**Fix.** If an address presents an unknown key, the client requests the epoch certificates over a connection that accepts any key, and verifies them from `cluster.json`. It uses nothing else from that connection. The request shows the client's real checkpoint, because a restored node counts it for its cold start. A node that was restored from before the replacement of all its peers needs no such request, because each running gateway shows it the epochs.

**Cost.** Whoever listens at such an address sees the client's checkpoint and epoch certificates, which hold no claim data, every 3 s. If all addresses have changed too, the client's `cluster.json` needs a current one.

**Test.** `TestClientThatMissedEveryReplacementConnects` in `client`.
