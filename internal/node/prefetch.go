package node

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// maxPrefetchesPerSecond limits the cost of verifying and parsing submissions twice. Above
	// this rate CPU matters more than the tens of milliseconds that a prefetch saves.
	maxPrefetchesPerSecond = 200
	// rememberedClaimCount claims are prefetched at most once, however often a peer replays them.
	rememberedClaimCount = 16384
	// bytesPerPrefetch of a batch count as one more prefetch, because an announced batch is sent twice.
	bytesPerPrefetch = 16 << 10
)

// prefetcher starts the model call when a node announces a signed submission, before it is ordered.
// It is only an optimization, so it drops whatever it cannot handle at once.
type prefetcher struct {
	node    *node
	limiter *rate.Limiter
	batches chan *wire.SubmissionBatch
	seen    *simplelru.LRU[claim.Digest, struct{}]
	// stopping is closed by stop, and stopped when the goroutine has returned.
	stopping, stopped chan struct{}
}

func startPrefetcher(n *node) *prefetcher {
	seen, _ := simplelru.NewLRU[claim.Digest, struct{}](rememberedClaimCount, nil) // It fails only on a size below 1.
	p := &prefetcher{
		node: n, limiter: rate.NewLimiter(maxPrefetchesPerSecond, maxPrefetchesPerSecond/4), seen: seen,
		batches: make(chan *wire.SubmissionBatch, 16), stopping: make(chan struct{}), stopped: make(chan struct{}),
	}
	go func() {
		defer close(p.stopped)
		for {
			select {
			case batch := <-p.batches:
				p.prefetchBatch(batch)
			case <-p.stopping:
				return
			}
		}
	}()
	return p
}

func (p *prefetcher) stopPrefetching() {
	close(p.stopping)
	<-p.stopped
}

// observeBatch reports whether batch is within the rate limit.
func (p *prefetcher) observeBatch(batch *wire.SubmissionBatch) bool {
	count := len(batch.GetSubmissions())
	if count == 0 || !p.limiter.AllowN(time.Now(), count+batch.SizeVT()/bytesPerPrefetch) {
		return false
	}
	select {
	case p.batches <- batch:
	default:
	}
	return true
}

// announceBatch shows the peers a batch that this node has queued, without waiting for a round.
func (p *prefetcher) announceBatch(batch *wire.SubmissionBatch) {
	if p.observeBatch(batch) {
		p.node.broadcastMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_AnnouncedBatch{AnnouncedBatch: batch}})
	}
}

func (p *prefetcher) prefetchBatch(batch *wire.SubmissionBatch) {
	n := p.node
	origin := n.view.Load().membership.Origin
	if !n.isClientKey(batch.ClientKey) ||
		!signing.Verify(batch.ClientKey, signing.DomainSubmission, origin, signing.HashSubmissionBatch(batch), batch.Signature) {
		return
	}
	for _, submission := range batch.Submissions {
		parsed, err := claim.Parse(submission.Claim)
		if err != nil {
			continue
		}
		facts := parsed.GetFacts()
		if digest := facts.ComputeDigest(); !p.seen.Contains(digest) {
			p.seen.Add(digest, struct{}{})
			if attempt := n.predictAttempt(parsed, digest); attempt != nil {
				n.voter.Prefetch(attempt)
			}
		}
	}
}

// predictAttempt returns nil for a duplicate, a conflict or an attempt out of sequence.
func (n *node) predictAttempt(submitted *claim.Claim, digest claim.Digest) *ledger.Attempt {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	state := n.replica.GetLedger()
	if !n.replica.IsReady() || state.IsExcluded(n.config.Replica) {
		return nil
	}
	if known, err := state.Lookup(submitted.ID); err != nil || len(known.Attempts) != submitted.Attempt-1 {
		return nil
	}
	policy := state.GetPolicy()
	return &ledger.Attempt{Subject: claim.ComputeSubject(digest, submitted.Attempt, policy.GetDigest()), Claim: submitted, Policy: policy}
}
