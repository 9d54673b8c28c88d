package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/verify"
)

const (
	// batchBytes holds about 38 typical claims. Only a batch of one record exceeds it.
	batchBytes        = 4 << 20
	maxBatchDownloads = 8
)

type batchBuffer struct {
	sealed []byte
	texts  TextBuffer
}

var batchBuffers = sync.Pool{New: func() any { return &batchBuffer{sealed: make([]byte, batchBytes)} }}

// AuditBatch holds the extents of several records of a pack. It is not safe for concurrent use.
type AuditBatch struct {
	Pack *Pack

	buffer *batchBuffer
	// hasFailed means that an abandoned request may still write to buffer.
	hasFailed    bool
	extents      map[extentRange][]byte
	dictionaries map[string][]byte
}

type extentRange struct {
	part           string
	offset, length int64
}

func (e Extent) getRange() extentRange { return extentRange{e.Part, e.Offset, e.Length} }

func (p *Pack) listExtents(event *verify.Event) []Extent {
	if slot := p.Slots[event.Certificate.Index]; slot != nil {
		return slot.Extents
	}
	return nil
}

// CountBatchEvents returns the length of the longest prefix of events that fits a batch, and at least 1.
func (p *Pack) CountBatchEvents(events []*verify.Event) int {
	var byteCount int64
	for position, event := range events {
		for _, extent := range p.listExtents(event) {
			byteCount += extent.Length
		}
		if byteCount > batchBytes {
			return max(1, position)
		}
	}
	return len(events)
}

// DownloadBatch sends one request for each run of adjacent extents of events. It omits what exceeds a batch, and
// what a request has failed to supply. GetAudit reads those singly, so that an error names the record that it concerns.
func (p *Pack) DownloadBatch(ctx context.Context, events []*verify.Event) *AuditBatch {
	var (
		batch     = &AuditBatch{Pack: p, buffer: batchBuffers.Get().(*batchBuffer), extents: map[extentRange][]byte{}, dictionaries: map[string][]byte{}}
		unused    = batch.buffer.sealed
		extents   []Extent
		mutex     sync.Mutex
		downloads errgroup.Group
	)
	for _, event := range events {
		extents = append(extents, p.listExtents(event)...)
	}
	downloads.SetLimit(maxBatchDownloads)
	if len(extents) > 0 {
		name := extents[0].Dictionary
		downloads.Go(func() error {
			if stored, err := p.readDictionary(ctx, name); err == nil {
				batch.dictionaries[name] = stored
			}
			return nil
		})
	}
	for _, run := range splitIntoRuns(extents) {
		first, last := run[0], run[len(run)-1]
		length := last.Offset + last.Length - first.Offset
		if length > int64(len(unused)) {
			continue
		}
		content := unused[:length]
		unused = unused[length:]
		downloads.Go(func() error {
			err := p.reader.objects.GetRange(ctx, p.GetPartKey(first.Part), first.Offset, content)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				batch.hasFailed = true
				return nil
			}
			for _, extent := range run {
				batch.extents[extent.getRange()] = content[extent.Offset-first.Offset:][:extent.Length]
			}
			return nil
		})
	}
	_ = downloads.Wait()
	return batch
}

// splitIntoRuns sorts extents, and returns the runs of those that are adjacent in one part.
func splitIntoRuns(extents []Extent) (runs [][]Extent) {
	slices.SortFunc(extents, func(left, right Extent) int {
		return cmp.Or(cmp.Compare(left.Part, right.Part), cmp.Compare(left.Offset, right.Offset))
	})
	start := 0
	for position, extent := range extents {
		if end := position + 1; end == len(extents) || extents[end].Part != extent.Part || extents[end].Offset != extent.Offset+extent.Length {
			runs, start = append(runs, extents[start:end]), end
		}
	}
	return runs
}

// GetAudit is Pack.DownloadAudit for the record of event. The result is valid until Release.
func (b *AuditBatch) GetAudit(ctx context.Context, event *verify.Event) (*SealedAudit, error) {
	sealed, err := b.Pack.locateAudit(event.Certificate.Index, event.Certificate.Record)
	if err != nil {
		return nil, err
	}
	sealed.decided = event.Record.Decision
	if err := b.fillAudit(ctx, sealed); err != nil {
		return nil, fmt.Errorf("record %d: %w", sealed.recordIndex, err)
	}
	return sealed, nil
}

func (b *AuditBatch) fillAudit(ctx context.Context, sealed *SealedAudit) (err error) {
	name := sealed.slot.Extents[0].Dictionary
	if sealed.dictionary = b.dictionaries[name]; sealed.dictionary == nil {
		if sealed.dictionary, err = b.Pack.readDictionary(ctx, name); err != nil {
			return err
		}
		b.dictionaries[name] = sealed.dictionary
	}
	for position, extent := range sealed.slot.Extents {
		if sealed.extents[position] = b.extents[extent.getRange()]; sealed.extents[position] == nil {
			if sealed.extents[position], err = b.Pack.readTruncatedExtent(ctx, extent); err != nil {
				return err
			}
		}
	}
	if sealed.decided != nil {
		sealed.policy, err = b.Pack.readPolicy(ctx, sealed.decided.PolicyDigest)
	}
	return err
}

// GetTextBuffer returns a buffer that is valid until Release.
func (b *AuditBatch) GetTextBuffer() *TextBuffer { return &b.buffer.texts }

// Release lets a later batch reuse the memory. It must be called once.
func (b *AuditBatch) Release() {
	if !b.hasFailed {
		batchBuffers.Put(b.buffer)
	}
	b.buffer, b.extents = nil, nil
}
