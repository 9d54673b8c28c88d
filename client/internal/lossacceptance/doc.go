// Package lossacceptance drafts, checks and delivers the statement with which the admins let a halted committee
// continue from the log that a quorum of its nodes holds.
package lossacceptance
