// Package legacy holds the behavior that only rules versions 2 to 4 have: their waits and second ballots, holds, late dissent
// and slow replicas, and the inputs that their releases could not decode.
//
// A node needs it to replay the commits of an earlier release, and until the admin activates the current rules.
// The golden replays of package ledger pin its results, which must never change.
package legacy
