package statesync

import (
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// fullArchiveResponseBytes is the size from which a response shows the speed of the link.
	fullArchiveResponseBytes = 1 << 20
	// maxContinuationCount lets one request fetch 8 MiB. A single response for each round trip between
	// sites would be slower than a loaded committee extends its audit log.
	maxContinuationCount = 7
)

// IncompleteArchive is the part of the ledger that the back-fill uses.
type IncompleteArchive interface {
	GetNextRequest() *wire.ArchiveRequest
	ImportEntries(response *wire.ArchiveResponse) (isAccepted bool, err error)
	FindGapBelow(endIndex uint64) *wire.ArchiveGap
	TrustEntry(endIndex uint64, encoded []byte) error
	SkipDeletedEntries(endIndex uint64) error
}

// Backfill fetches the claims and votes of the commits that a snapshot skipped. It runs
// while the replica is ready, halted or stalled, and starts with the newest, because ballots await the claims of open attempts.
type Backfill struct {
	archive IncompleteArchive
	peers   peering.Table
	fetch   fetcher
	search  gapSearch
	fetchBackoff
	requestTime   time.Duration
	isAttemptOpen bool
	// owedCounts holds each peer's unanswered requests. A response counts even after its attempt, because a slow link has
	// already carried it.
	// continuationCredits bounds the further responses to those requests.
	owedCounts          [cluster.MaxReplicaCount]int
	continuationCredits [cluster.MaxReplicaCount]uint32
	// continuationCount is that of the next request. It grows while the attempts are fast.
	continuationCount uint32
	// fruitlessCount attempts have started since the last accepted response.
	fruitlessCount int
}

// NewBackfill returns the back-fill of replica self.
func NewBackfill(self int, archive IncompleteArchive, peers peering.Table) *Backfill {
	return &Backfill{archive: archive, peers: peers, fetch: fetcher{peer: self}}
}

// SetGapSearch allows the back-fill to continue below an entry that its peers have lost. isEnabled must be false during a
// restore, in which more than f honest peers may hold void entries.
func (b *Backfill) SetGapSearch(isEnabled bool) { b.search.isDisabled = !isEnabled }

// IsProgressing reports whether entries are missing, and no honest peer has failed to supply the next ones yet.
func (b *Backfill) IsProgressing() bool {
	return b.archive.GetNextRequest() != nil && b.fruitlessCount <= b.search.faultLimit+1
}

// AdvanceFetch returns the request that is due, if there is one.
func (b *Backfill) AdvanceFetch(now time.Duration, voterCount int) []peering.Message {
	if now < b.fetch.deadline {
		return nil
	}
	previousPeer, faultLimit := b.fetch.peer, cluster.ComputeFaultLimit(voterCount)
	if b.archive.GetNextRequest() == nil || !b.fetch.selectPeer(now, b.peers) {
		return nil
	}
	if b.isAttemptOpen {
		b.recordSlowPeer(previousPeer, faultLimit)
		b.continuationCount /= 2
	}
	request := b.search.startFetchAttempt(b.archive, voterCount-1, faultLimit)
	request.ContinuationCount = b.continuationCount
	b.owedCounts[b.fetch.peer]++
	b.continuationCredits[b.fetch.peer] += b.continuationCount
	b.fruitlessCount++
	b.isAttemptOpen, b.requestTime, b.fetch.deadline = true, now, now+fetchTimeout<<b.timeoutDoublings
	return []peering.Message{{Peer: b.fetch.peer, Content: &wire.PeerMessage{Kind: &wire.PeerMessage_ArchiveRequest{ArchiveRequest: request}}}}
}

// AddResponse pauses after the response that ends an attempt, which leaves most of the replica's time to live claims,
// and then moves to the next peer, which spreads the reads.
func (b *Backfill) AddResponse(now time.Duration, peer int, response *wire.ArchiveResponse) (isRejected bool, err error) {
	if response == nil || b.owedCounts[peer] == 0 {
		return false, nil
	}
	isLast := !response.HasContinuation || b.continuationCredits[peer] == 0
	if !isLast {
		b.continuationCredits[peer]--
	} else if b.owedCounts[peer]--; b.owedCounts[peer] == 0 {
		b.continuationCredits[peer] = 0
	}
	isCurrent := response.EndIndex == b.search.buildRequest(b.archive).GetEndIndex()
	if err := b.search.addResponse(b.archive, peer, response); err != nil {
		return false, err
	}
	isAccepted, err := b.archive.ImportEntries(response)
	if isAccepted {
		b.fruitlessCount = 0
	}
	switch {
	case peer == b.fetch.peer && isAccepted && !isLast:
		// The attempt continues until its deadline.
	case peer == b.fetch.peer && (isCurrent || b.owedCounts[peer] == 0):
		if elapsed := now - b.requestTime; elapsed >= fetchTimeout/2 {
			b.continuationCount /= 2
		} else if isAccepted && response.SizeVT() >= fullArchiveResponseBytes {
			if b.fetchBackoff = (fetchBackoff{}); elapsed < fetchTimeout/4 {
				b.continuationCount = min(2*b.continuationCount+1, maxContinuationCount)
			}
		}
		b.isAttemptOpen = false
		b.fetch.skipPeer(now)
	case b.isAttemptOpen && isLast:
		// The response of this attempt has waited behind an earlier one. A further request would lengthen that queue.
		b.fetch.deadline = now + fetchTimeout<<b.timeoutDoublings
	}
	return isCurrent && !isAccepted, err
}
