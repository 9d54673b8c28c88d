package voting

import (
	"crypto/sha256"

	"github.com/lorvane/quorate/cluster"
)

// MaxLaterRangeCount is the bound of wire.VerifiedRange.LaterRanges.
const MaxLaterRangeCount = 128

// RecordRange holds the record indexes [FirstIndex, EndIndex).
type RecordRange struct{ FirstIndex, EndIndex uint64 }

// VerifiedRange states that the buckets hold all evidence of the records [FirstIndex, Size), as an honest node stores it.
// Its author has no further use for its own copies of the records before FirstIndex, but does not vouch for them.
type VerifiedRange struct {
	// BucketDigest covers the log generation and the IDs of the buckets.
	BucketDigest     [sha256.Size]byte
	FirstIndex, Size uint64
	// LaterRanges states the same of records beyond Size. It is immutable.
	LaterRanges []RecordRange
}

// VerifiedPrefix lets a replica delete its evidence of the first Size records, as long as its ledger has Scope.
type VerifiedPrefix struct {
	VerifiedRange
	Scope EvictionScope
	// EvictionLimit follows Size in steps, because each eviction rewrites a part of the shard file at its boundary. The replica deletes no more records.
	EvictionLimit uint64
}

// EvictionScope holds the facts of a ledger whose change voids a VerifiedPrefix.
type EvictionScope struct {
	Generation  uint32
	ArchiveURLs [cluster.MaxArchiveCount]string
	// MissingEntryCount falls when the node gains evidence that no check has covered.
	MissingEntryCount uint64
}
