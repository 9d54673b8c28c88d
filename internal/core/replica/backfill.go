package replica

import "github.com/lorvane/quorate/internal/protocol/wire"

// advanceArchiveBackfill fetches the claims and votes of the commits that a snapshot skipped.
// Deciding does not need them, so it starts only when the replica is ready.
func (r *Replica) advanceArchiveBackfill() {
	if !r.ready || r.now < r.archiveFetch.deadline {
		return
	}
	request := r.ledger.NextArchiveRequest()
	if request != nil && r.selectPeer(&r.archiveFetch) {
		r.archiveFetch.deadline = r.now + fetchTimeout
		r.sendMessage(r.archiveFetch.peer, &wire.PeerMessage{Kind: &wire.PeerMessage_ArchiveRequest{ArchiveRequest: request}})
	}
}

// handleArchiveResponse pauses after each response, which leaves most of the replica's time to
// live claims, and then moves to the next peer, which spreads the reads.
func (r *Replica) handleArchiveResponse(peer int, response *wire.ArchiveResponse) {
	if response == nil || !r.ready || !r.archiveFetch.isAwaiting(peer, r.now) {
		return
	}
	accepted, err := r.ledger.ImportArchive(response)
	if r.checkStorageError(err) && !accepted {
		r.counters.RejectedResponses++
	}
	r.archiveFetch.skipPeer(r.now)
}
