// Package settlement decides the open tallies, appends their decisions to the log, and closes them.
//
// A decision stops waiting for a replica's ballot only on that replica's own report that it is behind, or on
// the reports of a quorum: that the answer window has passed, that the attempt has expired, or that the replica is
// unreachable. It never counts rounds for that purpose, because Byzantine replicas influence them.
// The decisions of one history reach the log in admission order.
package settlement
