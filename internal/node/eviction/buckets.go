// Package eviction lets a node rely on the archive for old claims, votes and rationales. Its Verifier reads them back
// before any node deletes them, and Buckets reads them afterwards. It only reads the buckets, and trusts no object.
package eviction

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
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
	decodings  *semaphore.Weighted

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
	return &Buckets{committee: committee, openBucket: openBucket, verifier: verifier, decodings: semaphore.NewWeighted(maxConcurrentDecodings), sources: map[string]source{}}, err
}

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

// packSet reads each index once. An index changes with late votes and erasures, so a set serves only one call or page.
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
	if slot := pack.FindSlot(index, event.Certificate.Record); slot != nil && slot.IsOpen {
		return nil, opened, fmt.Errorf("%s: record %d: %w", pack.GetIndexKey(), index, errOpenTally)
	}
	return pack, opened, nil
}

// verifyBundle checks the rationales of the bundle too.
func (b *Buckets) verifyBundle(pack *archive.Pack, event *verify.Event, bundle *verify.AuditBundle) error {
	if err := b.verifier.VerifyRecordAudit(event, bundle); err != nil {
		return fmt.Errorf("%s: record %d: %w: %w", pack.GetIndexKey(), event.Certificate.Index, archive.ErrCorrupt, err)
	}
	return nil
}

// ReadAudit returns the verified bundle of event, with its rationales, from the first of urls to supply it.
func (b *Buckets) ReadAudit(ctx context.Context, urls []string, event *verify.Event) (*verify.AuditBundle, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return (&packSet{buckets: b, ctx: ctx}).readAudit(urls, event, archive.WithRationales)
}

// ReadAudits concurrently reads the verified bundles of events, and omits their rationales. An element is nil if no bucket supplies it.
func (b *Buckets) ReadAudits(ctx context.Context, urls []string, events []*verify.Event) []*verify.AuditBundle {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	packs, bundles := &packSet{buckets: b, ctx: ctx}, make([]*verify.AuditBundle, len(events))
	var reads sync.WaitGroup
	for position, event := range events {
		reads.Go(func() { bundles[position], _ = packs.readAudit(urls, event, archive.WithoutRationales) })
	}
	reads.Wait()
	return bundles
}

// readAudit asks the next bucket when one fails, or has not answered within hedgeDelay.
func (s *packSet) readAudit(urls []string, event *verify.Event, selection archive.Selection) (*verify.AuditBundle, error) {
	type outcome struct {
		bundle *verify.AuditBundle
		err    error
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	outcomes, failures := make(chan outcome, len(urls)), []error(nil)
	for startedCount := 0; len(failures) < len(urls); {
		if startedCount < len(urls) {
			go func(url string) {
				bundle, err := s.readCopy(ctx, url, event, selection)
				outcomes <- outcome{bundle, err}
			}(urls[startedCount])
			startedCount++
		}
		select {
		case finished := <-outcomes:
			if finished.err == nil {
				return finished.bundle, nil
			}
			failures = append(failures, finished.err)
		case <-time.After(hedgeDelay):
		}
	}
	return nil, errors.Join(failures...)
}

func (s *packSet) readCopy(ctx context.Context, url string, event *verify.Event, selection archive.Selection) (*verify.AuditBundle, error) {
	pack, opened, err := s.openFinalPack(url, event)
	if err != nil {
		return nil, err
	}
	if slot := pack.Slots[event.Certificate.Index]; slot != nil {
		byteCount := min(slot.CountBytes(), maxSealedBytes)
		if err := opened.sealedBytes.Acquire(ctx, byteCount); err != nil {
			return nil, err
		}
		defer opened.sealedBytes.Release(byteCount)
	}
	sealed, err := pack.DownloadAudit(ctx, event.Certificate.Index, event.Certificate.Record)
	if err != nil {
		return nil, err
	}
	if err := s.buckets.decodings.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.buckets.decodings.Release(1)
	bundle, err := sealed.OpenBundle(selection)
	if err != nil {
		return nil, err
	}
	return bundle, s.buckets.verifyBundle(pack, event, bundle)
}

// hasSecondCopy reports whether the loss of one object or credential leaves a copy.
func (b *Buckets) hasSecondCopy(ctx context.Context, urls []string) (bool, error) {
	if len(urls) != 1 {
		return len(urls) > 1, nil
	}
	opened, err := b.openSource(urls[0])
	if err != nil {
		return false, err
	}
	return opened.objects.IsVersioned(ctx)
}
