// Command disputecheck tests on real processes that no disputed claim is paid. It runs 13 nodes of a given binary against
// mock models whose endpoints fail, while nodes restart, replicas are swapped and `quorate retry` runs. It judges
// the payments and the review queue by what the mock models have sent. No release contains it.
//
//	go run ./internal/sim/disputecheck -quorate BINARY -directory NEW_DIRECTORY
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/localcluster/supervisor"
)

type options struct {
	executable, directory  string
	basePort               int
	seed                   uint64
	claimsPerSecond        float64
	duration, drainTimeout time.Duration
	hasFaults              bool
	resamplesAlways        bool
}

func main() {
	var o options
	flag.StringVar(&o.executable, "quorate", "", "path of the quorate binary (required)")
	flag.StringVar(&o.directory, "directory", "", "directory to create for the cluster and its logs (required)")
	flag.IntVar(&o.basePort, "base-port", 27000, fmt.Sprintf("first of %d loopback ports", portCount))
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the disputes and the faults")
	flag.Float64Var(&o.claimsPerSecond, "rate", 11, "claims a second")
	flag.DurationVar(&o.duration, "duration", 5*time.Minute, "duration of the load and the faults")
	flag.DurationVar(&o.drainTimeout, "drain-timeout", 8*time.Minute, "time after the load in which every claim must be paid or queued")
	flag.BoolVar(&o.hasFaults, "faults", true, "inject faults; without them, the run measures the calls of a healthy cluster")
	flag.BoolVar(&o.resamplesAlways, "resample-always", false, "replace a lost denial with an approval even after a kill during its call or near an outage, where a node cannot tell that it was selected")
	flag.Parse()
	supervisor.RunMain("disputecheck", func(ctx context.Context) error { return runCheck(ctx, o) })
}

func runCheck(ctx context.Context, o options) error {
	if o.executable == "" || o.directory == "" || o.claimsPerSecond <= 0 {
		return errors.New("-quorate and -directory are required, and -rate must be positive")
	}
	if err := os.Mkdir(o.directory, 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	models := newMockModels(o)
	listener, err := net.Listen("tcp", o.formatAddress(modelPortOffset))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: models}
	defer server.Close()
	go func() { cancel(server.Serve(listener)) }()
	running := &runningCluster{options: o, models: models}
	defer running.killProcesses()
	if err := running.startProcesses(ctx, cancel); err != nil {
		return err
	}

	endTime := time.Now().Add(o.duration)
	drainContext, cancelDrain := context.WithDeadline(ctx, endTime.Add(o.drainTimeout))
	defer cancelDrain()
	var waits []time.Duration
	tasks, taskContext := errgroup.WithContext(drainContext)
	tasks.Go(func() (err error) {
		waits, err = running.submitClaims(taskContext)
		return err
	})
	if o.hasFaults {
		tasks.Go(func() error { return models.injectEpisodes(taskContext, endTime) })
		tasks.Go(func() error { return running.injectNodeFaults(taskContext, endTime) })
		tasks.Go(func() error { return running.repeatRetries(taskContext, endTime) })
	}
	if err := tasks.Wait(); err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	observed, err := running.drainClaims(ctx, endTime.Add(o.drainTimeout))
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	slices.Sort(waits)
	fmt.Printf("%d claims, %d restarts, %d swaps; first decision p50 %.1f s, p99 %.1f s\n",
		len(waits), running.restartCount, len(running.removed), waits[len(waits)/2].Seconds(), waits[len(waits)*99/100].Seconds())
	return reportResults(models, observed, running.removed)
}

// submitClaims submits each claim until it is decided, and returns the time that each took.
func (c *runningCluster) submitClaims(ctx context.Context) ([]time.Duration, error) {
	waits, startTime := make([]time.Duration, len(c.models.scripts)), time.Now()
	var submissions errgroup.Group
	for index := range waits {
		delay.Sleep(ctx, time.Until(startTime.Add(time.Duration(float64(index)/c.claimsPerSecond*float64(time.Second)))))
		submissions.Go(func() error {
			submitTime := time.Now()
			for {
				_, err := c.gateway.Decide(ctx, buildClaim(index))
				if waits[index] = time.Since(submitTime); err == nil {
					return nil
				}
				slog.Debug("the claim is submitted again", "claim_id", formatClaimID(index), "error", err)
				if !delay.Sleep(ctx, time.Second+rand.N(4*time.Second)) {
					return fmt.Errorf("%s has no decision: %w", formatClaimID(index), err)
				}
			}
		})
	}
	return waits, submissions.Wait()
}

func formatClaimID(index int) string { return fmt.Sprintf("CLAIM-%d", index) }

func buildClaim(index int) *claim.Claim {
	return &claim.Claim{Narrative: "A hailstorm broke the windshield.", Terms: claim.Terms{
		ID: formatClaimID(index), Attempt: 1, LossDate: "2027-01-03", ClaimedCents: 150_000,
		Coverage: claim.Coverage{Type: "auto", LimitCents: 1_000_000, DeductibleCents: 50_000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31"},
	}}
}
