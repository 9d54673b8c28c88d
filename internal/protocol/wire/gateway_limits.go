package wire

import "time"

const (
	// MaxRevocationPageCount limits the record indexes of one RevocationsResponse.
	MaxRevocationPageCount = 256
	// MaxLeaseCount limits the leases of one node, and so of one LeaseList.
	MaxLeaseCount = 1024
	// LeaseDuration is how long a node keeps a Lease.
	LeaseDuration = 15 * time.Minute
)
