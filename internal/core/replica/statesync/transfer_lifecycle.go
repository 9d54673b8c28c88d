package statesync

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// NewTransfer returns an idle transfer of replica self. It only reads state.
func NewTransfer(self int, state *ledger.Ledger, peers peering.Table) *Transfer {
	return &Transfer{self: self, ledger: state, peers: peers}
}

// IsRunning holds from StartDownload until StopDownload.
func (t *Transfer) IsRunning() bool { return t.state != transferIdle }

// IsDownloading reports whether the transfer has a target.
func (t *Transfer) IsDownloading() bool { return t.state > transferAwaitingOffer }

// GetTarget returns the checkpoint that the transfer leads to. body is its verified snapshot once Effects has held records or IsComplete.
func (t *Transfer) GetTarget() (target checkpoint.Certified, body []byte) { return t.target, t.body }

// ResumeDownload continues with the records of target, if that is ahead of the ledger and the ledger has staged its snapshot.
// It must follow StartDownload.
func (t *Transfer) ResumeDownload(target checkpoint.Certified) (isResumed bool, err error) {
	if !t.isAhead(target.Checkpoint) {
		return false, nil
	}
	body, err := t.ledger.ReadSnapshotBody(target.CommitIndex, target.StateLength)
	if err != nil || sha256.Sum256(body) != target.StateDigest {
		return false, err
	}
	t.state, t.target, t.body = transferFetchingRecords, target, body
	return true, nil
}

// StartDownload starts the transfer, and returns the request for offers.
func (t *Transfer) StartDownload(now time.Duration, faultLimit int) []peering.Message {
	if !t.hasUnextendableLog {
		t.state, t.faultLimit, t.fetch, t.offerTimes = transferAwaitingOffer, faultLimit, fetcher{peer: t.self}, map[int]time.Duration{}
		t.initialSnapshotIndex = t.findHonestSnapshotIndex(now)
	}
	return t.RequestOffers()
}

// StopDownload ends the transfer, and discards all that has been downloaded.
func (t *Transfer) StopDownload() {
	*t = Transfer{self: t.self, ledger: t.ledger, peers: t.peers, hasUnextendableLog: t.hasUnextendableLog}
}

// StartGeneration follows an accepted loss, which voids the target and allows a new transfer.
func (t *Transfer) StartGeneration() {
	t.StopDownload()
	t.hasUnextendableLog = false
}

// RequestOffers returns a request to all peers while the snapshot's body is still missing.
func (t *Transfer) RequestOffers() []peering.Message {
	if t.state != transferAwaitingOffer && t.state != transferFetchingSnapshot {
		return nil
	}
	request := &wire.PeerMessage_SnapshotOfferRequest{SnapshotOfferRequest: &wire.SnapshotOfferRequest{}}
	return []peering.Message{{Peer: peering.Broadcast, Content: &wire.PeerMessage{Kind: request}}}
}

// findHonestSnapshotIndex returns the highest commit index for which more than f peers, and hence an honest one,
// report a certified snapshot that is at least as new.
func (t *Transfer) findHonestSnapshotIndex(now time.Duration) uint64 {
	commitIndexes := make([]uint64, len(t.peers))
	for peer := range t.peers {
		commitIndexes[peer] = t.peers.GetStatus(now, peer).GetSnapshotCommitIndex()
	}
	slices.Sort(commitIndexes)
	return commitIndexes[len(commitIndexes)-1-t.faultLimit]
}

// ScreenOffer reports whether an offered note is worth its signature checks: it must be newer than the
// last offer and ahead of the ledger, and within the rate limit of peer, to which it is then charged.
func (t *Transfer) ScreenOffer(now time.Duration, peer int, note []byte) bool {
	claimed, err := checkpoint.ParseUnverified(note)
	if err != nil || claimed.CommitIndex <= t.offered.CommitIndex || !t.isAhead(claimed) {
		return false
	}
	// A faulty peer could otherwise supply each old snapshot in rotation. The bound never rises, so that a delayed offer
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

// AddOffer takes the result of verifying a note that has passed ScreenOffer.
func (t *Transfer) AddOffer(offered checkpoint.Certified, isValid bool) Effects {
	if isValid {
		t.offered = offered
	}
	return Effects{IsRejected: !isValid}
}

// AdvanceState stops a running transfer that is no longer needed, completes it, or starts its next attempt.
func (t *Transfer) AdvanceState(now time.Duration, isCaughtUp bool) (effects Effects) {
	t.expireFetchAttempt(now)
	target := t.offered
	if t.state == transferFetchingRecords {
		target = t.target
	}
	switch {
	case isCaughtUp || t.hasUnextendableLog:
		// A peer still had the blocks, or the log can no longer be extended.
		t.StopDownload()
	case target.Note == nil:
	case !t.isAhead(target.Checkpoint):
		t.StopDownload()
	case t.state == transferFetchingRecords && t.ledger.GetLogSize() == target.Size:
		effects.IsComplete = true
	case t.fetch.selectPeer(now, t.peers):
		// Every peer is asked in rotation, whatever its status: the honest signers of the target hold
		// its data, but faulty peers may be the only ones that know it to be certified.
		effects = t.startFetchAttempt(now, t.ledger.GetLogSize())
	}
	return effects
}

// AddLogResponse ignores records once the ledger has passed the target by executing blocks.
func (t *Transfer) AddLogResponse(now time.Duration, peer int, response *wire.LogResponse) Effects {
	if !t.isAhead(t.target.Checkpoint) {
		return Effects{}
	}
	return t.addRecords(now, peer, response.GetRange(), t.ledger.GetLogSize())
}

// isAhead reports whether installing the snapshot would move the ledger forward.
func (t *Transfer) isAhead(snapshot checkpoint.Checkpoint) bool {
	return snapshot.StateLength > 0 && snapshot.Size >= t.ledger.GetLogSize() &&
		(snapshot.CommitIndex > t.ledger.GetCommitIndex() || t.ledger.IsImporting())
}

// CheckLogRoot reports whether the log can be extended to the target. expectedRoot is the root of the
// target's prefix with the size of the log.
func (t *Transfer) CheckLogRoot(expectedRoot [32]byte) bool {
	t.hasUnextendableLog = t.hasUnextendableLog || t.ledger.GetLogRoot() != expectedRoot
	return !t.hasUnextendableLog
}
