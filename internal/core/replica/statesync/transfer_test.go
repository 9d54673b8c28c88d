package statesync

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/preload"
	"github.com/lorvane/quorate/internal/testutil/replicatest"
	"github.com/lorvane/quorate/record"
)

const sourcePeer = 1

func openLedger(t *testing.T, records [][]byte) *ledger.Ledger {
	state, err := ledger.Open(replicatest.NewCommittee(t).Config, 0, memstore.New())
	require.NoError(t, err)
	require.NoError(t, state.ImportRecords(records))
	return state
}

func openServer(t *testing.T, records [][]byte) *Server {
	getServedState := func() ServedState { return ServedState{LogSize: uint64(len(records))} }
	return NewServer(&replicastore.FailStop{}, openLedger(t, records), peering.NewTable(0, replicatest.Peers, sourcePeer), getServedState)
}

// countRoundTrips passes requests to exchange, and then the requests that it returns, until none is left.
func countRoundTrips(requests []peering.Message, exchange func(*wire.PeerMessage) []peering.Message) (roundTripCount int) {
	for ; len(requests) > 0; roundTripCount++ {
		var nextRequests []peering.Message
		for _, request := range requests {
			nextRequests = append(nextRequests, exchange(request.Content)...)
		}
		requests = nextRequests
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
	source, state := openServer(t, records), openLedger(t, records[:initialCount])
	target := checkpoint.Checkpoint{Size: recordCount, Root: source.ledger.GetLogRoot(), CommitIndex: 1, StateLength: 1}
	download := &Transfer{ledger: state, target: checkpoint.Certified{Checkpoint: target}, state: transferFetchingRecords, fetch: fetcher{peer: sourcePeer}}
	servedCount := 0
	roundTripCount := countRoundTrips(download.startFetchAttempt(0, initialCount).Requests, func(request *wire.PeerMessage) (requests []peering.Message) {
		for _, response := range source.ServeRequest(0, 0, request) {
			servedCount += len(response.Content.GetLogResponse().Range.Records)
			effects := download.AddLogResponse(0, sourcePeer, response.Content.GetLogResponse())
			require.NoError(t, state.ImportRecords(effects.Records.Records))
			requests = append(requests, effects.Requests...)
		}
		return requests
	})
	require.Equal(t, target.Root, state.GetLogRoot())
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
	request := &wire.PeerMessage{Kind: &wire.PeerMessage_LogRequest{LogRequest: &wire.LogRequest{TreeSize: logSegmentRecords}}}
	servedCount := 0
	for _, response := range openServer(t, records).ServeRequest(0, 0, request) {
		servedCount += len(response.Content.GetLogResponse().Range.Records)
	}
	require.Equal(t, logSegmentRecords, servedCount)
}

func TestTransferPipelinesSnapshotChunks(t *testing.T) {
	body := make([]byte, (maxRequestedChunks+2)*ledger.SnapshotChunkBytes+7)
	target := checkpoint.Checkpoint{CommitIndex: 1, StateLength: uint64(len(body)), StateDigest: sha256.Sum256(body)}
	download := &Transfer{offered: checkpoint.Certified{Checkpoint: target}, fetch: fetcher{peer: sourcePeer}}
	roundTripCount := countRoundTrips(download.startFetchAttempt(0, 0).Requests, func(request *wire.PeerMessage) []peering.Message {
		offset := request.GetSnapshotChunkRequest().Offset
		chunk := &wire.SnapshotChunk{CommitIndex: 1, Offset: offset, Data: body[offset:min(offset+ledger.SnapshotChunkBytes, target.StateLength)]}
		return download.AddChunk(0, sourcePeer, chunk).Requests
	})
	require.Equal(t, transferFetchingRecords, download.state)
	require.Equal(t, 2, roundTripCount)
}
