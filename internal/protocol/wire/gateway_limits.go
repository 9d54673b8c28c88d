package wire

import "time"

const (
	// MaxRevocationsPerClient is the limit of rules version 3 on the revocations of one client key.
	MaxRevocationsPerClient = 20_000
	// MaxRevocationPageCount limits the record indexes of one RevocationsResponse.
	MaxRevocationPageCount = 256
	// MaxLeaseCount limits the holders that a node remembers, and so the leased_indexes of a LeaseResponse.
	MaxLeaseCount = 16384
	// MaxLeaseBatchCount limits the updates and the queried_indexes of a LeaseRequest.
	MaxLeaseBatchCount = 1024
	// LeaseDuration is how long a node keeps a Lease.
	LeaseDuration = 15 * time.Minute
)
