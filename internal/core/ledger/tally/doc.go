// Package tally holds the votes of each open attempt in a compact form, and indexes the open attempts.
package tally
