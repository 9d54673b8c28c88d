// Package modelcheck tries a model's settings against their endpoint, and derives the settings that a node needs.
package modelcheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
)

const maxRetryCount = 3

// Options describes one check.
type Options struct {
	SettingsPath string
	Policy       *checker.Policy
	// Claims must not be empty. Concurrency of them are in flight.
	Claims      []*claim.Claim
	Concurrency int
	// ClaimsPerSecond is the load for which the report gives the quota.
	ClaimsPerSecond float64
	// Timeout bounds each call, and the measurement of the context.
	Timeout time.Duration
}

// sample is a call that the endpoint has served. err has its cause in the claim.
type sample struct {
	call    model.Call
	reply   model.Reply
	err     error
	latency time.Duration
}

type check struct {
	Options
	file    *settingsFile
	trial   *model.Trial
	samples []sample
	report  Report
}

// CheckSettings returns an error if no variant of the settings gets replies from the endpoint.
func CheckSettings(ctx context.Context, options Options) (*Report, error) {
	file, err := readSettingsFile(options.SettingsPath)
	if err != nil {
		return nil, err
	}
	c := &check{Options: options, file: file, samples: make([]sample, len(options.Claims))}
	if err := c.findAcceptedSettings(ctx); err != nil {
		return nil, err
	}
	calls, callContext := errgroup.WithContext(ctx)
	calls.SetLimit(min(c.Concurrency, cmp.Or(file.settings.MaxConcurrency, c.Concurrency)))
	for index := 1; index < len(c.Claims); index++ {
		calls.Go(func() error { return c.takeSample(callContext, index) })
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	var size model.ContextSize
	measurementError := c.retryRequest(ctx, func(ctx context.Context) (err error) {
		size, err = c.trial.MeasureContext(ctx)
		return err
	})
	c.assessReplies()
	c.assessContext(size, measurementError)
	c.assessLatency()
	c.assessQuota()
	c.report.Changes = file.changes
	c.report.Settings, err = file.encodeMembers()
	return &c.report, cmp.Or(ctx.Err(), err)
}

// findAcceptedSettings takes the first sample, and changes each setting that the endpoint refuses.
func (c *check) findAcceptedSettings(ctx context.Context) error {
	// triedDocuments ends the search once a repair restores earlier settings.
	triedDocuments := map[string]bool{}
	var refusal error
	for {
		document, err := c.file.encodeMembers()
		if err != nil || triedDocuments[string(document)] {
			return cmp.Or(err, refusal)
		}
		triedDocuments[string(document)] = true
		if c.file.settings, err = model.ParseSettings(document); err != nil {
			return err
		}
		if c.trial, err = model.OpenTrial(c.SettingsPath, c.file.settings); err != nil {
			return err
		}
		if refusal = c.takeSample(ctx, 0); refusal == nil || !c.file.repairSetting(refusal) {
			return refusal
		}
		c.report.addProblem("%v", refusal)
	}
}

// takeSample returns only faults of the endpoint.
func (c *check) takeSample(ctx context.Context, index int) error {
	return c.retryRequest(ctx, func(ctx context.Context) error {
		startTime, call := time.Now(), model.Call{Claim: c.Claims[index], Policy: c.Policy}
		reply, err := c.trial.Ask(ctx, call)
		if failure, isFault := errors.AsType[*model.EndpointError](err); isFault && !failure.BlamesClaim() || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		c.samples[index] = sample{call: call, reply: reply, err: err, latency: time.Since(startTime)}
		return nil
	})
}

func (c *check) retryRequest(ctx context.Context, sendRequest func(context.Context) error) error {
	for retryCount := 0; ; retryCount++ {
		requestContext, cancel := context.WithTimeout(ctx, c.Timeout)
		err := sendRequest(requestContext)
		cancel()
		failure, isFailure := errors.AsType[*model.EndpointError](err)
		if !isFailure && errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("model endpoint did not reply within --timeout %s", c.Timeout)
		}
		if !isFailure || !failure.IsTransient || retryCount == maxRetryCount || failure.RetryAfter > c.Timeout ||
			!delay.Sleep(ctx, max(failure.RetryAfter, time.Second<<retryCount)) {
			return err
		}
	}
}
