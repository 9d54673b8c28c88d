// Package replicated holds the state that every part of the ledger reads: the active rules, the membership, the clients, the
// certified time, and what a quorum of the replicas reports.
package replicated
