// Package evidence builds and checks proofs of what a replica has signed: the ballots of an audit,
// and the accusations that exclude a replica. The ledger and the offline verifier share it.
package evidence

import (
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// NewBlockEquivocation accuses the author of two different blocks of one round and incarnation.
func NewBlockEquivocation(first, second *wire.BlockHeader) *record.Evidence {
	return &record.Evidence{
		Version: record.EvidenceVersion, Kind: record.EvidenceBlockEquivocation, Replica: int(first.Author),
		Headers: []record.BlockHeader{NewBlockHeader(first), NewBlockHeader(second)},
	}
}
