package rationale

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/klauspost/reedsolomon"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// coder converts between segments and shards. A shard set is a slice indexed by holder, with nil
// for a missing shard.
type coder struct {
	code reedsolomon.Encoder
	// Any dataShardCount of the shardCount shards rebuild a segment.
	shardCount, dataShardCount int
}

func newCoder(replicaCount int) (*coder, error) {
	dataShardCount := cluster.ComputeFaultLimit(replicaCount) + 1
	// The inversion cache would grow with the number of distinct shard sets.
	code, err := reedsolomon.New(dataShardCount, replicaCount-dataShardCount,
		reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	return &coder{code, replicaCount, dataShardCount}, err
}

// encodeTexts returns the shards of a segment that holds texts. vocabulary may be nil.
func (c *coder) encodeTexts(id segmentID, vocabulary *vocabulary, texts [][]byte) (shards []*wire.Shard) {
	packSegment(texts, vocabulary, func(segment []byte) { shards = c.encodeSegment(id, segment) })
	return shards
}

func (c *coder) encodeSegment(id segmentID, segment []byte) []*wire.Shard {
	// Separate allocations, so that the backlog of a slow peer retains only that peer's shards.
	data := make([][]byte, c.shardCount)
	shardBytes := c.computeShardBytes(len(segment))
	for index := range data {
		data[index] = make([]byte, shardBytes)
		segment = segment[copy(data[index], segment):]
	}
	if err := c.code.Encode(data); err != nil {
		panic(err) // The shards have the right count and equal sizes.
	}
	return buildShards(id, data)
}

func (c *coder) computeShardBytes(segmentBytes int) int {
	return (segmentBytes + c.dataShardCount - 1) / c.dataShardCount
}

// buildShards adds the root and the inclusion proofs to the data of all shards.
func buildShards(id segmentID, data [][]byte) []*wire.Shard {
	hashes := make([][]byte, len(data))
	for index := range data {
		hash := sha256.Sum256(data[index])
		hashes[index] = hash[:]
	}
	root, err := computeRoot(0, len(data), hashes[0], block.ProveItem(hashes, 0))
	if err != nil {
		panic(err) // The proof was built for this index and count.
	}
	shards := make([]*wire.Shard, len(data))
	for index := range shards {
		shards[index] = &wire.Shard{
			Author: id.author, Segment: id.number, Root: root, Proof: block.ProveItem(hashes, index), Data: data[index],
		}
	}
	return shards
}

func computeRoot(holder, shardCount int, dataHash []byte, inclusionProof [][]byte) ([]byte, error) {
	hasher := rfc6962.DefaultHasher
	return proof.RootFromInclusionProof(hasher, uint64(holder), uint64(shardCount), hasher.HashLeaf(dataHash), inclusionProof)
}

// checkShard verifies that shard is the shard of holder under its root, and has a bounded size.
func (c *coder) checkShard(shard *wire.Shard, holder int) error {
	const maxMetadataBytes = 512
	dataBytes := len(shard.GetData())
	if dataBytes == 0 || dataBytes > c.computeShardBytes(maxSegmentBytes) || shard.SizeVT() > dataBytes+maxMetadataBytes {
		return fmt.Errorf("the shard has an invalid size: %d bytes, of which %d are data", shard.SizeVT(), dataBytes)
	}
	hash := sha256.Sum256(shard.GetData())
	root, err := computeRoot(holder, c.shardCount, hash[:], shard.GetProof())
	if err != nil || !bytes.Equal(root, shard.GetRoot()) {
		return fmt.Errorf("the data is not shard %d under the root", holder)
	}
	return nil
}

// decodeText returns the reply with digest from a shard set.
func (c *coder) decodeText(shards []*wire.Shard, digest [32]byte, loadVocabulary vocabularyLoader) ([]byte, error) {
	data := listShardData(shards)
	if err := c.code.ReconstructData(data); err != nil {
		return nil, fmt.Errorf("decode the segment: %w", err)
	}
	return extractText(bytes.Join(data[:c.dataShardCount], nil), digest, loadVocabulary)
}

// rebuildShard returns the shard of holder from a shard set with one root. It fails if the author
// did not commit to a valid code word.
func (c *coder) rebuildShard(shards []*wire.Shard, holder int) (*wire.Shard, error) {
	data := listShardData(shards)
	if err := c.code.Reconstruct(data); err != nil {
		return nil, fmt.Errorf("decode the segment: %w", err)
	}
	var source *wire.Shard
	for _, shard := range shards {
		if shard != nil {
			source = shard
		}
	}
	rebuilt := buildShards(getSegmentID(source), data)[holder]
	if !bytes.Equal(rebuilt.GetRoot(), source.GetRoot()) {
		return nil, errors.New("the rebuilt shards do not match the root")
	}
	return rebuilt, nil
}

func listShardData(shards []*wire.Shard) [][]byte {
	data := make([][]byte, len(shards))
	for holder, shard := range shards {
		data[holder] = shard.GetData()
	}
	return data
}
