// Package histories reads the state of a claim's history from its rows, its records and its pending tallies.
// It never reads the audit log, which can have gaps.
package histories
