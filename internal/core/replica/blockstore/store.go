package blockstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const epochRoundKeyLength = 1 + 4 + 8

// buildRoundKey returns the lower bound of the keys of the round's blocks.
func buildRoundKey(e block.EpochRound) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{replicastore.PrefixBlock}, e.Epoch), e.Round)
}

func parseEpochRound(key []byte) block.EpochRound {
	return block.EpochRound{Epoch: binary.BigEndian.Uint32(key[1:]), Round: binary.BigEndian.Uint64(key[5:])}
}

// Store is the block log of one replica. It is not goroutine-safe.
type Store struct {
	store kv.Store
	// highest holds the header of each author's highest block, or nil.
	highest []*wire.BlockHeader
	// headerRows holds the rounds of the stored copies of highest. That of a peer may lag by less than
	// maxHeaderLag rounds while its highest block is not pruned.
	headerRows []block.EpochRound
	self       int
	retained   block.EpochRound
	// certificateCount numbers the rows of acknowledgements, so that a round is read in the order in
	// which it was written. After a loss of more than f disks, the acknowledgements that certify one slot
	// may include a second certificate of another. A replay and a peer must then choose the first one.
	certificateCount uint64
}

// maxHeaderLag spares most blocks a second copy of their header, which is half the size of a block without payload.
const maxHeaderLag = 32

// Open loads the highest headers and the pruning point from store. self is the index of the replica that owns it.
func Open(store kv.Store, replicaCount, self int) (*Store, error) {
	s := &Store{store: store, self: self, highest: make([]*wire.BlockHeader, replicaCount), headerRows: make([]block.EpochRound, replicaCount)}
	for author := range s.highest {
		encoded, err := store.Get([]byte{replicastore.PrefixHeader, byte(author)})
		if err != nil {
			return nil, err
		}
		if encoded != nil {
			s.highest[author] = &wire.BlockHeader{}
			if err := s.highest[author].UnmarshalVT(encoded); err != nil {
				return nil, fmt.Errorf("stored header of replica %d is corrupt: %w", author, err)
			}
			s.headerRows[author] = block.GetHeaderRound(s.highest[author])
			if err := s.loadNewerHeader(author); err != nil {
				return nil, err
			}
		}
	}
	retained, err := store.Get([]byte{replicastore.KeyRetained})
	if len(retained) == epochRoundKeyLength {
		s.retained = parseEpochRound(retained)
	}
	return s, err
}

// loadNewerHeader raises highest to the author's last block within maxHeaderLag of its header row.
func (s *Store) loadNewerHeader(author int) error {
	row := s.headerRows[author]
	for round := row.Round + maxHeaderLag - 1; round > row.Round && block.GetHeaderRound(s.highest[author]) == row; round-- {
		lower := buildBlockKey(row.Epoch, block.Reference{Round: round, Author: author})
		upper := buildBlockKey(row.Epoch, block.Reference{Round: round, Author: author + 1})
		if err := s.scanRows(lower, upper, func(_ block.RoundCertificate, blocks []*block.Block) {
			if len(blocks) > 0 {
				s.highest[author] = blocks[0].Header
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) putHeader(batch kv.Batch, author int) {
	batch.Put([]byte{replicastore.PrefixHeader, byte(author)}, wire.Encode(s.highest[author]))
	s.headerRows[author] = block.GetHeaderRound(s.highest[author])
}

func buildBlockKey(epoch uint32, reference block.Reference) []byte {
	return append([]byte{replicastore.PrefixBlock}, block.BuildID(epoch, reference)...)
}

// certificateMarker follows the round in the key of a row of acknowledgements. The key of a block
// has the high byte of its author there, which is 0.
const certificateMarker = 0xff

func buildCertificateKey(round block.EpochRound, rowNumber uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buildRoundKey(round), certificateMarker), rowNumber)
}

// AddBlocks stores certificates and blocks atomically, without a sync.
func (s *Store) AddBlocks(certificates []block.RoundCertificate, blocks []*block.Block) error {
	if len(certificates)+len(blocks) == 0 {
		return nil
	}
	batch := s.store.NewBatch()
	for _, certificate := range certificates {
		batch.Put(buildCertificateKey(block.EpochRound{Epoch: certificate[0].Epoch, Round: certificate[0].Round}, s.certificateCount), wire.Encode(certificate.ToWire()))
		s.certificateCount++
	}
	for _, added := range blocks {
		batch.Put(buildBlockKey(added.Epoch, added.Reference), added.Encoded)
		if block.GetHeaderRound(s.highest[added.Author]).IsBefore(block.GetHeaderRound(added.Header)) {
			s.highest[added.Author] = added.Header
			if row := s.headerRows[added.Author]; added.Author == s.self || row.Round == 0 || row.Epoch != added.Epoch || added.Round >= row.Round+maxHeaderLag {
				s.putHeader(batch, added.Author)
			}
		}
	}
	return batch.Commit()
}

// GetBlock returns an encoded block, or nil if it is not stored.
func (s *Store) GetBlock(epoch uint32, reference block.Reference) ([]byte, error) {
	return s.store.Get(buildBlockKey(epoch, reference))
}

// ReadCertificate returns all stored acknowledgements of a round, or nil.
func (s *Store) ReadCertificate(round block.EpochRound) (result block.RoundCertificate, err error) {
	lower, upper := buildCertificateKey(round, 0), buildCertificateKey(round, math.MaxUint64)
	err = s.scanRows(lower, upper, func(certificate block.RoundCertificate, _ []*block.Block) { result = certificate })
	return result, err
}

// ScanRounds visits the stored rounds of one DAG from first, in order. visit may keep its arguments.
func (s *Store) ScanRounds(first block.EpochRound, visit func(block.RoundCertificate, []*block.Block)) error {
	return s.scanRows(buildRoundKey(first), buildRoundKey(block.EpochRound{Epoch: first.Epoch, Round: first.Round + maxStoredRounds}), visit)
}

// maxStoredRounds exceeds the rounds that a DAG keeps, and is below the distance between the DAGs of
// two log generations.
const maxStoredRounds = 1 << 24

func (s *Store) scanRows(lower, upper []byte, visit func(block.RoundCertificate, []*block.Block)) error {
	var current storedRound
	var rowError error
	err := s.store.Scan(lower, upper, func(key, value []byte) bool {
		if round := parseEpochRound(key).Round; round != current.round {
			visit(current.certificate, current.blocks)
			current = storedRound{round: round}
		}
		if err := s.decodeRow(&current, key, bytes.Clone(value)); err != nil {
			rowError = fmt.Errorf("read stored round %d: %w", current.round, err)
		}
		return rowError == nil
	})
	if err = cmp.Or(err, rowError); err == nil {
		visit(current.certificate, current.blocks)
	}
	return err
}

type storedRound struct {
	round       uint64
	certificate block.RoundCertificate
	blocks      []*block.Block
}

func (s *Store) decodeRow(target *storedRound, key, value []byte) error {
	if key[epochRoundKeyLength] == certificateMarker {
		// A DAG is scanned before any row is added to it.
		s.certificateCount = max(s.certificateCount, binary.BigEndian.Uint64(key[epochRoundKeyLength+1:])+1)
		var message wire.RoundCertificate
		if err := message.UnmarshalVTUnsafe(value); err != nil {
			return err
		}
		certificate, err := block.ParseRoundCertificate(&message, len(s.highest))
		target.certificate = append(target.certificate, certificate...)
		return err
	}
	decoded, err := block.Decode(value)
	target.blocks = append(target.blocks, decoded)
	return err
}

// PruneRounds deletes all blocks before firstRetained.
func (s *Store) PruneRounds(firstRetained block.EpochRound) error {
	if !s.retained.IsBefore(firstRetained) {
		return nil
	}
	batch := s.store.NewBatch()
	for author, header := range s.highest {
		if block.GetHeaderRound(header) != s.headerRows[author] {
			s.putHeader(batch, author)
		}
	}
	batch.DeleteRange(buildRoundKey(s.retained), buildRoundKey(firstRetained))
	batch.Put([]byte{replicastore.KeyRetained}, buildRoundKey(firstRetained))
	s.retained = firstRetained
	return batch.Commit()
}

// GetHighestHeader returns the header of the highest block of author that was ever stored, or nil.
func (s *Store) GetHighestHeader(author int) *wire.BlockHeader { return s.highest[author] }

// GetFirstRetained returns the round before which all blocks are pruned.
func (s *Store) GetFirstRetained() block.EpochRound { return s.retained }
