package elision

import (
	"math/bits"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// windowRounds is the number of recent rounds whose digests are kept for each author.
const windowRounds = 256

// digestTable holds the digest of each author's most recently seen block of each recent round.
type digestTable struct {
	mutex   sync.Mutex
	entries [][windowRounds]digestEntry
	// changed is closed by the next record. It is nil while nobody waits.
	changed chan struct{}
}

type digestEntry struct {
	epoch  uint32
	round  uint64
	digest [32]byte
}

func newDigestTable(replicaCount int) *digestTable {
	return &digestTable{entries: make([][windowRounds]digestEntry, replicaCount)}
}

func (t *digestTable) recordDigest(verified *block.Block) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries[verified.Author][verified.Round%windowRounds] = digestEntry{verified.Epoch, verified.Round, verified.Digest}
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// waitForReferences returns the references of the authors in the bit mask, in author order.
func (t *digestTable) waitForReferences(epoch uint32, round, authors uint64, timeout time.Duration) ([]*wire.BlockReference, bool) {
	if bits.Len64(authors) > len(t.entries) {
		return nil, false
	}
	references, changed := t.findReferences(epoch, round, authors)
	if changed == nil {
		return references, true
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for changed != nil {
		select {
		case <-changed:
			references, changed = t.findReferences(epoch, round, authors)
		case <-timer.C:
			return nil, false
		}
	}
	return references, true
}

// findReferences returns either all references, or a channel that is closed at the next change.
func (t *digestTable) findReferences(epoch uint32, round, authors uint64) ([]*wire.BlockReference, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	references := make([]*wire.BlockReference, 0, bits.OnesCount64(authors))
	for ; authors != 0; authors &= authors - 1 {
		author := bits.TrailingZeros64(authors)
		entry := t.entries[author][round%windowRounds]
		if entry.epoch != epoch || entry.round != round {
			if t.changed == nil {
				t.changed = make(chan struct{})
			}
			return nil, t.changed
		}
		references = append(references, block.Reference{Round: round, Author: author, Digest: entry.digest}.ToWire())
	}
	return references, nil
}
