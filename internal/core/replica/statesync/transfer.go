package statesync

import (
	"cmp"
	"crypto/sha256"
	"time"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// A response waits for a round and an fsync of its sender, so a transfer keeps about 8 MiB
	// requested. The peer answers in order.
	maxRequestedChunks  = 8
	maxRequestedRecords = 2 * logSegmentRecords
	// A response that ends inside a segment with fewer than minContinuedResponseBytes has no successor.
	minContinuedResponseBytes = 64 << 10
	// initialSnapshotBytesPerSecond lengthens the first attempts for a large snapshot.
	initialSnapshotBytesPerSecond = 16 << 20
)

type transferState int

const (
	// transferIdle holds while the replica follows its peers by blocks.
	transferIdle transferState = iota
	// transferAwaitingOffer lasts until the first attempt, which needs the offer of a certified snapshot.
	transferAwaitingOffer
	transferFetchingSnapshot
	transferFetchingRecords
)

// Transfer downloads a certified snapshot when peers have pruned the blocks that the replica needs.
// It fetches the snapshot first, because peers soon prune it too, and then the log records up to it,
// which they keep for ever. It verifies both against the certified checkpoint, and leaves all
// changes of the ledger to its caller.
//
// Each fetch attempt asks one peer, and no response extends it, so a Byzantine peer that answers correctly but
// slowly wastes only its own. An attempt for records makes requests during its first half, and awaits the
// last responses during the second. The snapshot's digest covers only the whole body, so once a body
// from several peers has failed it, one peer must supply the next body within one attempt.
type Transfer struct {
	self   int
	ledger *ledger.Ledger
	peers  peering.Table
	// hasUnextendableLog is set once the log has turned out to be no prefix of the target's. No further
	// transfer starts in the same log generation.
	hasUnextendableLog bool

	state      transferState
	faultLimit int
	// initialSnapshotIndex is the result of findHonestSnapshotIndex at the start of the transfer.
	initialSnapshotIndex uint64
	// offered is the newest certified snapshot that a peer has offered. It becomes the target at the
	// start of the next attempt that begins without a body.
	offered, target checkpoint.Certified
	body            []byte
	// needsSingleSource is set once a body has failed verification.
	needsSingleSource bool

	fetch fetcher
	// isAttemptOpen holds while fetch.peer owes a response. lastRequestTime is the middle of its attempt.
	isAttemptOpen   bool
	lastRequestTime time.Duration
	fetchBackoff
	// sources holds the peers that were asked for the target's data and have sent nothing invalid since.
	// Their responses count even after their attempt, because a slow link has already carried them.
	sources replicaset.Set
	// window limits the outstanding requests. It drops to 1 after a missed deadline, so that requests
	// do not pile up on a slow link, and grows by 1 with each response within an attempt.
	window uint64
	// requestedEnd is the byte offset or the record index up to which fetch.peer was asked.
	requestedEnd uint64
	// offerTimes limits each peer to one verified offer per half tick.
	offerTimes map[int]time.Duration
}

// Effects is the work that a transfer hands to the replica.
type Effects struct {
	Requests []peering.Message
	// Records are verified against the target, and reach beyond the log.
	Records *merklelog.Range
	// IsRejected means that the response has failed verification.
	IsRejected bool
	// IsComplete means that the log has reached the target, whose snapshot can now be installed.
	IsComplete bool
}

// startFetchAttempt follows the selection of fetch.peer.
func (t *Transfer) startFetchAttempt(now time.Duration, logSize uint64) Effects {
	t.requestedEnd, t.isAttemptOpen, t.window = 0, true, cmp.Or(t.window, maxRequestedChunks)
	t.sources.Add(t.fetch.peer)
	if t.state == transferFetchingRecords {
		halfTimeout := fetchTimeout << t.timeoutDoublings
		t.lastRequestTime, t.fetch.deadline = now+halfTimeout, now+2*halfTimeout
		return t.requestRecords(logSize)
	}
	// A first chunk can arrive several attempts late on a long round trip, so an unchanged target keeps its sources.
	if t.state != transferFetchingSnapshot || len(t.body) == 0 && t.target.CommitIndex != t.offered.CommitIndex || t.needsSingleSource {
		t.state, t.target, t.body, t.sources = transferFetchingSnapshot, t.offered, nil, 0
		t.sources.Add(t.fetch.peer)
	}
	initialTimeout := fetchTimeout + time.Duration(t.target.StateLength/initialSnapshotBytesPerSecond)*time.Second
	t.fetch.deadline = now + initialTimeout<<t.timeoutDoublings
	return t.requestChunks()
}

// expireFetchAttempt must precede the selection of the next peer.
func (t *Transfer) expireFetchAttempt(now time.Duration) {
	if !t.isAttemptOpen || now < t.fetch.deadline {
		return
	}
	t.isAttemptOpen, t.window = false, 1
	t.recordSlowPeer(t.fetch.peer, t.faultLimit)
}

func (t *Transfer) requestChunks() (effects Effects) {
	end := min(t.target.StateLength, uint64(len(t.body))+min(t.window, maxRequestedChunks)*ledger.SnapshotChunkBytes)
	for t.requestedEnd = max(t.requestedEnd, uint64(len(t.body))); t.requestedEnd < end; t.requestedEnd += ledger.SnapshotChunkBytes {
		request := &wire.SnapshotChunkRequest{CommitIndex: t.target.CommitIndex, Offset: t.requestedEnd}
		effects.Requests = append(effects.Requests, t.fetch.addressRequest(&wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunkRequest{SnapshotChunkRequest: request}}))
	}
	return effects
}

// AddChunk takes a part of the snapshot from peer.
func (t *Transfer) AddChunk(now time.Duration, peer int, chunk *wire.SnapshotChunk) (effects Effects) {
	if t.state != transferFetchingSnapshot || !t.sources.Contains(peer) || chunk.GetCommitIndex() != t.target.CommitIndex {
		return effects
	}
	isInAttempt, missingLength := t.isAttemptOpen && t.fetch.isAwaiting(peer, now), t.target.StateLength-uint64(len(t.body))
	if len(chunk.GetData()) > 0 && chunk.Offset == uint64(len(t.body)) {
		t.body = append(t.body, chunk.Data...)
		effects.IsRejected = uint64(len(chunk.Data)) != min(missingLength, ledger.SnapshotChunkBytes)
	}
	switch isComplete := uint64(len(t.body)) == t.target.StateLength; {
	case isComplete && sha256.Sum256(t.body) == t.target.StateDigest:
		t.state = transferFetchingRecords
		t.completeFetchAttempt()
	case isComplete || effects.IsRejected:
		t.body, t.sources, t.needsSingleSource, effects.IsRejected = nil, 0, true, true
		t.abortFetchAttempt(now)
	case !isInAttempt:
	case len(chunk.GetData()) > 0:
		t.window++
		effects = t.requestChunks()
	default:
		// The peer lacks the snapshot. If a newer one exists, it may have been pruned everywhere.
		if t.offered.CommitIndex != t.target.CommitIndex {
			t.body = nil
		}
		t.abortFetchAttempt(now)
	}
	return effects
}

func (t *Transfer) requestRecords(logSize uint64) (effects Effects) {
	end := min(t.target.Size, logSize+min(t.window*logSegmentRecords, maxRequestedRecords))
	for t.requestedEnd = max(t.requestedEnd, logSize); t.requestedEnd < end; t.requestedEnd = computeSegmentEnd(t.requestedEnd) {
		request := &wire.LogRequest{FirstIndex: t.requestedEnd, TreeSize: t.target.Size}
		effects.Requests = append(effects.Requests, t.fetch.addressRequest(&wire.PeerMessage{Kind: &wire.PeerMessage_LogRequest{LogRequest: request}}))
	}
	return effects
}

// addRecords assumes that the caller appends the returned records to its log of logSize records.
func (t *Transfer) addRecords(now time.Duration, peer int, logRange *wire.LogRange, logSize uint64) (effects Effects) {
	if t.state != transferFetchingRecords || !t.sources.Contains(peer) {
		return effects
	}
	end := logRange.GetFirstIndex() + uint64(len(logRange.GetRecords()))
	// A gap means that the peer dropped a request, or reached the byte limit of one.
	isUsable := len(logRange.GetRecords()) > 0 && logRange.FirstIndex <= logSize
	if isUsable && end > logSize {
		var err error
		if effects.Records, err = merklelog.VerifyRange(logRange, t.target.Size, t.target.Root); err != nil {
			effects.IsRejected, isUsable = true, false
			t.sources.Remove(peer)
		}
	}
	switch {
	case !t.isAttemptOpen || !t.fetch.isAwaiting(peer, now):
	case !isUsable:
		t.abortFetchAttempt(now)
	case end%logSegmentRecords != 0 && logRange.SizeVT() < minContinuedResponseBytes:
		t.completeFetchAttempt()
	case now < t.lastRequestTime:
		t.window++
		effects.Requests = t.requestRecords(max(end, logSize)).Requests
	case end >= t.requestedEnd:
		t.completeFetchAttempt()
	}
	return effects
}

func (t *Transfer) completeFetchAttempt() { t.isAttemptOpen, t.fetch.deadline = false, 0 }

func (t *Transfer) abortFetchAttempt(now time.Duration) {
	t.isAttemptOpen = false
	t.fetch.skipPeer(now)
}
