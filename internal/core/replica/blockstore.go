package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// epochRound orders rounds across epochs, each of which starts again at round 1.
type epochRound struct {
	epoch uint32
	round uint64
}

const epochRoundKeyLength = 1 + 4 + 8

func getHeaderRound(header *wire.BlockHeader) epochRound {
	return epochRound{header.GetEpoch(), header.GetRound()}
}

func (e epochRound) isBefore(other epochRound) bool {
	return cmp.Or(cmp.Compare(e.epoch, other.epoch), cmp.Compare(e.round, other.round)) < 0
}

// toKey returns the lower bound of the keys of the round's blocks.
func (e epochRound) toKey() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{prefixBlock}, e.epoch), e.round)
}

func parseEpochRound(key []byte) epochRound {
	return epochRound{binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint64(key[5:])}
}

// blockStore holds the accepted blocks. It is the write-ahead log of the ledger, which a
// restart replays from the last snapshot, and the source from which peers catch up.
type blockStore struct {
	store kv.Store
	// ledger holds the shared blocks, whose own rows are empty.
	ledger *ledger.Ledger
	// highest holds the header of each author's highest block, or nil.
	highest  []*wire.BlockHeader
	retained epochRound
}

func openBlockStore(store kv.Store, state *ledger.Ledger, replicaCount int) (*blockStore, error) {
	s := &blockStore{store: store, ledger: state, highest: make([]*wire.BlockHeader, replicaCount)}
	for author := range s.highest {
		encoded, err := store.Get([]byte{prefixHeader, byte(author)})
		if err != nil {
			return nil, err
		}
		if encoded != nil {
			s.highest[author] = &wire.BlockHeader{}
			if err := s.highest[author].UnmarshalVT(encoded); err != nil {
				return nil, fmt.Errorf("stored header of replica %d is corrupt: %w", author, err)
			}
		}
	}
	retained, err := store.Get([]byte{keyRetained})
	if len(retained) == epochRoundKeyLength {
		s.retained = parseEpochRound(retained)
	}
	return s, err
}

func buildBlockKey(epoch uint32, reference block.Reference) []byte {
	return append([]byte{prefixBlock}, block.BuildID(epoch, reference)...)
}

func (s *blockStore) addBlocks(blocks []*block.Block) error {
	if len(blocks) == 0 {
		return nil
	}
	batch := s.store.NewBatch()
	for _, added := range blocks {
		value := added.Encoded
		if s.ledger.ShareBlock(batch, added) {
			value = nil
		}
		batch.Put(buildBlockKey(added.Epoch, added.Reference), value)
		if getHeaderRound(s.highest[added.Author]).isBefore(getHeaderRound(added.Header)) {
			s.highest[added.Author] = added.Header
			batch.Put([]byte{prefixHeader, byte(added.Author)}, wire.Encode(added.Header))
		}
	}
	return batch.Commit()
}

func (s *blockStore) getBlock(epoch uint32, reference block.Reference) ([]byte, error) {
	key := buildBlockKey(epoch, reference)
	value, err := s.store.Get(key)
	if value == nil || len(value) > 0 {
		return value, err
	}
	return s.ledger.ReadSharedBlock(key[1:])
}

// scanBlocks visits the epoch's blocks from firstRound in round order. visit may keep encoded.
func (s *blockStore) scanBlocks(epoch uint32, firstRound uint64, visit func(round uint64, encoded []byte) bool) error {
	lower, upper := epochRound{epoch, firstRound}, epochRound{epoch, ^uint64(0)}
	if !lower.isBefore(upper) {
		return nil
	}
	var readError error
	err := s.store.Scan(lower.toKey(), upper.toKey(), func(key, value []byte) bool {
		if value = bytes.Clone(value); len(value) == 0 {
			value, readError = s.ledger.ReadSharedBlock(key[1:])
		}
		return readError == nil && visit(parseEpochRound(key).round, value)
	})
	return cmp.Or(err, readError)
}

func (s *blockStore) getHighestRound(epoch uint32) uint64 {
	var round uint64
	for _, header := range s.highest {
		if header.GetEpoch() == epoch {
			round = max(round, header.GetRound())
		}
	}
	return round
}

// pruneRounds deletes all blocks before firstRetained.
func (s *blockStore) pruneRounds(firstRetained epochRound) error {
	if !s.retained.isBefore(firstRetained) {
		return nil
	}
	batch := s.store.NewBatch()
	batch.DeleteRange(s.retained.toKey(), firstRetained.toKey())
	batch.Put([]byte{keyRetained}, firstRetained.toKey())
	s.retained = firstRetained
	return batch.Commit()
}
