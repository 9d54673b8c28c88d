// Package admin executes the signed commands that reconfigure a committee: keys, policy, rules version, membership,
// waivers, retention and erasure. It also records token revocations.
//
// A rejected command is recorded and changes nothing. The text of its error enters the log, so it is the same on every node.
package admin
