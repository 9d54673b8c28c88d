package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// countingArchive lacks missingCount entries.
type countingArchive struct {
	missingCount uint64
	splitIndexes []uint64
	skippedCount uint64
}

func (a *countingArchive) SkipDeletedEntries(endIndex uint64) error {
	a.skippedCount = endIndex
	return nil
}

func (a *countingArchive) FindGapBelow(uint64) *wire.ArchiveGap {
	return &wire.ArchiveGap{EndIndex: a.missingCount}
}

func (a *countingArchive) TrustEntry(endIndex uint64, _ []byte) error {
	a.splitIndexes = append(a.splitIndexes, endIndex)
	return nil
}

func (a *countingArchive) GetNextRequest() *wire.ArchiveRequest {
	return &wire.ArchiveRequest{EndIndex: a.missingCount}
}

func (a *countingArchive) ImportEntries(response *wire.ArchiveResponse) (bool, error) {
	if response.EndIndex != a.missingCount {
		return false, nil
	}
	a.missingCount--
	return true, nil
}

// The link carries one response at a time, in responseTime.
func TestBackfillCompletesOnAnyLinkWithFewDuplicates(t *testing.T) {
	const entryCount = 100
	entries := [][]byte{make([]byte, fullArchiveResponseBytes)}
	for _, responseTime := range []time.Duration{100 * time.Millisecond, 2400 * time.Millisecond, 9 * time.Second, time.Minute} {
		archive, peers := &countingArchive{missingCount: entryCount}, peering.NewTable(0, transferPeerCount+1, 0)
		backfill := &Backfill{archive: archive, peers: peers}
		var now, arrivalTime time.Duration
		var requests []peering.Message
		for ; archive.missingCount > 0; now += 100 * time.Millisecond {
			require.True(t, now < entryCount*(responseTime*3/2+peering.TickInterval), "%d entries are missing with responseTime %v", archive.missingCount, responseTime)
			for peer := 1; peer < len(peers); peer++ {
				peers.SetConnected(peer, true)
				peers.ReplaceStatus(now, peer, &wire.PeerStatus{})
			}
			if len(requests) > 0 && now >= arrivalTime {
				response := &wire.ArchiveResponse{EndIndex: requests[0].Content.GetArchiveRequest().EndIndex, Entries: entries}
				isRejected, err := backfill.AddResponse(now, requests[0].Peer, response)
				require.NoError(t, err)
				require.False(t, isRejected)
				requests, arrivalTime = requests[1:], now+responseTime
			}
			if len(requests) == 0 {
				arrivalTime = now + responseTime
			}
			requests = append(requests, backfill.AdvanceFetch(now, transferFaultLimit)...)
		}
	}
}

// Each response takes 20 ms after a round trip of 80 ms. An earlier release sends no continuation.
func TestBackfillFetchesSeveralResponsesInARoundTrip(t *testing.T) {
	const entryCount, step, roundTrip = 400, 20 * time.Millisecond, 80 * time.Millisecond
	entries := [][]byte{make([]byte, fullArchiveResponseBytes)}
	for maxCount, maxDuration := range map[uint32]time.Duration{maxContinuationCount: 16 * time.Second, 0: 65 * time.Second} {
		archive, peers := &countingArchive{missingCount: entryCount}, peering.NewTable(0, transferPeerCount+1, 0)
		backfill, responses, requestedPeer := &Backfill{archive: archive, peers: peers}, map[time.Duration]*wire.ArchiveResponse{}, 0
		for now := time.Duration(0); archive.missingCount > 0; now += step {
			require.Less(t, now, maxDuration)
			for peer := 1; peer < len(peers); peer++ {
				peers.SetConnected(peer, true)
				peers.ReplaceStatus(now, peer, &wire.PeerStatus{})
			}
			isRejected, err := backfill.AddResponse(now, requestedPeer, responses[now])
			require.NoError(t, err)
			require.False(t, isRejected)
			require.True(t, backfill.IsProgressing())
			for _, message := range backfill.AdvanceFetch(now, transferPeerCount+1) {
				request := message.Content.GetArchiveRequest()
				count := min(request.ContinuationCount, maxCount)
				for index := range count + 1 {
					responses[now+roundTrip+time.Duration(index+1)*step] = &wire.ArchiveResponse{EndIndex: request.EndIndex - uint64(index), Entries: entries, HasContinuation: index < count}
				}
				requestedPeer = message.Peer
			}
		}
	}
}

func TestContinuationsDoNotExtendAnAttempt(t *testing.T) {
	archive, peers := &countingArchive{missingCount: 100}, peering.NewTable(0, transferPeerCount+1, 0)
	backfill, requestCount := &Backfill{archive: archive, peers: peers}, 0
	for now := time.Duration(0); backfill.IsProgressing(); now += fetchTimeout / 2 {
		require.LessOrEqual(t, now, time.Duration(requestCount)*fetchTimeout)
		for peer := 1; peer < len(peers); peer++ {
			peers.SetConnected(peer, true)
			peers.ReplaceStatus(now, peer, &wire.PeerStatus{})
		}
		backfill.continuationCount = maxContinuationCount
		requestCount += len(backfill.AdvanceFetch(now, transferPeerCount+1))
		_, err := backfill.AddResponse(now, backfill.fetch.peer, &wire.ArchiveResponse{EndIndex: 1, HasContinuation: true})
		require.NoError(t, err)
	}
	require.Equal(t, backfill.search.faultLimit+2, requestCount)
}

func TestGapIsSplitOnlyAtAnEntryOfMoreThanFPeers(t *testing.T) {
	const peerCount, faultLimit = 3, 1
	archive, search := &countingArchive{missingCount: 10}, gapSearch{}
	for peer := range peerCount {
		require.EqualValues(t, 10, search.startFetchAttempt(archive, peerCount, faultLimit).EndIndex)
		require.NoError(t, search.addResponse(archive, peer, &wire.ArchiveResponse{EndIndex: 10, FirstMissingIndex: uint64(5 + peer)}))
	}
	require.EqualValues(t, 6, search.startFetchAttempt(archive, peerCount, faultLimit).EndIndex)
	sendEntry := func(peer int, entry string) {
		require.Empty(t, archive.splitIndexes)
		require.NoError(t, search.addResponse(archive, peer, &wire.ArchiveResponse{EndIndex: 6, Entries: [][]byte{[]byte(entry)}}))
	}
	sendEntry(0, "forged")
	sendEntry(0, "forged")
	sendEntry(1, "genuine")
	sendEntry(2, "genuine")
	require.Equal(t, []uint64{6}, archive.splitIndexes)

	archive.missingCount = 20
	require.EqualValues(t, 20, search.startFetchAttempt(archive, peerCount, faultLimit).EndIndex, "a newer gap comes first")
}

func TestBackfillSkipsOnlyEntriesThatMoreThanFPeersHaveDeleted(t *testing.T) {
	archive, search := &countingArchive{missingCount: 10}, gapSearch{}
	search.startFetchAttempt(archive, 3, 1)
	reportMissing := func(peer int, firstMissingIndex uint64) {
		require.Zero(t, archive.skippedCount)
		require.NoError(t, search.addResponse(archive, peer, &wire.ArchiveResponse{EndIndex: 10, FirstMissingIndex: firstMissingIndex}))
	}
	reportMissing(0, 9)
	reportMissing(0, 9)
	reportMissing(1, 0) // This peer has a gap.
	reportMissing(2, 9)
	require.EqualValues(t, 10, archive.skippedCount)
}
