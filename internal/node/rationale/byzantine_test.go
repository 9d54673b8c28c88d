package rationale

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/dispersal"
	"github.com/lorvane/quorate/internal/node/rationale/retrieval"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
	"github.com/lorvane/quorate/internal/transport"
)

type editedStream struct {
	grpc.ServerStream
	edit func(response any)
}

func (s editedStream) SendMsg(response any) error {
	s.edit(response)
	return s.ServerStream.SendMsg(response)
}

// editResponses applies edit to the responses of FetchShards and ListShards.
func editResponses(edit func(response any)) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			response, err := handler(ctx, request)
			if err == nil {
				edit(response)
			}
			return response, err
		}),
		grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, information *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if !information.IsClientStream {
				stream = editedStream{stream, edit}
			}
			return handler(server, stream)
		}),
	}
}

// dialHolder connects to holder with the key that has seed.
func (c *testCommittee) dialHolder(keySeed, holder int, options ...grpc.DialOption) rpc.ShardServiceClient {
	options = append(options, transport.WithDialer(c.network.Dial))
	connection, err := transport.Dial(c.membership.Replicas[holder].Address, simkeys.DeriveReplicaKey(keySeed), c.membership.Keys[holder], options...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	return rpc.NewShardServiceClient(connection)
}

func (c *testCommittee) sendShards(client rpc.ShardServiceClient, shards ...*wire.Shard) ([]bool, error) {
	stream, err := client.StoreShards(c.newContext())
	require.NoError(c.t, err)
	_ = stream.Send(&wire.ShardBatch{Shards: shards}) // Recv reports the failure of a Send.
	for {
		if acknowledgement, err := stream.Recv(); err != nil || len(acknowledgement.GetStored()) > 0 {
			return acknowledgement.GetStored(), err
		}
	}
}

func TestRetrieveAndRepairTolerateLyingHolders(t *testing.T) {
	t.Parallel()
	coder := codec.NewCoder(7, false)
	editShards := func(edit func(*wire.Shard)) func(any) {
		return func(response any) {
			if batch, isBatch := response.(*wire.ShardBatch); isBatch {
				for _, shard := range batch.GetShards() {
					edit(shard)
				}
			}
		}
	}
	lies := map[string]func(ctx context.Context, holder int) func(response any){
		"corrupt data": func(context.Context, int) func(any) {
			return editShards(func(shard *wire.Shard) { shard.Data = append(shard.Data, 0) })
		},
		"valid shards of another segment": func(_ context.Context, holder int) func(any) {
			return editShards(func(shard *wire.Shard) {
				other := coder.EncodeSegment(codec.GetSegmentID(shard), []byte("another segment"))[holder]
				shard.Root, shard.Proof, shard.Data = other.Root, other.Proof, other.Data
			})
		},
		"the other code": func(context.Context, int) func(any) {
			return editShards(func(shard *wire.Shard) { shard.DataShardCount ^= uint32(coder.HighRate.DataShardCount) })
		},
		"no answer": func(ctx context.Context, _ int) func(any) { return func(any) { <-ctx.Done() } },
		// Holder 2 also lists an author that does not exist.
		"endless list of false segments": func(ctx context.Context, holder int) func(any) {
			return func(response any) {
				if page, isPage := response.(*wire.ListShardsResponse); isPage {
					// The virtual clock would never advance during an endless list that takes no time. It also seeds each page.
					delay.Sleep(ctx, 50*time.Millisecond)
					random := rand.New(rand.NewPCG(uint64(holder), uint64(time.Now().UnixNano())))
					for len(page.Segments) < shardstore.MaxPageEntries {
						page.Segments = append(page.Segments, &wire.ShardSummary{Author: random.Uint32N(uint32(6 + holder)), Segment: random.Uint64()})
					}
				}
			}
		},
	}
	for name, newLie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				committee := newTestCommittee(t, 7)
				for _, liar := range []int{1, 2} {
					committee.replicas[liar].serverOptions = editResponses(newLie(t.Context(), liar))
				}
				committee.startReplicas(0, 3, 4, 5, 6)
				base := committee.disperseTexts(2, 0, 3)
				committee.startReplicas(1, 2)
				highRate := committee.storeHighRateTexts(0, 3)
				committee.waitForShards(append(highRate, base...), 0, 3, 4, 5, 6)
				// Each step leaves exactly as many honest shards as the code has data shards.
				committee.wipeReplicas(3)
				committee.requireRetrievable(3, highRate)
				committee.waitForShards(highRate, 3)
				committee.stopReplicas(0)
				committee.wipeReplicas(3)
				committee.requireRetrievable(3, base)
				committee.waitForShards(base, 3)
			})
		})
	}
}

func TestHolderRefusesInvalidShards(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const sender, holder = 3, 1
		committee := newTestCommittee(t, 4)
		committee.startReplicas(0, 1, 2)
		saved := committee.disperseTexts(1, 0)
		coder := committee.replicas[holder].view.GetCoder()
		newShard := func(id codec.SegmentID, segment []byte) *wire.Shard { return coder.EncodeSegment(id, segment)[holder] }
		own, segment := codec.SegmentID{Number: 1, Author: sender}, []byte("segment")
		// One connection serves all cases, because a key may hold only a few.
		client := committee.dialHolder(sender, holder)
		padded := newShard(own, segment)
		require.NoError(t, padded.UnmarshalVT(append([]byte{0x7a, 0x80, 0x08}, make([]byte, 1024)...)))

		for expectedMessage, shards := range map[string][]*wire.Shard{
			"replica 3 sent a shard of replica 0": {newShard(codec.SegmentID{Number: saved[0].locator.Segment, Author: 0}, segment)},
			"is not shard 1":                      {coder.EncodeSegment(own, segment)[2]},
			"invalid size":                        {newShard(own, make([]byte, codec.MaxSegmentBytes+2))},
			"bytes of unknown fields":             {padded},
			"data_shard_count is 1":               {{Author: sender, DataShardCount: 1}},
			"must end with the shard":             slices.Repeat([]*wire.Shard{newShard(own, make([]byte, dispersal.DeliveryBatchBytes))}, 3),
			"257 elements":                        make([]*wire.Shard, shardstore.MaxBatchShards+1),
		} {
			_, err := committee.sendShards(client, shards...)
			require.ErrorContains(t, err, expectedMessage)
		}
		stored, err := committee.sendShards(client, newShard(own, segment), newShard(own, []byte("another")), newShard(own, segment))
		require.NoError(t, err)
		require.Equal(t, []bool{true, false, true}, stored, "a segment must keep its first root")

		const clientKeySeed = 50
		_, err = committee.sendShards(committee.dialHolder(clientKeySeed, holder), newShard(own, segment))
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		stream, err := committee.dialHolder(clientKeySeed, holder).FetchShards(t.Context(), &wire.FetchShardsRequest{})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		committee.stopReplicas(2)
		committee.requireRetrievable(holder, saved)
	})
}

func TestRetrieveRefusesInvalidSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const author = 3
		committee := newTestCommittee(t, 4)
		committee.startReplicas(0, 1, 2)
		reader, text := committee.replicas[0], []byte("text")
		digest := sha256.Sum256(text)
		clients := []rpc.ShardServiceClient{committee.dialHolder(author, 0), committee.dialHolder(author, 1), committee.dialHolder(author, 2)}
		encodeTexts := func(number uint64, dictionary *codec.Dictionary, texts ...[]byte) (shards []*wire.Shard) {
			codec.PackSegment(texts, dictionary, func(segment []byte) {
				shards = reader.view.GetCoder().EncodeSegment(codec.SegmentID{Number: number, Author: author}, segment)
			})
			return shards
		}
		prose := rationaletest.GenerateProse(1, 1000)
		selfReferring, _ := codec.BuildDictionary(prose)
		selfReferring.Locator = codec.Locator{Segment: 3, Digest: digest}
		for expectedMessage, shards := range map[string][]*wire.Shard{
			"size exceeds":                 encodeTexts(1, nil, text, make([]byte, 4*codec.MaxSegmentBytes)),
			"no reply with the digest":     encodeTexts(2, nil, []byte("another text")),
			"depend on another dictionary": encodeTexts(3, selfReferring, prose),
			"not of format version":        reader.view.GetCoder().EncodeSegment(codec.SegmentID{Number: 4, Author: author}, rationaletest.GenerateText(1, 100)),
			"decode the segment":           codec.BuildShards(&wire.Shard{Segment: 5, Author: author}, [][]byte{{1}, {1, 2}, {1, 2, 3}, {1}}),
		} {
			for holder, client := range clients {
				_, err := committee.sendShards(client, shards[holder])
				require.NoError(t, err)
			}
			start := time.Now()
			_, err := reader.Retrieve(committee.newContext(), author, codec.Locator{Segment: shards[0].GetSegment(), Digest: digest})
			require.Less(t, time.Since(start), retrieval.MinTimeout, "an invalid segment must not wait for its stopped author")
			require.ErrorIs(t, err, retrieval.ErrUnavailable)
			require.ErrorContains(t, err, expectedMessage)
		}
		_, err := reader.Retrieve(committee.newContext(), author, codec.Locator{Segment: 6, Digest: digest})
		require.ErrorContains(t, err, "0 matching shards")
	})
}

func TestPeerThatNeverReadsHoldsFewResponses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 4)
		var responseCount atomic.Int32
		committee.replicas[0].serverOptions = editResponses(func(response any) {
			if batch, isBatch := response.(*wire.ShardBatch); isBatch && batch.SizeVT() > shardstore.BatchBytes/2 {
				responseCount.Add(1)
			}
		})
		committee.startReplicas(0)
		holder := committee.replicas[0]
		_, err := holder.store.AppendShards(holder.view.GetCoder().EncodeSegment(codec.SegmentID{Number: 1}, make([]byte, 2*shardstore.BatchBytes))[:1])
		require.NoError(t, err)
		client := committee.dialHolder(3, 0, grpc.WithStaticStreamWindowSize(64<<10))
		const readLimit = retrieval.MaxServedReads
		for callIndex := range 50 {
			stream, err := client.FetchShards(t.Context(), &wire.FetchShardsRequest{Segments: []*wire.ShardSummary{{Segment: 1}}})
			require.NoError(t, err)
			switch {
			case callIndex < readLimit:
				waitUntil(t, "the call is answered", func() bool { return int(responseCount.Load()) > callIndex })
			case callIndex < transport.MaxReplicaStreams:
				synctest.Wait() // The call waits for a read slot.
			default:
				_, err := stream.Recv()
				require.Equal(t, codes.ResourceExhausted, status.Code(err))
			}
		}
		require.Equal(t, readLimit, int(responseCount.Load()))
	})
}

func TestAuthorCannotExceedDiskQuota(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const author, baseQuotaBytes = 3, 100_000
		committee := newTestCommittee(t, 4)
		committee.replicas[0].settings.baseQuotaBytes = baseQuotaBytes
		warnings := committee.replicas[0].watchLog("has used its quota")
		committee.startReplicas(0, 1, 2)
		limited := committee.replicas[0]
		var saved []savedText
		sendSegment := func(number uint64, holders ...int) {
			shards := limited.view.GetCoder().EncodeSegment(codec.SegmentID{Number: number, Author: author}, make([]byte, 2*baseQuotaBytes))
			for _, holder := range holders {
				_, err := committee.sendShards(committee.dialHolder(author, holder), shards[holder])
				assert.NoError(t, err)
			}
		}
		for number := range uint64(3) {
			saved = append(saved, savedText{author: author, locator: codec.Locator{Segment: number}})
		}
		sendSegment(0, 0)
		// The usage outlives a restart.
		committee.stopReplicas(0)
		committee.startReplicas(0)

		// Segment 1 can reach the holder through repair alone, and segment 2 through its stream alone.
		sendSegment(1, 1, 2)
		var delayed sync.WaitGroup
		delayed.Go(func() { sendSegment(2, 0) })
		waitUntil(t, "repair postpones segment 1", func() bool { return limited.countQueuedRepairs(1) > 0 && limited.countQueuedRepairs(2) > 0 })
		<-warnings
		committee.waitForShards(committee.disperseTexts(2, 1), 0)
		require.False(t, committee.hasShards(0, saved[1:2]))
		require.False(t, committee.hasShards(0, saved[2:]))

		limited.SetLedgerState(clusterview.LedgerState{AdmissionCount: 10})
		delayed.Wait()
		committee.waitForShards(saved, 0)
	})
}

// The author's disk quota is large, as after years of short replies, and its shards are all refused.
func TestAuthorCannotExceedTransferRate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const author, burstBytes = 3, 100_000
		committee := newTestCommittee(t, 4)
		limited := committee.replicas[0]
		limited.settings.burstBytes = burstBytes
		limited.settings.readClock = func() time.Time { return time.Unix(1, 0) }
		warnings := limited.watchLog("has used its quota")
		committee.startReplicas(0, 1, 2)
		limited.SetLedgerState(clusterview.LedgerState{AdmissionCount: 1_000_000})
		client := committee.dialHolder(author, 0)
		var answerCount atomic.Int32
		var sender sync.WaitGroup
		sender.Go(func() {
			for seed := range 3 {
				_, err := committee.sendShards(client, limited.view.GetCoder().EncodeSegment(codec.SegmentID{Number: 1, Author: author}, rationaletest.GenerateText(seed, burstBytes))[0])
				assert.NoError(t, err)
				answerCount.Add(1)
			}
		})
		<-warnings
		committee.waitForShards(committee.disperseTexts(2, 1), 0)
		require.EqualValues(t, 2, answerCount.Load())
		limited.SetLedgerState(clusterview.LedgerState{AdmissionCount: 1_000_001})
		sender.Wait()
	})
}

func TestAuthorKeepsTheTransferTokensOfItsOwedBallots(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const author, burstBytes, owedCount, textBytes = 3, 100_000, 20, 272 << 10
		committee := newTestCommittee(t, 4)
		limited := committee.replicas[0]
		limited.settings.burstBytes = burstBytes
		limited.settings.readClock = func() time.Time { return time.Unix(1, 0) }
		warnings := limited.watchLog("has used its quota")
		committee.startReplicas(0, 1, 2)
		state := clusterview.LedgerState{AdmissionCount: 1_000_000}
		state.OwedCounts[author] = owedCount
		limited.SetLedgerState(state)
		client := committee.dialHolder(author, 0)
		var answerCount atomic.Int32
		var sender sync.WaitGroup
		sender.Go(func() {
			for seed := range 2 * owedCount {
				_, err := committee.sendShards(client, limited.view.GetCoder().EncodeSegment(codec.SegmentID{Number: 1, Author: author}, rationaletest.GenerateText(seed, textBytes))[0])
				assert.NoError(t, err)
				answerCount.Add(1)
			}
		})
		<-warnings
		synctest.Wait()
		require.InDelta(t, owedCount+2, answerCount.Load(), 2)
		state.AdmissionCount += owedCount + 2
		limited.SetLedgerState(state)
		sender.Wait()
	})
}

func TestExcludedReplicaIsNotServed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const excluded = 3
		committee := startTestCommittee(t, 4)
		earlier := committee.disperseTexts(1, excluded)
		committee.waitForShards(earlier, 0, 1, 2)
		committee.stopReplicas(excluded)
		committee.wipeReplicas(0)
		holder, client := committee.replicas[0], committee.dialHolder(excluded, 0)
		holder.SetLedgerState(clusterview.LedgerState{Excluded: 1 << excluded})
		shard := holder.view.GetCoder().EncodeSegment(codec.SegmentID{Number: 1, Author: excluded}, []byte("segment"))[0]
		_, err := committee.sendShards(client, shard)
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		_, err = client.ListShards(t.Context(), &wire.ListShardsRequest{})
		require.Equal(t, codes.PermissionDenied, status.Code(err))
		committee.disperseTexts(1, 0)
		// Audits still need the rationales of the votes that it made before its exclusion.
		committee.waitForShards(earlier, 0)

		holder.SetLedgerState(clusterview.LedgerState{})
		stored, err := committee.sendShards(client, shard)
		require.NoError(t, err)
		require.Equal(t, []bool{true}, stored)
	})
}

func TestInvalidCodeWordsUseOnlyTheirAuthorsRepairBudget(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const author = 3
		committee := newTestCommittee(t, 4)
		rebuilder := committee.replicas[0]
		rebuilder.settings.burstBytes = 2
		rebuilder.settings.readClock = func() time.Time { return time.Unix(1, 0) }
		committee.startReplicas(0, 1, 2)
		invalid := codec.BuildShards(&wire.Shard{Author: author, Segment: 1}, [][]byte{{1}, {2}, {3}, {4}})
		for holder := 1; holder < author; holder++ {
			_, err := committee.replicas[holder].store.AppendShards(invalid[holder : holder+1])
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		for _, segmentAuthor := range []uint32{1, author} {
			shards := rebuilder.view.GetCoder().EncodeSegment(codec.SegmentID{Number: 2, Author: segmentAuthor}, []byte("segment"))
			for holder := 1; holder < author; holder++ {
				_, err := committee.replicas[holder].store.AppendShards(shards[holder : holder+1])
				require.NoError(t, err)
			}
		}
		time.Sleep(time.Second)
		require.True(t, committee.hasShards(0, []savedText{{author: 1, locator: codec.Locator{Segment: 2}}}))
		require.False(t, committee.hasShards(0, []savedText{{author: author, locator: codec.Locator{Segment: 2}}}))
		require.NotZero(t, rebuilder.countQueuedRepairs(1))
	})
}

// The holder's clock stands still, so each response adds a second to the wait of the next call.
func TestPeerCannotExceedReadRate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const readBytesPerSecond = 100_000
		committee := newTestCommittee(t, 4)
		holder := committee.replicas[0]
		holder.settings.readBytesPerSecond = readBytesPerSecond
		holder.settings.readClock = func() time.Time { return time.Unix(1, 0) }
		committee.startReplicas(0)
		_, err := holder.store.AppendShards(holder.view.GetCoder().EncodeSegment(codec.SegmentID{Number: 1}, make([]byte, 2*readBytesPerSecond))[:1])
		require.NoError(t, err)
		fetchShard := func(client rpc.ShardServiceClient, timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			stream, err := client.FetchShards(ctx, &wire.FetchShardsRequest{Segments: []*wire.ShardSummary{{Segment: 1}}})
			if err == nil {
				_, err = stream.Recv()
			}
			return err
		}
		client := committee.dialHolder(3, 0)
		for range 2 {
			require.NoError(t, fetchShard(client, testTimeout))
		}
		require.Equal(t, codes.DeadlineExceeded, status.Code(fetchShard(client, 500*time.Millisecond)))
		require.NoError(t, fetchShard(committee.dialHolder(2, 0), 500*time.Millisecond), "another peer has its own bucket")
		require.NoError(t, fetchShard(client, testTimeout), "a read is delayed and not refused")
	})
}

func TestQuotaCoversTheLargestRepliesIfTheyDoNotCompress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee, random := newTestCommittee(t, 4), rand.NewChaCha8([32]byte{})
		for _, replica := range committee.replicas {
			replica.settings.baseQuotaBytes, replica.settings.burstBytes, replica.settings.sampleBytes = 1, 1, 1<<30
		}
		committee.startReplicas(0, 1, 2, 3)
		for admissionCount := range uint64(8) {
			for _, replica := range committee.replicas {
				replica.SetLedgerState(clusterview.LedgerState{AdmissionCount: admissionCount + 1})
			}
			text := make([]byte, codec.MaxTextBytes)
			_, _ = random.Read(text)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_, err := committee.replicas[0].Disperse(ctx, text)
			cancel()
			require.NoError(t, err)
		}
	})
}
