package voter

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/rationale"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	firstOrdinal  = 1
	secondOrdinal = 2
	// maxRuleErrorBytes bounds the text that an abstention carries.
	maxRuleErrorBytes = 256
)

// Attempt asks for one ballot of this replica on an admitted attempt.
type Attempt struct {
	Subject claim.Digest
	// Ordinal is 1 for the first ballot and 2 for the second.
	Ordinal int
	Claim   *claim.Claim
	Policy  *checker.Policy

	isDecided atomic.Bool
	race      atomic.Pointer[race]
}

// markDecided and setRace may run concurrently. At least one of them then passes the decision to the race.
func (a *Attempt) markDecided() {
	a.isDecided.Store(true)
	if running := a.race.Load(); running != nil {
		running.handleDecision()
	}
}

func (a *Attempt) setRace(running *race) {
	a.race.Store(running)
	if a.isDecided.Load() {
		running.handleDecision()
	}
}

func (a *Attempt) isSecondBallot() bool { return a.Ordinal == secondOrdinal }

// computeDueTime returns the time from which the dispersal of a ballot that began at start may wait only
// for a quorum. A second ballot can begin at any point of the answer window, so it is due at once.
func (a *Attempt) computeDueTime(start time.Time) time.Time {
	if a.isSecondBallot() {
		return start
	}
	return start.Add(a.Policy.GetAnswerWindow())
}

// Disperser stores a rationale durably at a quorum of the committee.
type Disperser interface {
	Disperse(ctx context.Context, text []byte) (rationale.Locator, error)
}

// Config wires a Voter.
type Config struct {
	Evaluator Evaluator
	Disperser Disperser
	// Deliver receives each finished vote, from many goroutines.
	Deliver func(*wire.Vote)
}

// Voter runs one goroutine for each ballot that the ledger has requested.
type Voter struct {
	config Config
	group  sync.WaitGroup

	mutex sync.Mutex
	// tasks is nil after Close.
	tasks map[taskKey]*task

	claimBytes       atomic.Int64
	replyBytes       atomic.Int64
	firstBallotCount atomic.Int64
}

type taskKey struct {
	subject claim.Digest
	ordinal int
}

type task struct {
	cancel  context.CancelFunc
	attempt *Attempt
}

// New returns a Voter, which the caller must Close.
func New(config Config) *Voter {
	return &Voter{config: config, tasks: map[taskKey]*task{}}
}

// Start begins a ballot, unless it is already under way.
func (v *Voter) Start(attempt *Attempt) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	key := taskKey{attempt.Subject, attempt.Ordinal}
	if v.tasks == nil || v.tasks[key] != nil {
		return
	}
	// The contexts share no parent, because every task would contend for the parent's mutex.
	ctx, cancel := context.WithCancel(context.Background())
	started := &task{cancel: cancel, attempt: attempt}
	v.tasks[key] = started
	if !attempt.isSecondBallot() {
		v.firstBallotCount.Add(1)
	}
	v.group.Go(func() {
		defer func() {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			if v.tasks[key] == started {
				v.removeTask(key)
			}
		}()
		dueTime := attempt.computeDueTime(time.Now())
		evaluation := v.requestEvaluation(ctx, attempt)
		if !attempt.isSecondBallot() {
			v.firstBallotCount.Add(-1)
		}
		if ctx.Err() == nil {
			if vote := v.buildVote(rationale.WithDueTime(ctx, dueTime), attempt, evaluation); ctx.Err() == nil {
				v.config.Deliver(vote)
			}
		}
	})
}

// MarkDecided ends the extra calls for subject. The first ballot continues, because the audit and
// the calibration use it.
func (v *Voter) MarkDecided(subject claim.Digest) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.removeTask(taskKey{subject, secondOrdinal})
	if running := v.tasks[taskKey{subject, firstOrdinal}]; running != nil {
		running.attempt.markDecided()
	}
}

// Cancel abandons the ballots on subject that are under way.
func (v *Voter) Cancel(subject claim.Digest) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.removeTask(taskKey{subject, firstOrdinal})
	v.removeTask(taskKey{subject, secondOrdinal})
}

// removeTask requires v.mutex.
func (v *Voter) removeTask(key taskKey) {
	if running := v.tasks[key]; running != nil {
		running.cancel()
		delete(v.tasks, key)
	}
}

// GetBacklog returns the bytes of the narratives that await a model, and of the replies that
// await dispersal.
func (v *Voter) GetBacklog() (claimBytes, replyBytes int64) {
	return v.claimBytes.Load(), v.replyBytes.Load()
}

// GetFirstBallotCount returns the number of first ballots that await the model. It includes a ballot
// as soon as Start returns, and so before the node sends the receipt of its admission.
func (v *Voter) GetFirstBallotCount() int { return int(v.firstBallotCount.Load()) }

// Close abandons all votes and waits for their goroutines.
func (v *Voter) Close() {
	v.mutex.Lock()
	for key := range v.tasks {
		v.removeTask(key)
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

func (v *Voter) buildVote(ctx context.Context, attempt *Attempt, evaluation Evaluation) *wire.Vote {
	vote := &wire.Vote{
		Subject: bytes.Clone(attempt.Subject[:]), Ordinal: uint32(attempt.Ordinal),
		PromptVersion: evaluation.PromptVersion, ModelName: evaluation.ModelName, PromptDigest: evaluation.PromptDigest,
	}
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
	rule, ruleError := evaluation.describeFailedCheck()
	vote.FailedRule, vote.FailedRuleError = rule, strings.ToValidUTF8(ruleError[:min(len(ruleError), maxRuleErrorBytes)], "")
	return vote
}
