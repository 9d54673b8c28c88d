package replica

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/preload"
	"github.com/lorvane/quorate/record"
)

// countRoundTrips delivers the requests of r to serve, and the responses to r, until none is left.
func countRoundTrips(r *Replica, serve func(*wire.PeerMessage) []peering.Message) (roundTripCount int) {
	for ; len(r.executor.output.Messages) > 0; roundTripCount++ {
		requests := r.executor.output.Messages
		r.executor.output.Messages = nil
		for _, request := range requests {
			for _, response := range serve(request.Content) {
				receiveMessage(r, response.Content)
			}
		}
	}
	return roundTripCount
}

func TestTransferPipelinesRecords(t *testing.T) {
	// The requester starts inside a segment, and the log ends inside one.
	const initialCount, recordCount = 100, maxRequestedRecords + logSegmentRecords + 7
	records := make([][]byte, recordCount)
	for index := range records {
		records[index] = preload.GenerateRecord(uint64(index))
	}
	source, _ := openReplica(t)
	require.NoError(t, source.ledger.ImportRecords(records))
	advanceStage(t, source.executor, 0)
	r, _ := openReplica(t)
	require.NoError(t, r.ledger.ImportRecords(records[:initialCount]))

	target := checkpoint.Checkpoint{Size: recordCount, Root: source.ledger.GetLogRoot(), CommitIndex: 1, StateLength: 1}
	r.transfer = &transfer{ledger: r.ledger, target: checkpoint.Certified{Checkpoint: target}, state: transferFetchingRecords, fetch: fetcher{peer: faultyPeer}}
	r.applyTransferEffects(r.transfer.startFetchAttempt(0, initialCount))
	servedCount := 0
	roundTripCount := countRoundTrips(r, func(request *wire.PeerMessage) []peering.Message {
		receiveMessage(source, request)
		responses := advanceStage(t, source.server, 0)
		for _, response := range responses {
			servedCount += len(response.Content.GetLogResponse().Range.Records)
		}
		return responses
	})
	require.Equal(t, target.Root, r.ledger.GetLogRoot())
	require.Equal(t, recordCount-initialCount, servedCount)
	require.Equal(t, 2, roundTripCount)
}

// The requester discards every pipelined segment that follows an incomplete one.
func TestSegmentOfLargeRecordsIsServedCompletely(t *testing.T) {
	records := make([][]byte, logSegmentRecords)
	for index := range records {
		entry, err := record.Decode(preload.GenerateRecord(uint64(index)))
		require.NoError(t, err)
		entry.Decision.ReasonCodes = []string{strings.Repeat("A", 800)}
		records[index] = record.Encode(entry)
	}
	source, _ := openReplica(t)
	require.NoError(t, source.ledger.ImportRecords(records))
	advanceStage(t, source.executor, 0)
	receiveMessage(source, &wire.PeerMessage{Kind: &wire.PeerMessage_LogRequest{LogRequest: &wire.LogRequest{TreeSize: logSegmentRecords}}})
	servedCount := 0
	for _, response := range advanceStage(t, source.server, 0) {
		servedCount += len(response.Content.GetLogResponse().Range.Records)
	}
	require.Equal(t, logSegmentRecords, servedCount)
}

func TestTransferPipelinesSnapshotChunks(t *testing.T) {
	body := make([]byte, (maxRequestedChunks+2)*ledger.SnapshotChunkBytes+7)
	target := checkpoint.Checkpoint{CommitIndex: 1, StateLength: uint64(len(body)), StateDigest: sha256.Sum256(body)}
	r, _ := openReplica(t)
	r.transfer = &transfer{offered: checkpoint.Certified{Checkpoint: target}, fetch: fetcher{peer: faultyPeer}}
	r.applyTransferEffects(r.transfer.startFetchAttempt(0, 0))
	roundTripCount := countRoundTrips(r, func(request *wire.PeerMessage) []peering.Message {
		offset := request.GetSnapshotChunkRequest().Offset
		chunk := &wire.SnapshotChunk{CommitIndex: 1, Offset: offset, Data: body[offset:min(offset+ledger.SnapshotChunkBytes, target.StateLength)]}
		return []peering.Message{{Content: &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunk{SnapshotChunk: chunk}}}}
	})
	require.Equal(t, transferFetchingRecords, r.transfer.state)
	require.Equal(t, 2, roundTripCount)
}
