package recordlog

import (
	"fmt"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// maxOpenRecordCount covers the late ballots that four replicas have in flight, in about 40 MB.
const maxOpenRecordCount = 32 << 10

// openRecordCache holds packed decisions that await late ballots, by record index. Those ballots arrive in any order, and
// their decisions can span many times the cached packs, so each would otherwise cost the decoding of a pack.
type openRecordCache = simplelru.LRU[uint64, []byte]

func newOpenRecordCache() *openRecordCache {
	cache, _ := simplelru.NewLRU[uint64, []byte](maxOpenRecordCount, nil) // It fails only on a size below 1.
	return cache
}

// OpenLister returns the record indexes of the open commits and aborts in [firstIndex, endIndex).
type OpenLister func(firstIndex, endIndex uint64) ([]uint64, error)

// ReadOpenDecision is ReadDecision for an open commit or abort. It caches all open ones of the same pack.
func (l *Log) ReadOpenDecision(recordIndex uint64, listOpen OpenLister) (*claim.Decision, error) {
	if recordIndex < l.rows.Manifest.PackedLogSize && !l.openRecords.Contains(recordIndex) {
		if err := l.cacheOpenRecords(recordIndex-recordIndex%PackSize, listOpen); err != nil {
			return nil, err
		}
	}
	encoded, found := l.openRecords.Get(recordIndex)
	if !found {
		return l.ReadDecision(recordIndex)
	}
	entry, err := record.Decode(encoded)
	if err == nil && entry.Decision == nil {
		err = fmt.Errorf("record %d: %w", recordIndex, ErrNoDecision)
	}
	return entry.Decision, err
}

func (l *Log) cacheOpenRecords(firstIndex uint64, listOpen OpenLister) error {
	packed, err := l.nodes.readPack(firstIndex)
	if packed == nil {
		return err
	}
	openIndexes, err := listOpen(firstIndex, firstIndex+PackSize)
	for _, recordIndex := range openIndexes {
		l.openRecords.Add(recordIndex, packed.formatRecord(recordIndex))
	}
	return err
}

// EvictOpenDecision frees the memory of a decision that has closed.
func (l *Log) EvictOpenDecision(recordIndex uint64) { l.openRecords.Remove(recordIndex) }
