package recordlog

import (
	"errors"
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
	encoded, err := l.readOpenRecord(recordIndex, listOpen)
	if err != nil {
		return nil, err
	}
	return decodeDecision(recordIndex, encoded)
}

// decisionsPerTask take a few hundred microseconds to decode.
const decisionsPerTask = 16

// ReadOpenDecisions is ReadOpenDecision for each of recordIndexes, and decodes them concurrently.
func (l *Log) ReadOpenDecisions(recordIndexes []uint64, listOpen OpenLister, runTasks TaskRunner) (_ []*claim.Decision, err error) {
	records, decisions, errs := make([][]byte, len(recordIndexes)), make([]*claim.Decision, len(recordIndexes)), make([]error, len(recordIndexes))
	var tasks []func()
	for position, recordIndex := range recordIndexes {
		if records[position], err = l.readOpenRecord(recordIndex, listOpen); err != nil {
			return nil, err
		}
		if position%decisionsPerTask == 0 {
			tasks = append(tasks, func() {
				for next := position; next < min(position+decisionsPerTask, len(records)); next++ {
					decisions[next], errs[next] = decodeDecision(recordIndexes[next], records[next])
				}
			})
		}
	}
	runTasks(tasks, len(records))
	return decisions, errors.Join(errs...)
}

func decodeDecision(recordIndex uint64, encoded []byte) (*claim.Decision, error) {
	entry, err := record.Decode(encoded)
	if err == nil && entry.Decision == nil {
		err = fmt.Errorf("record %d: %w", recordIndex, ErrNoDecision)
	}
	return entry.Decision, err
}

func (l *Log) readOpenRecord(recordIndex uint64, listOpen OpenLister) ([]byte, error) {
	if recordIndex < l.rows.Manifest.PackedLogSize && !l.openRecords.Contains(recordIndex) {
		if err := l.cacheOpenRecords(recordIndex-recordIndex%PackSize, listOpen); err != nil {
			return nil, err
		}
	}
	if encoded, found := l.openRecords.Get(recordIndex); found {
		return encoded, nil
	}
	if err := l.rows.CommitBatch(); err != nil {
		return nil, err
	}
	records, err := l.GetReader().ReadRecords(recordIndex, 1)
	if err != nil {
		return nil, err
	}
	return records[0], nil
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
