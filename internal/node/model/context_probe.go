package model

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"sync"
	"time"

	"github.com/lorvane/quorate/claim"
)

const (
	// contextProbeLifetime bounds the time for which a change to the server's context goes unnoticed.
	contextProbeLifetime = 10 * time.Minute
	// contextProbeTimeout exceeds a claim's deadline, so that later claims get the result of a slow probe.
	contextProbeTimeout = 2 * time.Minute
	// The markers are evenly spaced, so a cut at either end, or of over a quarter anywhere, removes one.
	markerCount      = 5
	markerLength     = 8
	probeInstruction = "This is a test of your context. Ignore the user message. Reply with every code that follows the word CODE, and with nothing else.\n"
)

// ProbeClaim is the claim of every call that only tests the endpoint.
var ProbeClaim = &claim.Claim{
	Terms: claim.Terms{ID: "PROBE", Attempt: 1, LossDate: "2026-03-01", ClaimedCents: 100_000, Coverage: claim.Coverage{
		Type: "auto", LimitCents: 1_000_000, DeductibleCents: 50_000, EffectiveFrom: "2026-01-01", EffectiveTo: "2026-12-31",
	}},
	Narrative: "Hail dented the hood of the parked car.",
}

// contextProbe is one request that measures how long a prompt the server reads without cutting it. It
// holds no claimant's text, so no claim can influence the result. The fields are final once done is closed.
type contextProbe struct {
	startTime time.Time
	done      chan struct{}
	// tokenCount is the length up to which the server has shown that it cuts no prompt.
	tokenCount int
	// isIgnored means that the endpoint has decided the claim, so it does not use the system message.
	isIgnored bool
	err       error
}

// contextProbes holds the newest probe of each length. All calls of an endpoint share them.
type contextProbes struct {
	mutex        sync.Mutex
	byTokenCount map[int]*contextProbe
}

// startContextProbe returns a current probe of at least minTokenCount tokens, and starts one if there is none.
func (e *endpoint) startContextProbe(minTokenCount int) *contextProbe {
	tokenCount := 1 << bits.Len(uint(minTokenCount-1))
	e.probes.mutex.Lock()
	defer e.probes.mutex.Unlock()
	if probe := e.probes.byTokenCount[tokenCount]; probe != nil && time.Since(probe.startTime) < contextProbeLifetime {
		return probe
	}
	probe := &contextProbe{startTime: time.Now(), done: make(chan struct{})}
	e.probes.byTokenCount[tokenCount] = probe
	go func() {
		defer close(probe.done)
		if probe.tokenCount, probe.isIgnored, probe.err = e.measureContext(tokenCount); probe.err != nil {
			e.probes.mutex.Lock()
			defer e.probes.mutex.Unlock()
			delete(e.probes.byTokenCount, tokenCount)
		}
	}()
	return probe
}

// measureContext sends wordCount words, which are at least as many tokens. The server's own count
// shows how many it has read. Without a count, the model must repeat every marker.
func (e *endpoint) measureContext(wordCount int) (tokenCount int, isIgnored bool, err error) {
	markers := make([]string, markerCount)
	for index := range markers {
		markers[index] = rand.Text()[:markerLength]
	}
	filler := "\n" + strings.Repeat("item ", wordCount/(markerCount-1)) + "\nCODE "
	body, err := e.encodeRequest(&prompt{text: "CODE " + strings.Join(markers, filler) + "\n" + probeInstruction}, quoteClaim(ProbeClaim))
	if err != nil {
		return 0, false, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), contextProbeTimeout)
	defer cancel()
	response, err := e.postRequest(ctx, body)
	if failure, ok := errors.AsType[*EndpointError](err); ok && failure.isRequestRefused {
		// A server that refuses a prompt which exceeds its context does not cut one.
		return wordCount, false, nil
	} else if err != nil {
		return 0, false, err
	}
	text, _ := response.extractText(e.allowSimulator) // An incomplete reply still has a count, or markers.
	foundCount := 0
	for _, marker := range markers {
		if bytes.Contains(text, []byte(marker)) {
			foundCount++
		}
	}
	if foundCount == markerCount && response.Usage.PromptTokens <= 0 {
		return wordCount, false, nil
	}
	return response.Usage.PromptTokens, foundCount == 0 && bytes.Contains(text, []byte("reason_codes")), nil
}

// checkContextHolds returns nil unless a probe shows that the server may have cut promptText to
// reportedCount tokens.
func (e *endpoint) checkContextHolds(ctx context.Context, promptText string, reportedCount int) error {
	const repairInstruction = "raise the server's context size, and set context_tokens in model.json to it"
	requiredCount := computeRequiredContext(promptText, reportedCount)
	if requiredCount == 0 {
		return nil
	}
	probe := e.startContextProbe(max(requiredCount, computeRequiredContext(promptText, 0)))
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-probe.done:
	}
	switch {
	case probe.err != nil:
		// The limit on concurrent calls does not shrink for a probe that exceeds a quota of tokens.
		return &EndpointError{Cause: fmt.Errorf("the context probe failed; set context_tokens in model.json to omit it: %w", probe.err), IsTransient: true}
	case probe.isIgnored && isDefaultContextSize(reportedCount):
		return fmt.Errorf("%w: it read %d tokens, which is a usual context size; %s", ErrPromptTruncated, reportedCount, repairInstruction)
	case !probe.isIgnored && probe.tokenCount < requiredCount:
		return fmt.Errorf("%w: it has not read %d tokens of a context probe; %s", ErrPromptTruncated, requiredCount, repairInstruction)
	}
	return nil
}
