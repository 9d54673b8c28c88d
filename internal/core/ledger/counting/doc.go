// Package counting executes what replicas put in their blocks: votes, late votes and reports.
//
// A vote counts only if its answer passes the policy that its attempt pins. Package settlement evaluates the counted votes.
package counting
