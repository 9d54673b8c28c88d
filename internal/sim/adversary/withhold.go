package adversary

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

// newWithholder votes without dispersing its replies, and corrupts all that it serves: shards,
// replies, other replicas' blocks, certificates, log ranges, snapshots and archive entries.
func newWithholder(self identity) behavior {
	return behavior{
		disperser: discardingDisperser{},
		send: func(next transport.Sender, peer int, message *wire.PeerMessage) {
			if self.decodeOwnBlock(message) == nil {
				message = corruptPeerResponse(message)
			}
			next.Send(peer, message)
		},
		reply: func(message any) any {
			corruptRationaleResponse(message)
			return message
		},
		intercept: func(_ any, handle func() (any, error)) (any, error) {
			response, err := handle()
			if err == nil {
				corruptRationaleResponse(response)
			}
			return response, err
		},
	}
}

type discardingDisperser struct{}

func (discardingDisperser) Disperse(_ context.Context, text []byte) (codec.Locator, error) {
	return codec.Locator{Segment: rand.Uint64(), Digest: sha256.Sum256(text)}, nil
}

func corruptPeerResponse(original *wire.PeerMessage) *wire.PeerMessage {
	message := proto.CloneOf(original)
	switch content := message.GetKind().(type) {
	case *wire.PeerMessage_Block:
		content.Block = corruptBytes(content.Block)
	case *wire.PeerMessage_RoundCertificate:
		for _, acknowledgement := range content.RoundCertificate.GetAcknowledgements() {
			acknowledgement.Digests = corruptBytes(acknowledgement.Digests)
		}
	case *wire.PeerMessage_SnapshotChunk:
		content.SnapshotChunk.Data = corruptBytes(content.SnapshotChunk.GetData())
	case *wire.PeerMessage_LogResponse:
		corruptLastElement(content.LogResponse.GetRange().GetRecords())
	case *wire.PeerMessage_ArchiveResponse:
		corruptLastElement(content.ArchiveResponse.GetEntries())
	}
	return message
}

func corruptRationaleResponse(response any) {
	switch response := response.(type) {
	case *wire.ShardBatch:
		for _, shard := range response.GetShards() {
			shard.Data = corruptBytes(shard.GetData())
		}
	case *wire.ListShardsResponse:
		for _, segment := range response.GetSegments() {
			segment.Segment++
		}
	case *wire.SegmentBatch:
		for _, segment := range response.GetSegments() {
			segment.Data = corruptBytes(segment.GetData())
		}
	case *wire.RationaleResponse:
		response.Text = corruptBytes(response.GetText())
	}
}

func corruptLastElement(elements [][]byte) {
	if last := len(elements) - 1; last >= 0 {
		elements[last] = corruptBytes(elements[last])
	}
}
