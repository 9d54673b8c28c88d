package replica

import (
	"crypto/sha256"
	"time"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// minResponseBytes is the least that a response must carry unless it is the last one to its
	// request. It keeps a faulty peer from prolonging a transfer with valid but tiny responses.
	minResponseBytes = 64 << 10
	// A response waits for a round and an fsync of its sender, so a transfer keeps about 8 MiB
	// requested. The peer answers in order, and each response renews the timeout.
	maxRequestedChunks  = 8
	maxRequestedRecords = 4 * logSegmentRecords
)

// transfer replaces the ledger's state with a certified snapshot when peers have pruned the
// blocks that it needs. The snapshot is fetched first, because peers soon prune it too, and then
// the log records up to it, which they keep for ever. Both are verified against the certified
// checkpoint before they reach the ledger.
type transfer struct {
	target Certified
	body   []byte
	// hasBody means that body matches the digest in target.
	hasBody bool
	fetch   fetcher
	// requestedEnd is the byte offset, or with hasBody the record index, up to which fetch.peer was asked.
	requestedEnd uint64
	// offeredAt limits each peer to one verified offer per half tick.
	offeredAt map[int]time.Duration
}

func (r *Replica) startTransfer() {
	r.transfer = &transfer{fetch: fetcher{peer: r.self}, offeredAt: map[int]time.Duration{}}
	r.requestSnapshotOffers()
}

func (r *Replica) requestSnapshotOffers() {
	if !r.transfer.hasBody {
		request := &wire.PeerMessage_SnapshotOfferRequest{SnapshotOfferRequest: &wire.SnapshotOfferRequest{}}
		r.sendMessage(Broadcast, &wire.PeerMessage{Kind: request})
	}
}

// isAhead reports whether installing the snapshot would move the ledger forward.
func (r *Replica) isAhead(snapshot checkpoint.Checkpoint) bool {
	return snapshot.StateLength > 0 && snapshot.Size >= r.ledger.GetLogSize() &&
		(snapshot.CommitIndex > r.ledger.GetCommitIndex() || r.ledger.IsImporting())
}

// handleSnapshotOffer moves to a newer snapshot unless a download is under way.
func (r *Replica) handleSnapshotOffer(peer int, offer *wire.SnapshotOffer) {
	t := r.transfer
	if t == nil || t.hasBody || len(t.body) > 0 {
		return
	}
	claimed, err := checkpoint.ParseUnverified(offer.GetCheckpoint())
	if err != nil || claimed.CommitIndex <= t.target.CommitIndex || !r.isAhead(claimed) {
		return
	}
	if last, found := t.offeredAt[peer]; found && r.now-last < tickInterval/2 {
		return
	}
	t.offeredAt[peer] = r.now
	if r.extendEpochs(offer.EpochCertificates) == nil {
		if certified, ok := r.verifyNote(offer.Checkpoint); ok {
			t.target = certified
			t.fetch.abandonPeer()
			return
		}
	}
	r.counters.RejectedResponses++
}

func (r *Replica) advanceTransfer() {
	t := r.transfer
	switch {
	case t == nil:
	case r.isCaughtUp():
		// A peer still had the blocks.
		r.transfer = nil
	case t.target.Note == nil:
	case !r.isAhead(t.target.Checkpoint):
		r.transfer = nil
	case t.hasBody && r.ledger.GetLogSize() == t.target.Size:
		r.installSnapshot()
	case !r.selectPeer(&t.fetch, isAnyStatus):
		// Every peer is asked in turn, whatever its status: the honest signers of the target hold
		// its data, but faulty peers may be the only ones that know it to be certified.
	case t.hasBody:
		t.requestedEnd = 0
		r.requestRecords()
	default:
		// The digest covers only the whole body, so all chunks come from one peer.
		t.body, t.requestedEnd = nil, 0
		r.requestSnapshotChunks()
	}
}

func (r *Replica) requestSnapshotChunks() {
	t := r.transfer
	t.fetch.deadline = r.now + fetchTimeout
	end := min(t.target.StateLength, uint64(len(t.body))+maxRequestedChunks*ledger.SnapshotChunkBytes)
	for ; t.requestedEnd < end; t.requestedEnd += ledger.SnapshotChunkBytes {
		request := &wire.SnapshotChunkRequest{CommitIndex: t.target.CommitIndex, Offset: t.requestedEnd}
		r.sendMessage(t.fetch.peer, &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunkRequest{SnapshotChunkRequest: request}})
	}
}

func (r *Replica) handleSnapshotChunk(peer int, chunk *wire.SnapshotChunk) {
	t := r.transfer
	if t == nil || t.hasBody || !t.fetch.isAwaiting(peer, r.now) ||
		chunk.GetCommitIndex() != t.target.CommitIndex || chunk.GetOffset() != uint64(len(t.body)) {
		return
	}
	t.body = append(t.body, chunk.Data...)
	switch isComplete := uint64(len(t.body)) >= t.target.StateLength; {
	case len(chunk.Data) == 0:
		t.body = nil
		r.skipPeer(&t.fetch)
	case !isComplete && len(chunk.Data) == ledger.SnapshotChunkBytes:
		r.requestSnapshotChunks()
	case isComplete && sha256.Sum256(t.body) == t.target.StateDigest:
		t.hasBody = true
		t.fetch.abandonPeer()
	default:
		t.body = nil
		r.rejectResponse(&t.fetch)
	}
}

func (r *Replica) requestRecords() {
	t, logSize := r.transfer, r.ledger.GetLogSize()
	t.fetch.deadline = r.now + fetchTimeout
	end := min(t.target.Size, logSize+maxRequestedRecords)
	for t.requestedEnd = max(t.requestedEnd, logSize); t.requestedEnd < end; t.requestedEnd = computeSegmentEnd(t.requestedEnd) {
		request := &wire.LogRequest{FirstIndex: t.requestedEnd, TreeSize: t.target.Size}
		r.sendMessage(t.fetch.peer, &wire.PeerMessage{Kind: &wire.PeerMessage_LogRequest{LogRequest: request}})
	}
}

func (r *Replica) handleLogResponse(peer int, response *wire.LogResponse) {
	t := r.transfer
	if t == nil || !t.hasBody || !t.fetch.isAwaiting(peer, r.now) || !r.isAhead(t.target.Checkpoint) {
		return
	}
	logRange, logSize := response.GetRange(), r.ledger.GetLogSize()
	// A gap means that the peer dropped a request, or reached the byte limit of one.
	if len(logRange.GetRecords()) == 0 || logRange.FirstIndex > logSize {
		r.skipPeer(&t.fetch)
		return
	}
	end := logRange.FirstIndex + uint64(len(logRange.Records))
	if end <= logSize {
		// Commits have extended the log since the request.
		return
	}
	if _, err := merklelog.VerifyRange(logRange, t.target.Size, t.target.Root); err != nil {
		r.rejectResponse(&t.fetch)
		return
	}
	r.leaveConsensus()
	r.checkStorageError(r.ledger.ImportRecords(logRange.Records[logSize-logRange.FirstIndex:]))
	if end < t.target.Size && (end%logSegmentRecords == 0 || logRange.SizeVT() >= minResponseBytes) {
		r.requestRecords()
	} else {
		t.fetch.abandonPeer()
	}
}

func (r *Replica) rejectResponse(f *fetcher) {
	r.counters.RejectedResponses++
	r.skipPeer(f)
}

// skipPeer moves to the next peer after a pause, in case every peer gives the same answer.
func (r *Replica) skipPeer(f *fetcher) { f.deadline = min(f.deadline, r.now+tickInterval/10) }

// leaveConsensus precedes any change to the ledger that does not come from a commit.
func (r *Replica) leaveConsensus() {
	r.stopOrdering()
	r.ready = false
	r.certifier.pending = nil
}

func (r *Replica) installSnapshot() {
	target, body := r.transfer.target, r.transfer.body
	r.transfer = nil
	r.leaveConsensus()
	if !r.checkStorageError(r.ledger.InstallSnapshot(body)) {
		return
	}
	r.counters.StateTransfers++
	r.snapshots = nil
	r.expiry.recordProgress(r.now)
	r.closeSkippedSubjects()
	r.adoptSnapshot()
	r.adoptCertified(target)
	r.pruneBefore(r.snapshots[0])
	r.startEpoch()
}
