package wire

import "time"

const (
	// MaxRevocationsPerClient is the limit of rules version 3 on the revocations of one client key.
	MaxRevocationsPerClient = 20_000
	// MaxRevocationPageCount limits the record indexes of one RevocationsResponse.
	MaxRevocationPageCount = 256
	// MaxLeaseCount limits the leases of one node, and so of one LeaseList.
	MaxLeaseCount = 1024
	// LeaseDuration is how long a node keeps a Lease.
	LeaseDuration = 15 * time.Minute
)
