// Package voter turns admitted attempts into votes: it asks the model, canonicalizes and checks
// the reply, and makes the rationale durable at a quorum before it releases the vote.
package voter

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/rationale"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Attempt asks for one ballot of this replica on an admitted attempt.
type Attempt struct {
	Subject claim.Digest
	// Ordinal is 1 for the first ballot and 2 for the second.
	Ordinal int
	Claim   *claim.Claim
	Policy  *checker.Policy
}

// Disperser stores a rationale durably at a quorum of the committee.
type Disperser interface {
	Disperse(ctx context.Context, text []byte) (rationale.Locator, error)
}

// Config wires a Voter.
type Config struct {
	Evaluator Evaluator
	Disperser Disperser
	// ModelTimeout bounds one call of the evaluator.
	ModelTimeout time.Duration
	// Deliver receives each finished vote, from many goroutines.
	Deliver func(*wire.Vote)
}

// Voter runs one goroutine for each attempt that awaits this replica's vote.
type Voter struct {
	config Config
	group  sync.WaitGroup

	mutex sync.Mutex
	// tasks is nil after Close.
	tasks map[claim.Digest]*task

	claimBytes atomic.Int64
	replyBytes atomic.Int64
}

type task struct {
	cancel, cancelEvaluation context.CancelFunc
}

// New returns a Voter, which the caller must Close.
func New(config Config) *Voter {
	return &Voter{config: config, tasks: map[claim.Digest]*task{}}
}

// Cancel abandons the vote on subject, if one is under way.
func (v *Voter) Cancel(subject claim.Digest) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if running := v.tasks[subject]; running != nil {
		v.removeTask(subject, running)
	}
}

// Start begins the vote on an admitted attempt.
func (v *Voter) Start(attempt *Attempt) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.tasks == nil || v.tasks[attempt.Subject] != nil {
		return
	}
	started := &task{}
	// The contexts have no parent, whose lock and map of children would cost more than they do.
	var ctx, evaluationContext context.Context
	ctx, started.cancel = context.WithCancel(context.Background())
	evaluationContext, started.cancelEvaluation = context.WithTimeout(context.Background(), v.config.ModelTimeout)
	v.tasks[attempt.Subject] = started
	subject := attempt.Subject
	v.group.Go(func() {
		defer func() {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			v.removeTask(subject, started)
		}()
		evaluation := v.requestEvaluation(evaluationContext, attempt)
		if ctx.Err() == nil {
			if vote := v.buildVote(ctx, subject, evaluation); ctx.Err() == nil {
				v.config.Deliver(vote)
			}
		}
	})
}

// removeTask requires v.mutex.
func (v *Voter) removeTask(subject claim.Digest, removed *task) {
	// In this order, evaluation that was canceled never becomes a vote.
	removed.cancel()
	removed.cancelEvaluation()
	if v.tasks[subject] == removed {
		delete(v.tasks, subject)
	}
}

// GetBacklog returns the bytes of the narratives that await a model, and of the replies that
// await dispersal.
func (v *Voter) GetBacklog() (claimBytes, replyBytes int64) {
	return v.claimBytes.Load(), v.replyBytes.Load()
}

// Close abandons all votes and waits for their goroutines.
func (v *Voter) Close() {
	v.mutex.Lock()
	for subject, running := range v.tasks {
		v.removeTask(subject, running)
	}
	v.tasks = nil
	v.mutex.Unlock()
	v.group.Wait()
}

func (v *Voter) requestEvaluation(ctx context.Context, attempt *Attempt) Evaluation {
	size := int64(len(attempt.Claim.Narrative))
	v.claimBytes.Add(size)
	defer v.claimBytes.Add(-size)
	return v.config.Evaluator.EvaluateAttempt(ctx, attempt)
}

func (v *Voter) buildVote(ctx context.Context, subject claim.Digest, evaluation Evaluation) *wire.Vote {
	vote := &wire.Vote{Subject: subject[:], PromptVersion: evaluation.PromptVersion}
	if size := int64(len(evaluation.Reply)); size > 0 {
		v.replyBytes.Add(size)
		defer v.replyBytes.Add(-size)
		locator, err := v.config.Disperser.Disperse(ctx, evaluation.Reply)
		if err != nil {
			vote.AbstentionReason = ReasonDispersalFailed
			return vote
		}
		vote.RationaleDigest, vote.RationaleSegment = locator.Digest[:], locator.Segment
	}
	vote.Verdict, vote.PayoutCents, vote.ReasonCodes = uint32(evaluation.Form.Verdict), evaluation.Form.PayoutCents, evaluation.Form.ReasonCodes
	vote.AbstentionReason = evaluation.AbstentionReason
	return vote
}
