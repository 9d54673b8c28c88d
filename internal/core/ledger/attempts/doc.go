// Package attempts tells the voter of a replica which attempts are open, and which of its ballots they lack. It changes no state.
package attempts
