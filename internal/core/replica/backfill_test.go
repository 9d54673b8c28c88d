package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// countingArchive lacks missingCount entries.
type countingArchive struct{ missingCount uint64 }

func (a *countingArchive) NextArchiveRequest() *wire.ArchiveRequest {
	return &wire.ArchiveRequest{EndIndex: a.missingCount}
}

func (a *countingArchive) ImportArchive(response *wire.ArchiveResponse) (bool, error) {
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
		archive, peers := &countingArchive{entryCount}, newPeerTable(0, transferPeerCount+1, 0)
		backfill := &archiveBackfill{archive: archive, peers: peers}
		var now, arrivalTime time.Duration
		var requests []Message
		for ; archive.missingCount > 0; now += 100 * time.Millisecond {
			require.True(t, now < entryCount*(responseTime*3/2+tickInterval), "%d entries are missing with responseTime %v", archive.missingCount, responseTime)
			for peer := 1; peer < len(peers); peer++ {
				peers.setConnected(peer, true)
				peers.replaceStatus(now, peer, &wire.PeerStatus{})
			}
			if len(requests) > 0 && now >= arrivalTime {
				response := &wire.ArchiveResponse{EndIndex: requests[0].Content.GetArchiveRequest().EndIndex, Entries: entries}
				isRejected, err := backfill.addResponse(now, requests[0].Peer, response)
				require.NoError(t, err)
				require.False(t, isRejected)
				requests, arrivalTime = requests[1:], now+responseTime
			}
			if len(requests) == 0 {
				arrivalTime = now + responseTime
			}
			requests = append(requests, backfill.advanceFetch(now, transferFaultLimit)...)
		}
	}
}
