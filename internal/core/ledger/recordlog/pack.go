package recordlog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
)

// PackSize is the number of records in a pack. It is a power of two, so a pack is a subtree, and its records yield all
// tree rows but the last.
const PackSize = 256

// cachedPackCount holds about 30 MB.
const cachedPackCount = 192

// TaskRunner calls every task, in any order or concurrently. recordCount is the number of records in all tasks.
type TaskRunner func(tasks []func(), recordCount int)

// pack is immutable.
type pack struct {
	*decodedPack
	getTreeRows func() [][]byte
}

func (p *pack) formatRecord(recordIndex uint64) []byte {
	position := int(recordIndex % PackSize)
	return p.formatRecords(position, position+1)[0]
}

// packStore reads packs. It is safe for concurrent use.
type packStore struct {
	store kv.Store
	cache *lru.Cache[uint64, *pack]
}

func newPackStore(store kv.Store) packStore {
	cache, _ := lru.New[uint64, *pack](cachedPackCount) // It fails only on a size below 1.
	return packStore{store, cache}
}

// readPack returns the pack that holds recordIndex, or nil.
func (s packStore) readPack(recordIndex uint64) (*pack, error) {
	firstIndex := recordIndex - recordIndex%PackSize
	if cached, found := s.cache.Get(firstIndex); found {
		return cached, nil
	}
	encoded, err := s.store.Get(rowstore.BuildIndexKey(rowstore.PrefixPack, firstIndex))
	if encoded == nil || err != nil {
		return nil, err
	}
	decoded, err := decodePack(encoded)
	if err == nil && decoded.getRecordCount() != PackSize {
		err = fmt.Errorf("it has %d records, not %d", decoded.getRecordCount(), PackSize)
	}
	if err != nil {
		return nil, fmt.Errorf("decode the pack of record %d: %w", recordIndex, err)
	}
	packed := &pack{decoded, sync.OnceValue(func() [][]byte { return merklelog.ComputeRows(decoded.formatRecords(0, PackSize)) })}
	s.cache.Add(firstIndex, packed)
	return packed, nil
}

// readRecord returns nil if the store lacks the record. The caller must not modify it. The row is read first, because
// one batch replaces it by the pack.
func (s packStore) readRecord(recordIndex uint64) ([]byte, error) {
	encoded, err := s.store.Get(rowstore.BuildIndexKey(rowstore.PrefixRecord, recordIndex))
	if encoded != nil || err != nil {
		return encoded, err
	}
	packed, err := s.readPack(recordIndex)
	if packed == nil {
		return nil, err
	}
	return packed.formatRecord(recordIndex), nil
}

// treeStore is the merklelog.NodeStore of a Log.
type treeStore struct {
	packStore
	rows *rowstore.Store
	// isPacking is set while the appended records go straight into packs.
	isPacking bool
}

func (s *treeStore) Get(key []byte) ([]byte, error) {
	row, err := s.store.Get(rowstore.BuildNameKey(rowstore.PrefixTreeNode, key))
	if row != nil || err != nil {
		return row, err
	}
	if endsPack(key) {
		return s.store.Get(rowstore.BuildNameKey(rowstore.PrefixPackNode, key))
	}
	packed, err := s.readPack(binary.BigEndian.Uint64(key))
	if packed == nil {
		return nil, err
	}
	return packed.getTreeRows()[binary.BigEndian.Uint64(key)%PackSize], nil
}

func (s *treeStore) Put(key, value []byte) {
	if !s.isPacking {
		s.rows.GetBatch().Put(rowstore.BuildNameKey(rowstore.PrefixTreeNode, key), value)
	} else if endsPack(key) {
		s.rows.GetBatch().Put(rowstore.BuildNameKey(rowstore.PrefixPackNode, key), value)
	}
}

func endsPack(treeKey []byte) bool { return binary.BigEndian.Uint64(treeKey)%PackSize == PackSize-1 }

// PackRecords adds to the pending batch the replacement of the oldest rows by up to maxPackCount packs. The caller must
// commit it with a manifest from which no replay writes any current record again.
func (l *Log) PackRecords(maxPackCount int, runTasks TaskRunner) error {
	firstIndex := l.rows.Manifest.PackedLogSize
	endIndex := firstIndex + min(uint64(maxPackCount), (l.GetSize()-firstIndex)/PackSize)*PackSize
	if err := l.rows.CommitBatch(); err != nil || firstIndex == endIndex {
		return err
	}
	var records [][]byte
	for index := firstIndex; index < endIndex; index = firstIndex + uint64(len(records)) {
		part, err := l.GetReader().ReadRecords(index, endIndex-index)
		if err != nil {
			return err
		}
		records = append(records, part...)
	}
	for index := firstIndex + PackSize - 1; index < endIndex; index += PackSize {
		row, err := l.rows.Get(rowstore.BuildIndexKey(rowstore.PrefixTreeNode, index))
		if err != nil {
			return err
		}
		l.rows.GetBatch().Put(rowstore.BuildIndexKey(rowstore.PrefixPackNode, index), row)
	}
	for _, prefix := range []byte{rowstore.PrefixRecord, rowstore.PrefixTreeNode} {
		l.rows.GetBatch().DeleteRange(rowstore.BuildIndexKey(prefix, firstIndex), rowstore.BuildIndexKey(prefix, endIndex))
	}
	l.writePacks(records, runTasks)
	return nil
}

// AppendPacked is AppendRecord for each of records, and writes whole packs without their rows if all earlier records are
// packed. The rule of PackRecords for the commit applies.
func (l *Log) AppendPacked(records [][]byte, runTasks TaskRunner) error {
	// Only rows are compared with those that the store already has.
	stored, err := l.rows.Get(rowstore.BuildIndexKey(rowstore.PrefixRecord, l.GetSize()))
	if stored == nil && l.rows.Manifest.PackedLogSize == l.GetSize() {
		packedCount := len(records) - len(records)%PackSize
		l.nodes.isPacking = true
		for _, encoded := range records[:packedCount] {
			l.tree.Append(encoded)
		}
		l.nodes.isPacking = false
		l.writePacks(records[:packedCount], runTasks)
		records = records[packedCount:]
	}
	for _, encoded := range records {
		l.AppendRecord(encoded)
	}
	return err
}

func (l *Log) writePacks(records [][]byte, runTasks TaskRunner) {
	packs, tasks := make([][]byte, len(records)/PackSize), []func(){}
	for part := range slices.Chunk(records, PackSize) {
		encoded := &packs[len(tasks)]
		tasks = append(tasks, func() { *encoded = encodePack(part) })
	}
	runTasks(tasks, len(records))
	for _, encoded := range packs {
		l.rows.GetBatch().Put(rowstore.BuildIndexKey(rowstore.PrefixPack, l.rows.Manifest.PackedLogSize), encoded)
		l.rows.Manifest.PackedLogSize += PackSize
	}
}
