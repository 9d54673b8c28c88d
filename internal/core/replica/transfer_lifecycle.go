package replica

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (t *transfer) isRunning() bool { return t.state != transferIdle }

// startDownload leaves transferIdle, and returns the request for offers.
func (t *transfer) startDownload(now time.Duration, faultLimit int) []peering.Message {
	if !t.hasUnextendableLog {
		t.state, t.faultLimit, t.fetch, t.offerTimes = transferAwaitingOffer, faultLimit, fetcher{peer: t.self}, map[int]time.Duration{}
		t.initialSnapshotIndex = t.findHonestSnapshotIndex(now)
	}
	return t.requestOffers()
}

// stopDownload returns to transferIdle, and discards all that has been downloaded.
func (t *transfer) stopDownload() {
	*t = transfer{self: t.self, ledger: t.ledger, peers: t.peers, hasUnextendableLog: t.hasUnextendableLog}
}

// startGeneration follows an accepted loss, which voids the target and allows a new transfer.
func (t *transfer) startGeneration() {
	t.stopDownload()
	t.hasUnextendableLog = false
}

// requestOffers returns a request to all peers while the snapshot's body is still missing.
func (t *transfer) requestOffers() []peering.Message {
	if t.state != transferAwaitingOffer && t.state != transferFetchingSnapshot {
		return nil
	}
	request := &wire.PeerMessage_SnapshotOfferRequest{SnapshotOfferRequest: &wire.SnapshotOfferRequest{}}
	return []peering.Message{{Peer: peering.Broadcast, Content: &wire.PeerMessage{Kind: request}}}
}

// findHonestSnapshotIndex returns the highest commit index for which more than f peers, and hence an honest one,
// report a certified snapshot that is at least as new.
func (t *transfer) findHonestSnapshotIndex(now time.Duration) uint64 {
	commitIndexes := make([]uint64, len(t.peers))
	for peer := range t.peers {
		commitIndexes[peer] = t.peers.GetStatus(now, peer).GetSnapshotCommitIndex()
	}
	slices.Sort(commitIndexes)
	return commitIndexes[len(commitIndexes)-1-t.faultLimit]
}

// screenOffer reports whether an offered note is worth its signature checks: it must be newer than the
// last offer and ahead of the ledger, and within the rate limit of peer, to which it is then charged.
func (t *transfer) screenOffer(now time.Duration, peer int, note []byte) bool {
	claimed, err := checkpoint.ParseUnverified(note)
	if err != nil || claimed.CommitIndex <= t.offered.CommitIndex || !t.isAhead(claimed) {
		return false
	}
	// A faulty peer could otherwise supply each old snapshot in turn. The bound never rises, so that a delayed offer
	// stays usable, and it falls if the peers that have reported it stop.
	if claimed.CommitIndex < min(t.initialSnapshotIndex, t.findHonestSnapshotIndex(now)) {
		return false
	}
	if last, found := t.offerTimes[peer]; found && now-last < peering.TickInterval/2 {
		return false
	}
	t.offerTimes[peer] = now
	return true
}

// addOffer takes the result of verifying a note that has passed screenOffer.
func (t *transfer) addOffer(offered checkpoint.Certified, isValid bool) transferEffects {
	if isValid {
		t.offered = offered
	}
	return transferEffects{isRejected: !isValid}
}

// advanceState stops a running transfer that is no longer needed, completes it, or starts its next turn.
func (t *transfer) advanceState(now time.Duration, isCaughtUp bool) (effects transferEffects) {
	t.expireFetchAttempt(now)
	target := t.offered
	if t.state == transferFetchingRecords {
		target = t.target
	}
	switch {
	case isCaughtUp || t.hasUnextendableLog:
		// A peer still had the blocks, or the log can no longer be extended.
		t.stopDownload()
	case target.Note == nil:
	case !t.isAhead(target.Checkpoint):
		t.stopDownload()
	case t.state == transferFetchingRecords && t.ledger.GetLogSize() == target.Size:
		effects.isComplete = true
	case t.fetch.selectPeer(now, t.peers):
		// Every peer is asked in turn, whatever its status: the honest signers of the target hold
		// its data, but faulty peers may be the only ones that know it to be certified.
		effects = t.startFetchAttempt(now, t.ledger.GetLogSize())
	}
	return effects
}

// addLogResponse ignores records once the ledger has passed the target by executing blocks.
func (t *transfer) addLogResponse(now time.Duration, peer int, response *wire.LogResponse) transferEffects {
	if !t.isAhead(t.target.Checkpoint) {
		return transferEffects{}
	}
	return t.addRecords(now, peer, response.GetRange(), t.ledger.GetLogSize())
}

// isAhead reports whether installing the snapshot would move the ledger forward.
func (t *transfer) isAhead(snapshot checkpoint.Checkpoint) bool {
	return snapshot.StateLength > 0 && snapshot.Size >= t.ledger.GetLogSize() &&
		(snapshot.CommitIndex > t.ledger.GetCommitIndex() || t.ledger.IsImporting())
}

// checkLogRoot reports whether the log can be extended to the target. expectedRoot is the root of the
// target's prefix with the size of the log.
func (t *transfer) checkLogRoot(expectedRoot [32]byte) bool {
	t.hasUnextendableLog = t.hasUnextendableLog || t.ledger.GetLogRoot() != expectedRoot
	return !t.hasUnextendableLog
}
