package restore_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"runtime"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/sim/preload"
	"github.com/lorvane/quorate/internal/testutil/testbucket"
)

// generatedBucket is the archive of a log of preload.GenerateRecord. It generates each bundle when that is read,
// so it needs 32 bytes of memory for a record and no disk.
type generatedBucket struct {
	bucket.Bucket
	// levels holds the concatenated hashes of each level of tiles.
	levels [][]byte
}

func (b *generatedBucket) Get(ctx context.Context, key string, maxBytes int64) (content []byte, _ bucket.Version, _ error) {
	_, path, isTile := strings.Cut(key, "/tile/")
	if !isTile {
		return b.Bucket.Get(ctx, key, maxBytes)
	}
	tile, err := tlog.ParseTilePath("tile/8/" + strings.Replace(path, "entries", "data", 1))
	first := int(tile.N) * archive.BundleSize
	if tile.L != archive.BundleLevel {
		return b.levels[tile.L][first*tlog.HashSize : (first+tile.W)*tlog.HashSize], "1", err
	}
	for offset := range tile.W {
		content = archive.AppendRecord(content, preload.GenerateRecord(uint64(first+offset)))
	}
	return content, "1", err
}

// generateBucket signs the checkpoint with the keys of nodes. The snapshot covers all recordCount records.
func generateBucket(t *testing.T, nodes []*deployment.NodeConfig, recordCount int) *generatedBucket {
	b := &generatedBucket{Bucket: testbucket.Open(t), levels: [][]byte{make([]byte, recordCount*tlog.HashSize)}}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < recordCount; first += archive.BundleSize {
		workers.Go(func() error {
			for index := first; index < min(first+archive.BundleSize, recordCount); index++ {
				copy(b.levels[0][index*tlog.HashSize:], new(tlog.RecordHash(preload.GenerateRecord(uint64(index))))[:])
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
	root := b.computeUpperLevels()

	config := nodes[0].Cluster
	membership, err := config.NewMembership(0)
	require.NoError(t, err)
	body, err := preload.BuildSnapshot(config, 1, uint64(recordCount), root)
	require.NoError(t, err)
	certified := checkpoint.Checkpoint{
		Origin: membership.Origin, CommitIndex: 1, Size: uint64(recordCount), Root: root, StateDigest: sha256.Sum256(body), StateLength: uint64(len(body)),
	}
	signatures := map[int][]byte{}
	for _, config := range nodes {
		signatures[config.Replica] = ed25519.Sign(config.Key, certified.FormatText())
	}
	note := checkpoint.Assemble(certified, membership, signatures)
	manifest, err := json.Marshal(archive.Manifest{FormatVersion: archive.FormatVersion, GenesisDigest: membership.GenesisDigest})
	require.NoError(t, err)
	log := &archive.Log{}
	for key, content := range map[string][]byte{
		archive.GetManifestKey(0, 0): manifest, log.GetKey(archive.CheckpointName): note,
		log.GetSnapshotKey(archive.SnapshotName{CommitIndex: 1, LogSize: certified.Size}): archive.EncodeSnapshot(note, body),
	} {
		require.NoError(t, b.Put(t.Context(), key, content, bucket.Absent))
	}
	return b
}

// computeUpperLevels returns the root.
func (b *generatedBucket) computeUpperLevels() (root tlog.Hash) {
	hashes, hasRoot := b.levels[0], false
	for height := 1; len(hashes) > 0; height++ {
		if len(hashes)/tlog.HashSize%2 == 1 {
			if last := tlog.Hash(hashes[len(hashes)-tlog.HashSize:]); hasRoot {
				root = tlog.NodeHash(last, root)
			} else {
				root, hasRoot = last, true
			}
		}
		parents := make([]byte, 0, len(hashes)/2)
		for ; len(hashes) >= 2*tlog.HashSize; hashes = hashes[2*tlog.HashSize:] {
			parents = append(parents, new(tlog.NodeHash(tlog.Hash(hashes), tlog.Hash(hashes[tlog.HashSize:])))[:]...)
		}
		if hashes = parents; height%archive.TileHeight == 0 {
			b.levels = append(b.levels, hashes)
		}
	}
	return root
}
