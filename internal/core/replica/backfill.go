package replica

import (
	"time"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// archiveBackfill fetches the claims and votes of the commits that a snapshot skipped. It runs
// while the replica is ready, and starts with the newest, because ballots await the claims of open attempts.
type archiveBackfill struct {
	ledger *ledger.Ledger
	peers  peerTable
	fetch  fetcher
}

// advanceFetch returns the request that is due, if there is one.
func (b *archiveBackfill) advanceFetch(now time.Duration) []Message {
	if now < b.fetch.deadline {
		return nil
	}
	request := b.ledger.NextArchiveRequest()
	if request == nil || !b.fetch.selectPeer(now, b.peers) {
		return nil
	}
	b.fetch.deadline = now + fetchTimeout
	return []Message{{Peer: b.fetch.peer, Content: &wire.PeerMessage{Kind: &wire.PeerMessage_ArchiveRequest{ArchiveRequest: request}}}}
}

// addResponse pauses after each response, which leaves most of the replica's time to live claims,
// and then moves to the next peer, which spreads the reads.
func (b *archiveBackfill) addResponse(now time.Duration, peer int, response *wire.ArchiveResponse) (isRejected bool, err error) {
	if response == nil || !b.fetch.isAwaiting(peer, now) {
		return false, nil
	}
	isAccepted, err := b.ledger.ImportArchive(response)
	b.fetch.skipPeer(now)
	return !isAccepted, err
}
