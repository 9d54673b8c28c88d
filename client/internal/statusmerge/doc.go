// Package statusmerge combines the status reports of several nodes, of which f may be false, into one status.
// Each number lies between two honest reports, and each other value is one that an honest node reported.
package statusmerge
