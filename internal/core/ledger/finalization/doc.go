// Package finalization decides when a commit takes effect, from rules version 5.
//
// A commit changes a total only if no missing ballot that lacks a waiver could contest it. Otherwise it stays
// open, and takes late ballots until a finalization or a resolution closes it.
package finalization
