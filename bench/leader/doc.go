// Package leader runs Quorate's node over SmartBFT, a leader-based protocol, in place of the DAG.
// The ledger, voter, rationale service, transport, store and client service are the product's.
//
// Each node signs its votes and the submissions that it receives into parentless blocks, and
// each block is one SmartBFT request. A decision is one commit of the ledger. Checkpoints are
// signed after execution, as in Quorate, so clients verify the same certificates.
//
// It exists for benchmarks. It does not restart from its disk, change epochs, accuse replicas or
// bound what a Byzantine peer can make it store.
package leader
