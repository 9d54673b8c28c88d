// Package bench plays a scenario against real node processes, checks every answer and reports
// what it measured.
package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/sim/preload"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/record"
)

// The values of Options.Via.
const (
	ViaClient = "client"
	ViaHTTP   = "http"
	ViaHTTPS  = "https"
)

const (
	// drainTimeout ends a run in which nothing has happened for longer than promise 5 allows.
	drainTimeout     = history.DecisionDeadline + 5*time.Second
	progressInterval = 10 * time.Second
)

// Options configures Run.
type Options struct {
	// Scenario is the content of ScenarioPath, possibly with another seed, rate or duration.
	Scenario     *scenario.Scenario
	ScenarioPath string
	// Executable is the path of the quorate binary.
	Executable string
	Via        string
	// ClusterDirectory selects a running cluster instead of a temporary one.
	ClusterDirectory string
	// DataDirectory is the parent of the temporary cluster.
	DataDirectory string
	KeepData      bool
	// Archives holds the bucket URLs of the temporary cluster. With any, the run has an archiver and verifies the first bucket.
	Archives []string
	// UsesHTTPSModels makes the honest nodes of the temporary cluster call `quorate sim serve`.
	UsesHTTPSModels bool
	// PreloadCount is the number of decisions that the temporary cluster starts with.
	// PreloadTemplate, if set, is a directory that keeps them for later runs.
	PreloadCount    uint64
	PreloadTemplate string
	// Logger receives progress. The default is slog.Default().
	Logger *slog.Logger
	// ObserveDecision, if set, is called concurrently for each submission that gets a decision.
	ObserveDecision func(*history.Submission)
	// ObserveFinalization, if set, is called for each finalization in the feed.
	ObserveFinalization func(finalized *record.Finalization, offset time.Duration)
	// ObserveFault, if set, is called after each fault event.
	ObserveFault func(description string)
}

// run is the state of one benchmark.
type run struct {
	Options
	target        *target
	recorder      *history.Recorder
	claimIDPrefix string
	loadStart     time.Time

	// originalCount is the number of original claims that have arrived.
	originalCount atomic.Uint64
	endedCount    atomic.Int64
	inFlightCount atomic.Int64
	// lastProgressAt is the offset of the last decision, refusal or late ballot.
	lastProgressAt atomic.Int64
	// abortedClaims maps the claim ID of each abort to its claim.Claim.
	abortedClaims sync.Map
	retryCounts   map[client.RetryStatus]int
}

// Run plays the scenario. A broken promise is not an error; see Report.Violations.
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	r := &run{Options: options, claimIDPrefix: fmt.Sprintf("CLM-%d-", options.Scenario.Seed), retryCounts: map[client.RetryStatus]int{}}
	if options.ClusterDirectory != "" {
		// The cluster may hold the claims of an earlier run with this seed.
		r.claimIDPrefix += rand.Text()[:8] + "-"
	}
	if options.PreloadCount > 0 {
		r.claimIDPrefix = preload.ClaimIDPrefix
	}
	var err error
	if r.target, err = openTarget(ctx, options); err != nil {
		return nil, err
	}
	defer r.target.closeCluster()
	r.recorder, err = history.NewRecorder(r.target.config, history.Assumptions{Byzantine: r.listByzantine(), ClaimIDPrefix: r.claimIDPrefix})
	if err != nil {
		return nil, err
	}
	return r.measureScenario(ctx)
}

func (r *run) measureScenario(ctx context.Context) (*Report, error) {
	if r.PreloadCount > 0 {
		// The tail of the feed passes the preloaded decisions once the client has verified one.
		if _, err := r.target.client.Get(ctx, preload.FormatClaimID(0)); err != nil {
			return nil, fmt.Errorf("read a preloaded decision: %w", err)
		}
	}
	feedCursor, err := r.target.client.GetTailCursor(ctx, 0)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	archived, err := r.startArchiveMonitor(ctx)
	if err != nil {
		return nil, err
	}
	monitor := startMonitor(ctx, r.target.nodes)
	defer monitor.stop()
	r.loadStart = time.Now()
	if err := r.target.announceLoadStart(r.loadStart); err != nil {
		return nil, err
	}
	r.Logger.Info("load started", "scenario", r.Scenario.Name, "rate", r.Scenario.Load.Rate, "duration", r.Scenario.Duration)
	faults := newFaultPlayer(r)
	if err := r.playScenario(ctx, faults, feedCursor); err != nil {
		return nil, err
	}
	timeline := history.Timeline{Outages: faults.outages, End: r.getOffset()}
	archived.waitUntilComplete()
	usage := monitor.stop()

	r.Logger.Info("reading back and checking", "drained_after", timeline.End.Round(time.Millisecond))
	if err := faults.endOutage(ctx); err != nil {
		return nil, err
	}
	archiveReport := archived.verifyArchive(ctx)
	final := r.readBack(ctx, feedCursor)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	for _, exit := range r.target.getUnexpectedExits() {
		r.recorder.RecordUnexpectedError(exit)
	}
	timeline.ExpiryIncrease = r.getExpiryIncrease()
	report := r.buildReport(r.recorder.Check(timeline), timeline.End, usage, faults.recoveries, final)
	report.Archive = archiveReport
	return report, nil
}

// playScenario returns once the load has drained, the operator's actions have ended and the late ballots have arrived.
// Events after that are not played.
func (r *run) playScenario(ctx context.Context, faults *faultPlayer, feedCursor string) error {
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var (
		background sync.WaitGroup
		faultError error
	)
	background.Go(func() {
		if faultError = faults.playEvents(loadContext); faultError != nil {
			stopLoad()
		}
	})
	background.Go(func() {
		r.watchProgress(loadContext)
		stopLoad()
	})
	background.Go(func() { r.followFinalizations(loadContext, feedCursor) })
	r.generateLoad(ctx, loadContext)
	select {
	case <-faults.operatorActionsDone:
		r.waitForLateBallots(loadContext)
	case <-loadContext.Done():
	}
	stopLoad()
	background.Wait()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return faultError
}

// watchProgress logs progress, and returns when ctx ends or the drain has timed out.
func (r *run) watchProgress(ctx context.Context) {
	lastScheduledAt := r.Scenario.Duration
	if events := r.Scenario.Events; len(events) > 0 {
		lastScheduledAt = max(lastScheduledAt, events[len(events)-1].At)
	}
	for offset := time.Second; r.sleepUntil(ctx, offset); offset += time.Second {
		if offset%progressInterval == 0 {
			r.Logger.Info("progress", "at", offset, "ended", r.endedCount.Load(), "in_flight", r.inFlightCount.Load())
		}
		if offset > max(lastScheduledAt, time.Duration(r.lastProgressAt.Load()))+drainTimeout+r.getExpiryIncrease() {
			return
		}
	}
}

// getOffset returns the time since the start of the load.
func (r *run) getOffset() time.Duration { return time.Since(r.loadStart) }

// sleepUntil reports whether offset was reached before ctx ended.
func (r *run) sleepUntil(ctx context.Context, offset time.Duration) bool {
	return delay.Sleep(ctx, offset-r.getOffset())
}

// Scenarios and reports number the nodes across committees.

func (r *run) getCommitteeSize() int { return len(r.target.config.Committees[0].Replicas) }

func (r *run) toReplica(node int) history.Replica {
	return history.Replica{Committee: node / r.getCommitteeSize(), Index: node % r.getCommitteeSize()}
}

func (r *run) toNode(committee, replica int) int { return committee*r.getCommitteeSize() + replica }

func (r *run) listByzantine() map[history.Replica]bool {
	byzantine := map[history.Replica]bool{}
	for _, adversary := range r.Scenario.Adversaries {
		for _, node := range adversary.Replicas {
			byzantine[r.toReplica(node)] = true
		}
	}
	return byzantine
}

func (r *run) getExpiryIncrease() time.Duration {
	return max(0, r.Scenario.Expiry-deployment.DefaultExpiry)
}
