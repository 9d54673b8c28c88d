package voter

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/node/model"
)

const (
	updateInterval = 250 * time.Millisecond
	// logInterval is the minimum time between two log lines for one abstention reason.
	logInterval = 10 * time.Second
)

// Evaluator produces the content of a ballot.
type Evaluator interface {
	EvaluateAttempt(ctx context.Context, attempt *Attempt) Evaluation
}

// EvaluatorConfig wires a ModelEvaluator.
type EvaluatorConfig struct {
	Model model.Model
	// Timeout bounds the calls for one ballot.
	Timeout time.Duration
	// GetProgress returns the state of an attempt's tally. It is called from many goroutines.
	GetProgress func(attempt *Attempt) Progress
	// HasModelQuorum reports whether a quorum of the committee has an available model. It must not block.
	// It is nil outside a committee, where no ballot waits for the end of an outage.
	HasModelQuorum func() bool
	// IsOrderingStalled is true while no vote can reach the ledger. It must not block, and may be nil.
	IsOrderingStalled func() bool
	// GetPolicy returns the policy in force, which probes use. If it is nil, they use that of the latest ballot.
	GetPolicy func() *checker.Policy
	// GetAdmission is Voter.GetAdmission, or nil outside a committee.
	GetAdmission func() *Admission
	Logger       *slog.Logger
	// Registerer receives the metrics; it may be nil.
	Registerer prometheus.Registerer
}

// ModelEvaluator is the honest Evaluator. It is safe for concurrent use.
type ModelEvaluator struct {
	config      EvaluatorConfig
	metrics     *metrics
	logSamplers map[string]*rate.Sometimes
	// ctx ends at Close.
	ctx         context.Context
	stopWorkers context.CancelFunc
	workers     sync.WaitGroup
	// spareAnswers maps a subject to the channel on which a remaining call of its first ballot may supply the second.
	spareAnswers sync.Map

	mutex    sync.Mutex
	settings *model.CallSettings
	// now excludes the pauses of the process, and timeoutTime also those in which an outage
	// held the ballots or ordering stalled.
	now, timeoutTime  time.Duration
	startTime         time.Time
	pauses            timing.PauseDetector
	limiter           concurrencyLimiter
	pacer             callPacer
	hedging           hedgingState
	outage            outageDetector
	isOrderingStalled bool
	hasPromptError    bool
	// intermittentEndTimes holds the value of now until which each class of failures counts as intermittent.
	intermittentEndTimes map[failureClass]time.Duration
	// stallDuration is the part of now in which ordering stalled.
	stallDuration time.Duration
}

// NewModelEvaluator returns an evaluator, which the caller must Close.
func NewModelEvaluator(config EvaluatorConfig) *ModelEvaluator {
	ctx, cancel := context.WithCancel(context.Background())
	e := &ModelEvaluator{
		config: config, logSamplers: map[string]*rate.Sometimes{}, ctx: ctx, stopWorkers: cancel,
		startTime: time.Now(), limiter: concurrencyLimiter{timeout: config.Timeout}, intermittentEndTimes: map[failureClass]time.Duration{},
	}
	for _, reason := range ListAbstentionReasons() {
		e.logSamplers[reason] = &rate.Sometimes{Interval: logInterval}
	}
	e.pacer.queue.ceiling = 1
	e.metrics = newMetrics(e)
	e.updateState(ctx)
	e.workers.Go(func() {
		for delay.Sleep(ctx, delay.GetTimeToMultiple(updateInterval)) {
			e.updateState(ctx)
		}
	})
	return e
}

// Close waits for the evaluator's goroutines. Every call of EvaluateAttempt must have returned.
func (e *ModelEvaluator) Close() {
	e.stopWorkers()
	e.workers.Wait()
}

// lockState locks e.mutex and advances the two clocks.
func (e *ModelEvaluator) lockState() {
	e.mutex.Lock()
	step, _ := e.pauses.MeasureStep(time.Since(e.startTime))
	e.now += step
	e.outage.silentCallTime += step * time.Duration(e.limiter.inFlightCount)
	if e.isOrderingStalled {
		e.stallDuration += step
		e.extendHold(step)
	} else if !e.outage.isHoldingBallots(e.now) {
		e.timeoutTime += step
	}
}

// updateState does the work that depends on the passage of time.
func (e *ModelEvaluator) updateState(ctx context.Context) {
	var target probeTarget
	var promptErr error
	if e.config.GetPolicy != nil {
		target.policy = e.config.GetPolicy()
		if remote, isRemote := e.config.Model.(model.Remote); isRemote {
			target.isRemote = true
			target.changeCount, promptErr = remote.RefreshSettings(target.policy)
		}
	}
	settings := model.NewCallSettings(model.HighestMaxConcurrency)
	if configured, ok := e.config.Model.(model.Configured); ok {
		settings = configured.GetCallSettings()
	}
	e.lockState()
	defer e.mutex.Unlock()
	if promptErr != nil && !e.hasPromptError {
		e.config.Logger.Error("the prompt does not render under the current policy, so the model is unavailable", "error", promptErr)
	}
	e.settings, e.hasPromptError = &settings, promptErr != nil
	e.isOrderingStalled = e.config.IsOrderingStalled != nil && e.config.IsOrderingStalled()
	e.updateProbeSlot()
	e.limiter.updateLimit(e.now, settings.MaxConcurrency)
	e.hedging.latency.consumeSamples(e.now)
	e.updateOutage()
	if target.policy != nil {
		e.outage.setTarget(target)
	}
	e.startDueProbe(ctx)
}

// EvaluateAttempt implements Evaluator.
func (e *ModelEvaluator) EvaluateAttempt(ctx context.Context, attempt *Attempt) Evaluation {
	evaluation := e.raceCalls(ctx, attempt)
	if evaluation.Cause != nil && ctx.Err() == nil {
		e.logSamplers[evaluation.AbstentionReason].Do(func() {
			e.config.Logger.Warn("the replica abstains", "claim_id", attempt.Claim.ID, "reason", evaluation.AbstentionReason, "error", evaluation.Cause)
		})
	}
	return evaluation
}

// ModelState is what a node tells its peers and clients about its model.
type ModelState struct {
	// IsAvailable is false during an outage of the endpoint, while all its replies are unusable, and while the prompt does not render.
	IsAvailable bool
	// IsHoldingBallots is true while the ballots wait for the end of an outage, because their abstentions
	// would abort the attempts. The timers of the attempts do not run meanwhile.
	IsHoldingBallots bool
	// IsQueuing is true while calls wait for a slot, in the node or at the endpoint.
	IsQueuing bool
	// InitialAdmissionLimit is the value of the settings.
	InitialAdmissionLimit int
	ConcurrencyLimit      int
	MedianLatency         time.Duration
}

// GetState returns the current state.
func (e *ModelEvaluator) GetState() ModelState {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return ModelState{
		IsAvailable:      !e.hasPromptError && !e.outage.isConfirmed() && !e.outage.unusable.isConfirmed(),
		IsHoldingBallots: e.outage.isHoldingBallots(e.now), IsQueuing: e.limiter.isQueuing(e.now),
		InitialAdmissionLimit: e.settings.InitialAdmissionLimit, ConcurrencyLimit: e.limiter.getLimit(), MedianLatency: e.hedging.latency.median,
	}
}
