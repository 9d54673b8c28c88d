// Package blocksync exchanges the blocks and certificates that a replica's DAG lacks. A Fetcher requests them, and a
// Server answers the requests of peers. Both belong to the orderer, take the time as an argument and return their messages.
//
// # Invariants
//
//   - While the replica follows its peers, nothing that one peer sends or withholds delays a request to another.
//   - A lagging replica gives each peer an equal share of the time, so slow peers cannot stop its catch-up.
//   - The growth of the DAG and the peer's budget bound what that peer's requests cost.
//   - The Server answers in every step of the replica's own start, so a restart of all replicas cannot deadlock.
package blocksync
