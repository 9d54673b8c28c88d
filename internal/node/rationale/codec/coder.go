// Package codec compresses replies into segments, and erasure-codes segments into shards. It does no I/O.
// Package rationale documents the formats.
package codec

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
	"github.com/transparency-dev/merkle/proof"
	"google.golang.org/grpc/mem"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/shardlayout"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// shardBuffers recycles the data of the shards that their holders have acknowledged.
var shardBuffers = mem.NewTieredBufferPool(1<<10, 2<<10, 4<<10, 8<<10, 16<<10, 32<<10, 64<<10, 96<<10, 128<<10, 192<<10, 256<<10, 512<<10)

// RecycleShard releases the data of a shard from EncodeSegment, which must not be used afterwards.
func RecycleShard(shard *wire.Shard) { shardBuffers.Put(new(shard.GetData())) }

// Coder converts between segments and shards. A shard set is a slice in the order of the code, with nil
// for a missing shard, whose shards have the same root and code.
type Coder struct {
	// LayoutEpoch is that of the shards from EncodeSegment.
	LayoutEpoch uint32
	shardCount  int
	// The base code has f+1 data shards, and the high-rate code n-f-1. Only earlier releases
	// disperse segments in the high-rate code.
	Base, HighRate ErasureCode
	// getRepetitionCode returns the code of rewritten segments, which has one data shard.
	getRepetitionCode func() ErasureCode
}

// ErasureCode is a Reed-Solomon code in which any DataShardCount shards rebuild a segment.
type ErasureCode struct {
	reedsolomon.Encoder
	DataShardCount int
}

// NewCoder returns the coder of a committee. With cachesInversions, the coder decodes many segments
// from the same holders faster, but grows with every new set of holders and must be short-lived.
func NewCoder(replicaCount int, cachesInversions bool) *Coder {
	newCode := func(DataShardCount int) ErasureCode {
		encoder, err := reedsolomon.New(DataShardCount, replicaCount-DataShardCount,
			reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(cachesInversions))
		if err != nil {
			panic(err) // A membership has 1 to cluster.MaxReplicaCount replicas.
		}
		return ErasureCode{encoder, DataShardCount}
	}
	faultLimit := cluster.ComputeFaultLimit(replicaCount)
	return &Coder{0, replicaCount, newCode(faultLimit + 1), newCode(shardlayout.ComputeHighRateDataShardCount(replicaCount)),
		sync.OnceValue(func() ErasureCode { return newCode(1) })}
}

// GetCode returns the code of a shard that has passed CheckShard.
func (c *Coder) GetCode(shard *wire.Shard) ErasureCode {
	if shard.GetDataShardCount() == 0 {
		return c.Base
	} else if IsRewritten(shard) {
		return c.getRepetitionCode()
	}
	return c.HighRate
}

// EncodeSegment returns the shards of segment in the base code.
func (c *Coder) EncodeSegment(id SegmentID, segment []byte) []*wire.Shard {
	return c.EncodeShards(c.newHeader(id, segment), segment)
}

// newHeader returns the fields that all shards of segment share in the base code.
func (c *Coder) newHeader(id SegmentID, segment []byte) *wire.Shard {
	header := &wire.Shard{Author: id.Author, Segment: id.Number, LayoutEpoch: c.LayoutEpoch}
	setDerivedFields(header, segment)
	return header
}

// EncodeShards returns the shards of segment in the code of header.
func (c *Coder) EncodeShards(header *wire.Shard, segment []byte) []*wire.Shard {
	code := c.GetCode(header)
	// The allocations are separate, so that the backlog of a slow peer retains only that peer's shards.
	data := make([][]byte, c.shardCount)
	shardBytes := code.ComputeShardBytes(len(segment))
	for index := range data {
		data[index] = *shardBuffers.Get(shardBytes)
		copiedBytes := copy(data[index], segment)
		clear(data[index][copiedBytes:])
		segment = segment[copiedBytes:]
	}
	if err := code.Encode(data); err != nil {
		panic(err) // The shards have the right count and equal sizes.
	}
	return BuildShards(header, data)
}

// ComputeShardBytes returns the size of the data in each shard of a segment.
func (c ErasureCode) ComputeShardBytes(segmentBytes int) int {
	return (segmentBytes + c.DataShardCount - 1) / c.DataShardCount
}

// BuildShards returns the shards that hold data, with the segment and the code of header.
func BuildShards(header *wire.Shard, data [][]byte) []*wire.Shard {
	hashes := hashShardData(data)
	shards := make([]*wire.Shard, len(data))
	for holder, inclusionProof := range block.ProveItems(hashes) {
		root, err := computeRoot(holder, len(hashes), hashes[holder], inclusionProof)
		if err != nil {
			panic(err) // The proof was built for this index and count.
		}
		shards[holder] = newShard(header, root, inclusionProof, data[holder])
	}
	return shards
}

func hashShardData(data [][]byte) [][]byte {
	hashes := make([][]byte, len(data))
	for index := range data {
		hash := sha256.Sum256(data[index])
		hashes[index] = hash[:]
	}
	return hashes
}

func newShard(header *wire.Shard, root []byte, inclusionProof [][]byte, data []byte) *wire.Shard {
	return &wire.Shard{
		Author: header.GetAuthor(), Segment: header.GetSegment(), DataShardCount: header.GetDataShardCount(), LayoutEpoch: header.GetLayoutEpoch(),
		DictionarySegment: header.GetDictionarySegment(), HistoryPrefixes: header.GetHistoryPrefixes(), TagsDigest: header.GetTagsDigest(),
		Root: root, Proof: inclusionProof, Data: data,
	}
}

func computeRoot(holder, shardCount int, dataHash []byte, inclusionProof [][]byte) ([]byte, error) {
	hasher := merklelog.Hasher{}
	return proof.RootFromInclusionProof(hasher, uint64(holder), uint64(shardCount), hasher.HashLeaf(dataHash), inclusionProof)
}

// CheckShard verifies that shard is the shard of holder under its root, and has a bounded size.
func (c *Coder) CheckShard(shard *wire.Shard, holder int) error {
	const maxMetadataBytes = 512
	if count := int(shard.GetDataShardCount()); count > 1 && count != c.HighRate.DataShardCount {
		return fmt.Errorf("data_shard_count is %d, not 0, 1 or %d", count, c.HighRate.DataShardCount)
	}
	dataBytes, code := len(shard.GetData()), c.GetCode(shard)
	prefixBytes := min(len(shard.GetHistoryPrefixes()), HistoryPrefixBytes*min(MaxSegmentTexts, dataBytes*code.DataShardCount/tagBytes))
	if dataBytes == 0 || dataBytes > code.ComputeShardBytes(MaxSegmentBytes) || shard.SizeVT() > dataBytes+prefixBytes+maxMetadataBytes {
		return fmt.Errorf("the shard has an invalid size: %d bytes, of which %d are data", shard.SizeVT(), dataBytes)
	}
	if !c.provesIndex(shard, sha256.Sum256(shard.GetData()), holder) {
		return fmt.Errorf("the data is not shard %d under the root", holder)
	}
	return nil
}

func (c *Coder) provesIndex(shard *wire.Shard, dataHash [32]byte, index int) bool {
	root, err := computeRoot(index, c.shardCount, dataHash[:], shard.GetProof())
	return err == nil && bytes.Equal(root, shard.GetRoot())
}

// FindShardIndex returns the index that the proof of shard is for, or expectedIndex if there is none. It tries that one first.
func (c *Coder) FindShardIndex(shard *wire.Shard, expectedIndex int) int {
	dataHash := sha256.Sum256(shard.GetData())
	for offset := range c.shardCount {
		if index := (expectedIndex + offset) % c.shardCount; c.provesIndex(shard, dataHash, index) {
			return index
		}
	}
	return expectedIndex
}

// DecodeText returns the reply with digest from a shard set.
func (c *Coder) DecodeText(shards []*wire.Shard, digest [32]byte, loadDictionary DictionaryLoader) ([]byte, error) {
	segment, err := c.DecodeSegment(shards)
	if err != nil {
		return nil, err
	}
	return extractText(segment, digest, loadDictionary)
}

// DecodeSegment returns the segment of a shard set, with its padding.
func (c *Coder) DecodeSegment(shards []*wire.Shard) ([]byte, error) {
	header, data := splitShardSet(shards)
	code := c.GetCode(header)
	if err := code.ReconstructData(data); err != nil {
		return nil, fmt.Errorf("decode the segment: %w", err)
	}
	return bytes.Join(data[:code.DataShardCount], nil), nil
}

// RebuildShard returns the shard of holder from a shard set. It fails if the author committed to
// other data for that holder than the code gives.
func (c *Coder) RebuildShard(shards []*wire.Shard, holder int) (*wire.Shard, error) {
	header, data := splitShardSet(shards)
	if err := c.GetCode(header).Reconstruct(data); err != nil {
		return nil, fmt.Errorf("decode the segment: %w", err)
	}
	// Hashing is most of a rebuild, so only the smallest subtree that holds a known shard is hashed.
	// The rest of the proof is that of the known shard.
	first, end := findKnownSubtree(shards, holder)
	known, hashes := slices.IndexFunc(shards[first:end], isPresent), hashShardData(data[first:end])
	inclusionProof := append(block.ProveItem(hashes, holder-first), shards[first+known].GetProof()[len(block.ProveItem(hashes, known)):]...)
	root, err := computeRoot(holder, len(shards), hashes[holder-first], inclusionProof)
	if err != nil || !bytes.Equal(root, header.GetRoot()) {
		return nil, errors.New("the rebuilt shards do not match the root")
	}
	rebuilt := newShard(header, root, inclusionProof, data[holder])
	setDerivedFields(rebuilt, data[:c.GetCode(header).DataShardCount]...)
	return rebuilt, nil
}

func isPresent(shard *wire.Shard) bool { return shard != nil }

// findKnownSubtree returns the smallest subtree of the Merkle tree that holds the index holder and a shard of the set.
func findKnownSubtree(shards []*wire.Shard, holder int) (first, end int) {
	for size := 1; ; size *= 2 {
		first = holder / size * size
		if end = min(first+size, len(shards)); slices.ContainsFunc(shards[first:end], isPresent) {
			return first, end
		}
	}
}

// splitShardSet returns one shard of a set, for the fields that all share, and the data of each.
func splitShardSet(shards []*wire.Shard) (header *wire.Shard, data [][]byte) {
	data = make([][]byte, len(shards))
	for holder, shard := range shards {
		if shard != nil {
			header, data[holder] = shard, shard.GetData()
		}
	}
	return header, data
}
