// Package eviction lets a node rely on the archive for old claims, votes and rationales. Its Verifier reads them back
// before any node deletes them, and Buckets reads them afterwards. It only reads the buckets, and trusts no object.
package eviction

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/verify"
)

const hedgeDelay = 500 * time.Millisecond

// errOpenTally wraps bucket.ErrNotFound, because the final bundle is not in the archive yet.
var errOpenTally = fmt.Errorf("the archived tally may lack later votes, so %w", bucket.ErrNotFound)

// Buckets reads the audit bundles of one committee. It is safe for concurrent use.
type Buckets struct {
	committee int
	verifier  *verify.Verifier

	mutex   sync.Mutex
	sources map[string]source
}

type source struct {
	objects  bucket.Reader
	evidence *archive.EvidenceReader
}

// NewBuckets sends no request.
func NewBuckets(config *cluster.Config, committee int) (*Buckets, error) {
	verifier, err := verify.New(config)
	return &Buckets{committee: committee, verifier: verifier, sources: map[string]source{}}, err
}

func (b *Buckets) openSource(url string) (source, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if opened, found := b.sources[url]; found {
		return opened, nil
	}
	objects, err := bucket.Open(url)
	if err != nil {
		return source{}, err
	}
	b.sources[url] = source{objects, archive.NewEvidenceReader(objects, b.committee)}
	return b.sources[url], nil
}

func (b *Buckets) openPack(ctx context.Context, url string, recordIndex uint64) (*archive.Pack, error) {
	opened, err := b.openSource(url)
	if err != nil {
		return nil, err
	}
	return opened.evidence.OpenPack(ctx, recordIndex)
}

// readFinalBundle does not verify the bundle.
func readFinalBundle(ctx context.Context, pack *archive.Pack, event *verify.Event) (*verify.AuditBundle, error) {
	index, encoded := event.Certificate.Index, event.Certificate.Record
	if slot := pack.FindSlot(index, encoded); slot != nil && slot.IsOpen {
		return nil, fmt.Errorf("%s: record %d: %w", pack.GetIndexKey(), index, errOpenTally)
	}
	return pack.ReadAudit(ctx, index, encoded)
}

// verifyBundle checks the rationales of the bundle too.
func (b *Buckets) verifyBundle(pack *archive.Pack, event *verify.Event, bundle *verify.AuditBundle) error {
	if err := b.verifier.VerifyRecordAudit(event, bundle); err != nil {
		return fmt.Errorf("%s: record %d: %w: %w", pack.GetIndexKey(), event.Certificate.Index, archive.ErrCorrupt, err)
	}
	return nil
}

// ReadAudit returns the verified bundle of event, with its rationales, from the first of urls to supply it. It asks
// the next bucket when one fails, or has not answered within hedgeDelay.
func (b *Buckets) ReadAudit(ctx context.Context, urls []string, event *verify.Event) (*verify.AuditBundle, error) {
	type outcome struct {
		bundle *verify.AuditBundle
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, failures := make(chan outcome, len(urls)), []error(nil)
	for startedCount := 0; len(failures) < len(urls); {
		if startedCount < len(urls) {
			go func(url string) {
				pack, err := b.openPack(ctx, url, event.Certificate.Index)
				var bundle *verify.AuditBundle
				if err == nil {
					bundle, err = readFinalBundle(ctx, pack, event)
				}
				if err == nil {
					err = b.verifyBundle(pack, event, bundle)
				}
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
