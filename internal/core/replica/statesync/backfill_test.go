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
