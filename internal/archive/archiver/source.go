package archiver

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// Source is the part of client.Client that the archiver uses. It verifies what it returns.
type Source interface {
	GetLogSize(ctx context.Context, committee int) (uint64, error)
	ReadLog(ctx context.Context, committee int, firstIndex uint64, maxCount int) ([]verify.Event, error)
	ListNodeHealth() [][]client.NodeHealth
	GetLossAcceptance(committee int) []byte
	GetVerifier() *verify.Verifier
	GetAdminStatus(ctx context.Context, committee int) (record.Status, error)
	ReadSnapshot(ctx context.Context, committee int, knownCommitIndex uint64) (note, body []byte, err error)
	ListAuditStates(ctx context.Context, committee int, recordIndexes []uint64, logSize uint64) ([]client.AuditState, error)
	FetchAudits(ctx context.Context, committee int, requests []client.AuditRequest) ([]*verify.AuditBundle, error)
	GetFullHistory(ctx context.Context, claimID string) (*client.History, error)
	NewRationaleReader(committee, cacheBytes int, decodeSegment client.SegmentDecoder, splitSegment client.SegmentSplitter) *client.RationaleReader
}

func decodeSegment(segment []byte, loadDictionary func(uint64, [32]byte) ([]byte, error)) ([][]byte, error) {
	return codec.ListTexts(segment, func(locator codec.Locator) ([]byte, error) { return loadDictionary(locator.Segment, locator.Digest) })
}

// errLogChanged ends the tasks of a writer, which then opens its bucket again.
var errLogChanged = errors.New("the log generation or the owner of the bucket has changed")

// readRecords returns 1 to maxCount records of the writer's generation, and the checkpoint of the last.
func (w *writer) readRecords(ctx context.Context, firstIndex uint64, maxCount int) ([]verify.Event, checkpoint.Checkpoint, error) {
	events, err := w.Source.ReadLog(ctx, w.committee, firstIndex, maxCount)
	if err != nil {
		return nil, checkpoint.Checkpoint{}, err
	}
	certified, err := checkpoint.ParseUnverified([]byte(events[len(events)-1].Certificate.Checkpoint))
	if err == nil && certified.Generation != w.generation {
		err = errLogChanged
	}
	return events, certified, err
}

func (w *writer) readCertificate(ctx context.Context, index uint64) (*verify.Certificate, checkpoint.Checkpoint, error) {
	events, certified, err := w.readRecords(ctx, index, 1)
	if err != nil {
		return nil, certified, err
	}
	return &events[0].Certificate, certified, nil
}

// computeRoot returns the root of the cluster's first size records.
func (w *writer) computeRoot(ctx context.Context, size uint64) ([32]byte, error) {
	last, certified, err := w.readCertificate(ctx, size-1)
	if err != nil {
		return [32]byte{}, err
	}
	prefix := merklelog.ExtractPrefix(last.Index, last.InclusionProof, certified.Size)
	prefix.Append(last.Record)
	return prefix.GetRoot(), nil
}

// fetchSubtreeRoot returns the root of the perfect subtree [first, end), which the proof of its last record contains.
func (w *writer) fetchSubtreeRoot(ctx context.Context, first, end uint64) ([32]byte, error) {
	if root, found := w.subtreeRoots.Get([2]uint64{first, end}); found {
		return root, nil
	}
	last, certified, err := w.readCertificate(ctx, end-1)
	if err != nil {
		return [32]byte{}, err
	}
	for _, subtree := range merklelog.ListSubtrees(last.Record, last.Index, last.InclusionProof, certified.Size) {
		if subtree.First == first && subtree.End == end {
			w.subtreeRoots.Add([2]uint64{first, end}, subtree.Root)
			return subtree.Root, nil
		}
	}
	return [32]byte{}, fmt.Errorf("the records [%d, %d) are not a subtree", first, end)
}

// buildUpperTile returns the roots of rootCount consecutive subtrees of subtreeSize records from first on.
func (w *writer) buildUpperTile(ctx context.Context, first, subtreeSize uint64, rootCount int) ([]byte, error) {
	content, positions := make([]byte, rootCount*tlog.HashSize), make([]uint64, rootCount)
	for position := range positions {
		positions[position] = uint64(position)
	}
	return content, runConcurrently(ctx, positions, func(ctx context.Context, position uint64) error {
		root, err := w.fetchSubtreeRoot(ctx, first+position*subtreeSize, first+(position+1)*subtreeSize)
		copy(content[position*tlog.HashSize:], root[:])
		return err
	})
}

// buildTile derives any tile from at most 256 records of the cluster, and from nothing in the bucket.
func (w *writer) buildTile(ctx context.Context, tile tlog.Tile) (content []byte, err error) {
	first, end := archive.GetTileRange(tile)
	if tile.L > 0 {
		return w.buildUpperTile(ctx, first, (end-first)/uint64(tile.W), tile.W)
	}
	for first < end {
		events, _, err := w.readRecords(ctx, first, int(end-first))
		if err != nil {
			return nil, err
		}
		for _, event := range events {
			if tile.L == archive.BundleLevel {
				content = archive.AppendRecord(content, event.Certificate.Record)
			} else {
				content = append(content, new(tlog.RecordHash(event.Certificate.Record))[:]...)
			}
		}
		first += uint64(len(events))
	}
	return content, nil
}
