package statesync

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	transferPeerCount, transferFaultLimit = 12, 4
	// The records are short, but take the time of modeledRecordBytes on the link.
	modeledRecordBytes = 512
	recordsPerResponse = 2048
)

type treeRows map[string][]byte

func (r treeRows) Get(key []byte) ([]byte, error) { return r[string(key)], nil }
func (r treeRows) Put(key, value []byte)          { r[string(key)] = value }

// transferSource holds a snapshot of 10 MiB and 24 MiB of modeled records.
type transferSource struct {
	body    []byte
	records [][]byte
	log     *merklelog.Log
}

func newTransferSource(t *testing.T) *transferSource {
	log, err := merklelog.Open(0, treeRows{})
	require.NoError(t, err)
	// A record is large enough that half a segment is a response with a successor.
	s := &transferSource{body: make([]byte, 10*ledger.SnapshotChunkBytes), records: slices.Repeat([][]byte{make([]byte, 32)}, 12*logSegmentRecords), log: log}
	for _, record := range s.records {
		log.Append(record)
	}
	return s
}

type delayedResponse struct {
	arrivalTime time.Duration
	peer        int
	byteCount   int
	chunk       *wire.SnapshotChunk
	logRange    *wire.LogRange
}

func (s *transferSource) listResponses(t *testing.T, request *wire.PeerMessage) (responses []delayedResponse) {
	if chunk := request.GetSnapshotChunkRequest(); chunk != nil {
		data := s.body[chunk.Offset:][:ledger.SnapshotChunkBytes]
		return []delayedResponse{{byteCount: len(data), chunk: &wire.SnapshotChunk{Offset: chunk.Offset, Data: data}}}
	}
	for first := request.GetLogRequest().FirstIndex; first < computeSegmentEnd(request.GetLogRequest().FirstIndex); first += recordsPerResponse {
		left, right, err := s.log.ProveRange(first, first+recordsPerResponse, s.log.GetSize())
		require.NoError(t, err)
		logRange := &wire.LogRange{FirstIndex: first, Records: s.records[first:][:recordsPerResponse], LeftHashes: left, RightHashes: right}
		responses = append(responses, delayedResponse{byteCount: recordsPerResponse * modeledRecordBytes, logRange: logRange})
	}
	return responses
}

// measureTransfer returns the virtual duration of a transfer over one link of bitsPerSecond. Each of
// the first f peers sends one correct response every faultyInterval, unless that is 0.
func (s *transferSource) measureTransfer(t *testing.T, bitsPerSecond int, faultyInterval time.Duration) time.Duration {
	target := checkpoint.Checkpoint{Size: s.log.GetSize(), Root: s.log.GetRoot(), StateLength: uint64(len(s.body)), StateDigest: sha256.Sum256(s.body)}
	download := &Transfer{faultLimit: transferFaultLimit, offered: checkpoint.Certified{Checkpoint: target}, fetch: fetcher{peer: -1}}
	var (
		now, linkIdleTime time.Duration
		faultyIdleTimes   [transferFaultLimit]time.Duration
		logSize           uint64
		inFlight          []delayedResponse
	)
	applyEffects := func(effects Effects) {
		require.False(t, effects.IsRejected)
		if effects.Records != nil {
			logSize = effects.Records.FirstIndex + uint64(len(effects.Records.Records))
		}
		for _, request := range effects.Requests {
			for _, response := range s.listResponses(t, request.Content) {
				idleTime, duration := &linkIdleTime, time.Duration(8*response.byteCount)*time.Second/time.Duration(bitsPerSecond)
				if response.peer = download.fetch.peer; faultyInterval > 0 && response.peer < transferFaultLimit {
					idleTime, duration = &faultyIdleTimes[response.peer], faultyInterval
				}
				*idleTime = max(*idleTime, now) + duration
				response.arrivalTime = *idleTime
				inFlight = append(inFlight, response)
			}
		}
		slices.SortStableFunc(inFlight, func(a, b delayedResponse) int { return cmp.Compare(a.arrivalTime, b.arrivalTime) })
	}
	for ; logSize < target.Size; now += 10 * time.Millisecond {
		require.Less(t, now, 10*time.Minute)
		for len(inFlight) > 0 && inFlight[0].arrivalTime <= now {
			response := inFlight[0]
			if inFlight = inFlight[1:]; response.chunk != nil {
				applyEffects(download.AddChunk(now, response.peer, response.chunk))
			} else {
				applyEffects(download.addRecords(now, response.peer, response.logRange, logSize))
			}
		}
		if download.expireFetchAttempt(now); now >= download.fetch.deadline {
			download.fetch.peer = (download.fetch.peer + 1) % transferPeerCount
			applyEffects(download.startFetchAttempt(now, logSize))
		}
	}
	t.Logf("%d Mbit/s, faulty interval %v: %v", bitsPerSecond/1e6, faultyInterval, now)
	return now
}

func TestSlowByzantinePeersBoundedlyDelayATransfer(t *testing.T) {
	source := newTransferSource(t)
	limit := source.measureTransfer(t, 1e9, 0) + transferFaultLimit*2*fetchTimeout
	for _, faultyInterval := range []time.Duration{190 * time.Millisecond, 1900 * time.Millisecond, time.Hour} {
		require.Less(t, source.measureTransfer(t, 1e9, faultyInterval), limit)
	}
}

// The data alone takes 29 s at 10 Mbit/s.
func TestTransferFinishesOnASlowLink(t *testing.T) {
	require.Less(t, newTransferSource(t).measureTransfer(t, 10e6, 0), 90*time.Second)
}

func TestFirstChunkCountsAfterTheFetchAttemptOfItsSource(t *testing.T) {
	body := []byte("snapshot")
	target := checkpoint.Checkpoint{CommitIndex: 1, StateLength: uint64(len(body)), StateDigest: sha256.Sum256(body)}
	download := &Transfer{faultLimit: transferFaultLimit, offered: checkpoint.Certified{Checkpoint: target}}
	download.startFetchAttempt(0, 0)
	download.expireFetchAttempt(fetchTimeout)
	download.fetch.peer = 1
	download.startFetchAttempt(fetchTimeout, 0)
	download.AddChunk(fetchTimeout+time.Second, 0, &wire.SnapshotChunk{CommitIndex: 1, Data: body})
	require.Equal(t, transferFetchingRecords, download.state)
}
