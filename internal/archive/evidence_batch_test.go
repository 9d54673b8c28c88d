package archive

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/verify"
)

type rangeCounter struct {
	bucket.Bucket
	requestCount atomic.Int32
}

func (c *rangeCounter) GetRange(ctx context.Context, key string, offset int64, content []byte) error {
	c.requestCount.Add(1)
	return c.Bucket.GetRange(ctx, key, offset, content)
}

const testExtentBytes = 100 << 10

// newTestPack returns a pack with one part, which has the extents of the first storedCount of its 100 records. Each byte is the record's index.
func newTestPack(t *testing.T, storedCount int) (_ *Pack, _ *rangeCounter, events []*verify.Event) {
	objects, err := bucket.Open("file://" + t.TempDir())
	require.NoError(t, err)
	counter := &rangeCounter{Bucket: objects}
	pack := &Pack{Index: Index{Slots: map[uint64]*Slot{}}, reader: NewEvidenceReader(counter, 0), directory: "pack"}
	var part []byte
	for index := range uint64(100) {
		event := &verify.Event{Certificate: verify.Certificate{Index: index, Record: []byte{byte(index)}}}
		pack.Slots[index] = NewSlot(event.Certificate.Record)
		pack.Slots[index].Extents = []Extent{{Part: "part", Offset: int64(len(part)), Length: testExtentBytes}}
		events, part = append(events, event), append(part, bytes.Repeat(event.Certificate.Record, testExtentBytes)...)
	}
	require.NoError(t, objects.Put(t.Context(), pack.GetPartKey("part"), part[:storedCount*testExtentBytes], bucket.Absent))
	return pack, counter, events
}

// listIntactExtents returns the indexes of the events whose extent a batch supplies whole.
func listIntactExtents(t *testing.T, pack *Pack, events []*verify.Event) (indexes []uint64) {
	for len(events) > 0 {
		count := pack.CountBatchEvents(events)
		batch := pack.DownloadBatch(t.Context(), events[:count])
		for _, event := range events[:count] {
			sealed, err := batch.GetAudit(t.Context(), event)
			require.NoError(t, err)
			if bytes.Equal(sealed.extents[0], bytes.Repeat(event.Certificate.Record, testExtentBytes)) {
				indexes = append(indexes, event.Certificate.Index)
			}
		}
		batch.Release()
		events = events[count:]
	}
	return indexes
}

func TestBatchesReadAdjacentExtentsWithOneRequest(t *testing.T) {
	pack, counter, events := newTestPack(t, 100)
	require.Len(t, listIntactExtents(t, pack, events), 100)
	require.EqualValues(t, 3, counter.requestCount.Swap(0))
	require.Equal(t, []uint64{8, 7, 20}, listIntactExtents(t, pack, []*verify.Event{events[8], events[7], events[20]}))
	require.EqualValues(t, 2, counter.requestCount.Load())
}

func TestTruncatedPartFailsOnlyTheRecordsThatItLacks(t *testing.T) {
	intact, _, events := newTestPack(t, 100)
	require.Len(t, listIntactExtents(t, intact, events[:5]), 5, "this leaves the right bytes in a pooled buffer")
	truncated, _, _ := newTestPack(t, 3)
	require.Equal(t, []uint64{0, 1, 2}, listIntactExtents(t, truncated, events[:5]))
}

func TestPartWithADamagedNameIsMissing(t *testing.T) {
	pack, _, _ := newTestPack(t, 1)
	for _, name := range []string{"", ".", "..", "part/x", "pa\x00rt", strings.Repeat("A", 300)} {
		_, err := pack.readTruncatedExtent(t.Context(), Extent{Part: name, Length: 1})
		require.ErrorIs(t, err, bucket.ErrNotFound, "%q", name)
	}
}

func TestCopiesHaveTheSameContentOnlyIfEveryInputOfTheirDecodingIsEqual(t *testing.T) {
	newAudit := func() *SealedAudit {
		extents := []Extent{{Part: "a", Key: []byte{1}, Dictionary: "d"}, {Part: "a", Key: []byte{2}}}
		return &SealedAudit{slot: &Slot{Extents: extents}, extents: [][]byte{{3}, {4}}, dictionary: []byte{5}, policy: []byte{6}}
	}
	moved := newAudit()
	moved.slot.Extents[0].Part, moved.slot.Extents[0].Offset, moved.slot.Extents[0].Dictionary = "b", 9, "e"
	require.True(t, moved.hasSameContent(newAudit()))
	for name, editAudit := range map[string]func(*SealedAudit){
		"key":               func(s *SealedAudit) { s.slot.Extents[1].Key[0]++ },
		"ciphertext":        func(s *SealedAudit) { s.extents[1][0]++ },
		"dictionary":        func(s *SealedAudit) { s.dictionary[0]++ },
		"use of dictionary": func(s *SealedAudit) { s.slot.Extents[1].Dictionary = "d" },
		"policy":            func(s *SealedAudit) { s.policy[0]++ },
		"order":             func(s *SealedAudit) { slices.Reverse(s.slot.Extents); slices.Reverse(s.extents) },
		"count":             func(s *SealedAudit) { s.slot.Extents, s.extents = s.slot.Extents[:1], s.extents[:1] },
	} {
		edited := newAudit()
		editAudit(edited)
		require.False(t, edited.hasSameContent(newAudit()), name)
	}
}
