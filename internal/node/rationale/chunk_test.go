package rationale

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

// With 4 replicas, replicas 0 and 1 hold the data shards, and replica 1 the index.
const chunkAuthor, chunkReader = 2, 3

// storeIndexedSegment stores a dictionary and one segment of 24 replies that uses it, and returns the size of that.
func (c *testCommittee) storeIndexedSegment() (saved []savedText, segmentBytes int) {
	storeSegment := func(number uint64, segment []byte) {
		for holder, shard := range codec.NewCoder(len(c.replicas), false).EncodeSegment(codec.SegmentID{Number: number, Author: chunkAuthor}, segment) {
			_, err := c.replicas[holder].store.AppendShards([]*wire.Shard{shard})
			require.NoError(c.t, err)
		}
		segmentBytes = len(segment)
	}
	texts := rationaletest.GenerateReplies(24)
	dictionary, stored := codec.BuildDictionary(texts...)
	dictionary.Locator = codec.Locator{Segment: 2, Digest: sha256.Sum256(stored)}
	codec.PackSegment([][]byte{stored}, nil, func(segment []byte) { storeSegment(2, segment) })
	var digests [][32]byte
	for _, text := range texts {
		digests = append(digests, sha256.Sum256(text))
		saved = append(saved, savedText{chunkAuthor, codec.Locator{Segment: 1, Digest: sha256.Sum256(text)}, text})
	}
	codec.PackIndexedSegment(texts, digests, dictionary, func(segment []byte) { storeSegment(1, segment) })
	return saved, segmentBytes
}

// startEditedCommittee starts 4 replicas, of which holders pass each batch with data that they serve to editBatch.
func startEditedCommittee(t *testing.T, editBatch func(*wire.ShardBatch), holders ...int) *testCommittee {
	committee := newTestCommittee(t, 4)
	for _, holder := range holders {
		committee.replicas[holder].serverOptions = editResponses(func(response any) {
			if batch, isBatch := response.(*wire.ShardBatch); isBatch && len(batch.Shards) > 0 && len(batch.Shards[0].Data) > 0 {
				editBatch(batch)
			}
		})
	}
	for _, replica := range committee.replicas {
		replica.settings.pollInterval = time.Hour // A repair would add downloads.
	}
	committee.startReplicas(0, 1, 2, 3)
	time.Sleep(time.Second)
	return committee
}

func TestRetrieveDownloadsOnlyTheChunkOfTheReply(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var servedBytes atomic.Int64
		committee := startEditedCommittee(t, func(batch *wire.ShardBatch) { servedBytes.Add(int64(batch.SizeVT())) }, 0, 1, 2)
		saved, segmentBytes := committee.storeIndexedSegment()
		committee.requireRetrievable(chunkReader, saved[:1]) // This caches the dictionary.
		for index := range saved {
			servedBytes.Store(0)
			committee.requireRetrievable(chunkReader, saved[index:index+1])
			require.Less(t, servedBytes.Load(), int64(segmentBytes/6))
		}
		committee.requireRetrievable(1, saved)
	})
}

func TestConcurrentRetrievalsShareTheirCalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		committee := startEditedCommittee(t, func(*wire.ShardBatch) {
			callCount.Add(1)
			time.Sleep(time.Millisecond)
		}, 0, 1, 2)
		saved, _ := committee.storeIndexedSegment()
		committee.requireRetrievable(chunkReader, saved[:1]) // This caches the dictionary.
		callCount.Store(0)
		ctx := committee.newContext()
		var readers sync.WaitGroup
		for _, expected := range saved {
			readers.Go(func() {
				text, err := committee.replicas[chunkReader].Retrieve(ctx, chunkAuthor, expected.locator)
				assert.NoError(t, err)
				assert.Equal(t, expected.text, text)
			})
		}
		readers.Wait()
		require.Less(t, callCount.Load(), int64(2*len(saved)), "separate reads take at least 3 calls each")
	})
}

func TestFaultyHolderOfARangeCostsAtMostOneDelay(t *testing.T) {
	t.Parallel()
	const silence = 2 * time.Second
	for name, editShard := range map[string]func(*wire.Shard){
		"corrupt": func(shard *wire.Shard) { shard.Data[len(shard.Data)/2] ^= 1 },
		"empty":   func(shard *wire.Shard) { shard.Data = nil },
		"long":    func(shard *wire.Shard) { shard.Data = append(shard.Data, 0) },
		"silent":  func(*wire.Shard) { time.Sleep(silence) },
	} {
		for holder := range 2 {
			synctest.Test(t, func(t *testing.T) {
				committee := startEditedCommittee(t, func(batch *wire.ShardBatch) { editShard(batch.Shards[0]) }, holder)
				saved, _ := committee.storeIndexedSegment()
				start := time.Now()
				committee.requireRetrievable(chunkReader, saved)
				require.Less(t, time.Since(start), time.Second, "replica %d is %s", holder, name)
				committee.stopReplicas(chunkReader)
				time.Sleep(silence)
			})
		}
	}
}

func TestRangeBeyondTheShardIsEmpty(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := startEditedCommittee(t, nil)
		committee.storeIndexedSegment()
		shard, err := committee.replicas[0].store.PeekShard(codec.SegmentID{Number: 1, Author: chunkAuthor})
		require.NoError(t, err)
		readRange := func(client rpc.ShardServiceClient, offset, byteCount uint32) []byte {
			stream, err := client.FetchShards(committee.newContext(), &wire.FetchShardsRequest{
				Ranges: []*wire.ShardRange{{Author: chunkAuthor, Segment: 1, Offset: offset, ByteCount: byteCount}},
			})
			require.NoError(t, err)
			batch, err := stream.Recv()
			require.NoError(t, err)
			return batch.Shards[0].Data
		}
		client, dataBytes := committee.dialHolder(chunkReader, 0), uint32(len(shard.Data))
		require.Equal(t, shard.Data[1:], readRange(client, 1, dataBytes-1))
		require.Empty(t, readRange(client, 1, dataBytes))
		require.Empty(t, readRange(client, 1<<32-1, 1<<32-1))
	})
}
