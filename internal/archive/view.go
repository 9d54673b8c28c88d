package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/verify"
)

// View is a Log as of one certified checkpoint. It is safe for concurrent use.
type View struct {
	*Log
	Checkpoint checkpoint.Checkpoint
	// Version is that of the checkpoint object.
	Version bucket.Version

	note   string
	epochs []verify.Certificate
}

// readTile returns the unverified content of tile, and the tile that holds it. The archiver deletes a partial tile once the full one exists.
func (v *View) readTile(ctx context.Context, tile tlog.Tile, maxBytes int64) (content []byte, stored tlog.Tile, err error) {
	content, _, err = v.objects.Get(ctx, v.GetTileKey(tile), maxBytes)
	if errors.Is(err, bucket.ErrNotFound) {
		if content, err := v.readInheritedTile(ctx, tile, maxBytes); !errors.Is(err, bucket.ErrNotFound) {
			return content, tile, err
		}
	}
	if errors.Is(err, bucket.ErrNotFound) && tile.W < BundleSize {
		full := tile
		full.W = BundleSize
		if content, _, err := v.objects.Get(ctx, v.GetTileKey(full), maxBytes); !errors.Is(err, bucket.ErrNotFound) {
			return content, full, err
		}
	}
	return content, tile, err
}

// hashReader is the tlog.HashReader of one operation on a View. It returns only hashes that the checkpoint proves.
type hashReader struct {
	ctx           context.Context
	view          *View
	verifiedTiles map[tlog.Tile][]byte
	// unverifiedKeys names the tiles that have been read but have not passed verification.
	unverifiedKeys []string
}

func (v *View) newHashReader(ctx context.Context) *hashReader {
	return &hashReader{ctx: ctx, view: v, verifiedTiles: map[tlog.Tile][]byte{}}
}

func (r *hashReader) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	tree := tlog.Tree{N: int64(r.view.Checkpoint.Size), Hash: r.view.Checkpoint.Root}
	hashes, err := tlog.TileHashReader(tree, r).ReadHashes(indexes)
	if err != nil && len(r.unverifiedKeys) > 0 {
		return nil, newCorruptError(strings.Join(r.unverifiedKeys, " or "), errors.New("its hashes do not yield the root of the checkpoint"))
	}
	return hashes, err
}

// Height, ReadTiles and SaveTiles implement tlog.TileReader.
func (*hashReader) Height() int { return TileHeight }

func (r *hashReader) ReadTiles(tiles []tlog.Tile) ([][]byte, error) {
	var (
		contents = make([][]byte, len(tiles))
		reads    errgroup.Group
		keys     []string
	)
	for position, tile := range tiles {
		if contents[position] = r.verifiedTiles[tile]; contents[position] != nil {
			continue
		}
		keys = append(keys, r.view.GetTileKey(tile))
		reads.Go(func() error {
			content, stored, err := r.view.readTile(r.ctx, tile, BundleSize*tlog.HashSize)
			if err != nil {
				return err
			}
			if len(content) != stored.W*tlog.HashSize {
				return newCorruptError(r.view.GetTileKey(stored), fmt.Errorf("it has %d bytes for %d hashes", len(content), stored.W))
			}
			contents[position] = content[:tile.W*tlog.HashSize]
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	r.unverifiedKeys = keys
	return contents, nil
}

func (r *hashReader) SaveTiles(tiles []tlog.Tile, contents [][]byte) {
	r.unverifiedKeys = nil
	for position, tile := range tiles {
		r.verifiedTiles[tile] = contents[position]
	}
}

// ComputeRoot returns the root of the first size records. size must be from 1 to the size of the checkpoint.
func (v *View) ComputeRoot(ctx context.Context, size uint64) ([32]byte, error) {
	return tlog.TreeHash(int64(size), v.newHashReader(ctx))
}

// Bundle holds consecutive verified records. It is not safe for concurrent use.
type Bundle struct {
	FirstIndex uint64
	Records    [][]byte

	// hashes holds every tile that a proof of the records needs.
	hashes *hashReader
}

// ReadBundle returns the bundle that holds index.
func (v *View) ReadBundle(ctx context.Context, index uint64) (*Bundle, error) {
	if index >= v.Checkpoint.Size {
		return nil, fmt.Errorf("record %d is not archived: %s covers %d records", index, v.GetKey(CheckpointName), v.Checkpoint.Size)
	}
	tile := GetBundleTile(index, v.Checkpoint.Size)
	content, stored, err := v.readTile(ctx, tile, MaxObjectBytes)
	if err != nil {
		return nil, err
	}
	records, err := decodeBundle(content, stored.W)
	if err != nil {
		return nil, newCorruptError(v.GetTileKey(stored), err)
	}
	first, hashIndexes := int64(GetBundleStart(index)), make([]int64, tile.W)
	for offset := range hashIndexes {
		hashIndexes[offset] = tlog.StoredHashIndex(0, first+int64(offset))
	}
	hashes := v.newHashReader(ctx)
	leafHashes, err := hashes.ReadHashes(hashIndexes)
	if err != nil {
		return nil, err
	}
	for offset, expected := range leafHashes {
		if tlog.RecordHash(records[offset]) != expected {
			return nil, newCorruptError(v.GetTileKey(stored), fmt.Errorf("record %d does not have the certified hash", first+int64(offset)))
		}
	}
	return &Bundle{FirstIndex: uint64(first), Records: records[:tile.W], hashes: hashes}, nil
}

// ReadRecord returns the record at index with its verified certificate.
func (v *View) ReadRecord(ctx context.Context, index uint64) (*verify.Event, error) {
	bundle, err := v.ReadBundle(ctx, index)
	if err != nil {
		return nil, err
	}
	return bundle.ProveRecord(index)
}

// ProveRecord is View.ReadRecord for an index in the bundle.
func (b *Bundle) ProveRecord(index uint64) (*verify.Event, error) {
	v := b.hashes.view
	proof, err := tlog.ProveRecord(int64(v.Checkpoint.Size), int64(index), b.hashes)
	if err != nil {
		return nil, err
	}
	certificate := verify.Certificate{Version: verify.CertificateVersion, Record: b.Records[index-b.FirstIndex], Index: index, Checkpoint: v.note, Epochs: v.epochs}
	for _, hash := range proof {
		certificate.InclusionProof = append(certificate.InclusionProof, hash[:])
	}
	entry, err := v.verifier.VerifyCertificate(&certificate)
	if err != nil {
		return nil, fmt.Errorf("record %d: %w", index, err)
	}
	return &verify.Event{Record: entry, Certificate: certificate}, nil
}
