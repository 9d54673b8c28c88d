// Package eviction lets a node rely on the archive for old claims, votes and rationales. Its Verifier reads them back
// before any node deletes them, and Buckets reads them afterwards. It only reads the buckets, and trusts no object.
package eviction

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/verify"
)

const (
	hedgeDelay = 500 * time.Millisecond
	// maxSealedBytes bounds what clients' reads hold of one bucket before they decode it. It is about 300 typical bundles.
	maxSealedBytes = 32 << 20
	// maxConcurrentDecodings bounds the processors that those reads use, and the memory of decompressed bundles.
	maxConcurrentDecodings = 4
)

// errOpenTally wraps bucket.ErrNotFound, because the final bundle is not in the archive yet.
var errOpenTally = fmt.Errorf("the archived tally may lack later votes, so %w", bucket.ErrNotFound)

// Buckets reads the audit bundles of one committee. It is safe for concurrent use.
type Buckets struct {
	committee  int
	openBucket bucket.Opener
	verifier   *verify.Verifier
	// decodings limits the reads of clients, and batches those of the Verifier.
	decodings, batches *semaphore.Weighted

	mutex   sync.Mutex
	sources map[string]source
}

type source struct {
	objects  bucket.Reader
	evidence *archive.EvidenceReader
	// sealedBytes is not shared, so that a stalled bucket delays no read of another.
	sealedBytes *semaphore.Weighted
}

// NewBuckets sends no request.
func NewBuckets(config *cluster.Config, committee int, openBucket bucket.Opener) (*Buckets, error) {
	verifier, err := verify.New(config)
	return &Buckets{
		committee: committee, openBucket: openBucket, verifier: verifier, sources: map[string]source{},
		decodings: semaphore.NewWeighted(maxConcurrentDecodings), batches: semaphore.NewWeighted(maxConcurrentBatches),
	}, err
}

// AdoptEpochs takes the chain whose certificates the events of the node share.
func (b *Buckets) AdoptEpochs(chain *epochchain.Chain) { chain.ShareEpochs(b.verifier) }

func (b *Buckets) openSource(url string) (source, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if opened, found := b.sources[url]; found {
		return opened, nil
	}
	objects, err := b.openBucket(url)
	if err != nil {
		return source{}, err
	}
	b.sources[url] = source{objects, archive.NewEvidenceReader(objects, b.committee), semaphore.NewWeighted(maxSealedBytes)}
	return b.sources[url], nil
}

// packSet reads each index once. An index changes with late votes and erasures, so a set serves only one call.
type packSet struct {
	buckets *Buckets
	// ctx limits the reads of indexes, which outlast the read of a bundle that another bucket has supplied.
	ctx context.Context
	// packs maps a packKey to a function that opens the pack once.
	packs sync.Map
}

type packKey struct {
	url        string
	firstIndex uint64
}

// openFinalPack returns the pack of event, unless its tally was archived while it was open.
func (s *packSet) openFinalPack(url string, event *verify.Event) (*archive.Pack, source, error) {
	opened, err := s.buckets.openSource(url)
	if err != nil {
		return nil, opened, err
	}
	index := event.Certificate.Index
	openPack, _ := s.packs.LoadOrStore(packKey{url, archive.GetBundleStart(index)}, sync.OnceValues(func() (*archive.Pack, error) {
		return opened.evidence.OpenPack(s.ctx, index)
	}))
	pack, err := openPack.(func() (*archive.Pack, error))()
	if err != nil {
		return nil, opened, err
	}
	return pack, opened, checkClosed(pack, event)
}

func checkClosed(pack *archive.Pack, event *verify.Event) error {
	if slot := pack.FindSlot(event.Certificate.Index, event.Certificate.Record); slot != nil && slot.IsOpen {
		return fmt.Errorf("%s: record %d: %w", pack.GetIndexKey(), event.Certificate.Index, errOpenTally)
	}
	return nil
}
