package archiver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
)

// otherBucket keeps the connections to a bucket that a writer only reads.
type otherBucket struct {
	url     string
	mutex   sync.Mutex
	objects bucket.Reader
}

func (b *otherBucket) openObjects(open bucket.Opener) (bucket.Reader, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.objects == nil {
		opened, err := open(b.url)
		if err != nil {
			return nil, err
		}
		b.objects = opened
	}
	return b.objects, nil
}

// otherPacks opens one pack in the committee's other buckets when it is first needed.
type otherPacks struct {
	writer *writer
	// recordIndex is that of any record of the pack.
	recordIndex uint64

	packs    []*archive.Pack
	isOpened bool
	// err is the first failed request. A bucket that has failed may hold anything, whereas a corrupt index holds nothing.
	err error
}

func (o *otherPacks) listPacks(ctx context.Context) []*archive.Pack {
	if o.isOpened {
		return o.packs
	}
	o.isOpened = true
	for _, other := range o.writer.otherBuckets {
		objects, err := other.openObjects(o.writer.OpenBucket)
		var pack *archive.Pack
		if err == nil {
			pack, err = archive.NewEvidenceReader(objects, o.writer.committee).OpenPack(ctx, o.recordIndex)
		}
		if err == nil {
			o.packs = append(o.packs, pack)
		} else if !errors.Is(err, archive.ErrCorrupt) {
			o.addFailure(err)
		}
	}
	return o.packs
}

// addFailure takes the result of a request.
func (o *otherPacks) addFailure(err error) {
	if err != nil {
		o.err = cmp.Or(o.err, fmt.Errorf("another bucket has failed: %w", err))
	}
}

// listsMoreEvidence reports whether the index of another bucket states more of the record at recordIndex than slot does.
func (o *otherPacks) listsMoreEvidence(ctx context.Context, recordIndex uint64, slot *archive.Slot) bool {
	return slices.ContainsFunc(o.listPacks(ctx), func(pack *archive.Pack) bool {
		other := pack.Slots[recordIndex]
		return other != nil && bytes.Equal(other.RecordHash, slot.RecordHash) && slot.LacksEvidenceOf(other)
	})
}
