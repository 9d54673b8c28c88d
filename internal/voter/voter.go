// Package voter turns admitted attempts into votes: it asks the model, canonicalizes and checks
// the reply, and makes the rationale durable at a quorum before it releases the vote.
package voter

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/ledger"
	"github.com/lorvane/quorate/internal/rationale"
	"github.com/lorvane/quorate/internal/wire"
)

// Disperser stores a rationale durably at a quorum of the committee.
type Disperser interface {
	Disperse(ctx context.Context, text []byte) (rationale.Locator, error)
}

// Config wires a Voter.
type Config struct {
	Advisor   Advisor
	Disperser Disperser
	// ModelTimeout bounds one call of the advisor.
	ModelTimeout time.Duration
	// Deliver receives each finished vote, from many goroutines.
	Deliver func(*wire.Vote)
}

// Voter runs one goroutine for each attempt that awaits this replica's vote.
type Voter struct {
	config Config
	ctx    context.Context
	stop   context.CancelFunc
	group  sync.WaitGroup

	mutex sync.Mutex
	tasks map[claim.Digest]context.CancelFunc

	claimBytes atomic.Int64
	replyBytes atomic.Int64
}

// New returns a Voter, which the caller must Close.
func New(config Config) *Voter {
	ctx, stop := context.WithCancel(context.Background())
	return &Voter{config: config, ctx: ctx, stop: stop, tasks: map[claim.Digest]context.CancelFunc{}}
}

// Start begins the vote on attempt.
func (v *Voter) Start(attempt *ledger.Attempt) {
	ctx, cancel := context.WithCancel(v.ctx)
	v.mutex.Lock()
	v.tasks[attempt.Subject] = cancel
	v.mutex.Unlock()
	v.group.Go(func() {
		defer v.Cancel(attempt.Subject)
		vote := v.buildVote(ctx, attempt.Subject, v.requestAdvice(ctx, attempt))
		if ctx.Err() == nil {
			v.config.Deliver(vote)
		}
	})
}

// Cancel abandons the vote on subject, if one is under way.
func (v *Voter) Cancel(subject claim.Digest) {
	v.mutex.Lock()
	cancel := v.tasks[subject]
	delete(v.tasks, subject)
	v.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

// GetBacklog returns the bytes of the narratives that await a model, and of the replies that
// await dispersal.
func (v *Voter) GetBacklog() (claimBytes, replyBytes int64) {
	return v.claimBytes.Load(), v.replyBytes.Load()
}

// Close abandons all votes and waits for their goroutines.
func (v *Voter) Close() {
	v.stop()
	v.group.Wait()
}

func (v *Voter) requestAdvice(ctx context.Context, attempt *ledger.Attempt) Advice {
	ctx, cancel := context.WithTimeout(ctx, v.config.ModelTimeout)
	defer cancel()
	size := int64(len(attempt.Claim.Narrative))
	v.claimBytes.Add(size)
	defer v.claimBytes.Add(-size)
	return v.config.Advisor.Advise(ctx, attempt.Claim, attempt.Policy)
}

func (v *Voter) buildVote(ctx context.Context, subject claim.Digest, advice Advice) *wire.Vote {
	vote := &wire.Vote{Subject: subject[:], PromptVersion: advice.PromptVersion}
	if size := int64(len(advice.Reply)); size > 0 {
		v.replyBytes.Add(size)
		defer v.replyBytes.Add(-size)
		locator, err := v.config.Disperser.Disperse(ctx, advice.Reply)
		if err != nil {
			vote.AbstentionReason = ReasonDispersalFailed
			return vote
		}
		vote.RationaleDigest, vote.RationaleSegment = locator.Digest[:], locator.Segment
	}
	vote.Verdict, vote.PayoutCents, vote.ReasonCodes = uint32(advice.Form.Verdict), advice.Form.PayoutCents, advice.Form.ReasonCodes
	vote.AbstentionReason = advice.AbstentionReason
	return vote
}
