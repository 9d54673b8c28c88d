package rowstore

import (
	"fmt"
	"sync/atomic"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Store adds one pending write batch and the manifest to a kv.Store. Only the methods of kv.Store are safe for concurrent use.
type Store struct {
	kv.Store
	// Manifest is the working copy, which CommitWithManifest stores.
	Manifest *wire.LedgerManifest
	// MayHaveGaps is true whenever the stored manifest lists a gap. It is safe for concurrent use.
	MayHaveGaps *atomic.Bool
	batch       kv.Batch
}

// Open loads the manifest of store, or creates an empty one.
func Open(store kv.Store) (*Store, error) {
	value, err := store.Get([]byte{prefixManifest})
	if err != nil {
		return nil, err
	}
	manifest := &wire.LedgerManifest{}
	if value == nil {
		manifest.Version = FormatVersion
	} else if err := manifest.UnmarshalVT(value); err != nil {
		return nil, fmt.Errorf("decode the ledger manifest: %w", err)
	}
	if manifest.Version != FormatVersion {
		return nil, fmt.Errorf("the ledger has format version %d; this release reads version %d", manifest.Version, FormatVersion)
	}
	opened := &Store{Store: store, Manifest: manifest, MayHaveGaps: new(atomic.Bool)}
	opened.MayHaveGaps.Store(len(manifest.Gaps) > 0)
	return opened, nil
}

// GetBatch returns the pending batch.
func (s *Store) GetBatch() kv.Batch {
	if s.batch == nil {
		s.batch = s.NewBatch()
	}
	return s.batch
}

// CommitBatch commits the pending batch, if there is one. It does not sync.
func (s *Store) CommitBatch() error {
	batch := s.batch
	if batch == nil {
		return nil
	}
	s.batch = nil
	return batch.Commit()
}

// CommitWithManifest adds the manifest to the pending batch and commits it.
func (s *Store) CommitWithManifest() error {
	s.GetBatch().Put([]byte{prefixManifest}, wire.Encode(s.Manifest))
	hasGaps := len(s.Manifest.Gaps) > 0
	s.MayHaveGaps.CompareAndSwap(false, hasGaps)
	if err := s.CommitBatch(); err != nil {
		return err
	}
	s.MayHaveGaps.Store(hasGaps)
	return nil
}
