// Package dag starts and stops a replica's consensus core. Each epoch, log generation and state transfer
// replaces the core, which then starts with the rounds in the block store.
package dag
