package gateway

import (
	"context"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway/api"
)

const (
	// heldOutcome is the outcome label of a held commit, which needs a person whatever its outcome.
	heldOutcome = "held"
	// observedAttemptCount is how many attempts the gateway remembers, so that a caller that polls by
	// repeating its submission counts once.
	observedAttemptCount = 32 << 10
)

type attemptKey struct {
	claimID string
	attempt int
}

// observeSubmission counts the decision on subject, which was submitted at start. If isDecided is false,
// it waits for the decision in the background, so the count does not depend on the caller's wait.
func (h *handler) observeSubmission(subject *claim.Claim, pending *client.Pending, start time.Time, isDecided bool) {
	if isRepeated, _ := h.metrics.observedAttempts.ContainsOrAdd(attemptKey{subject.ID, max(1, subject.Attempt)}, struct{}{}); isRepeated {
		return
	}
	if isDecided {
		h.observeDecision(h.serving, pending, start)
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(h.serving, api.MaxWait)
		defer cancel()
		h.observeDecision(ctx, pending, start)
	}()
}

func (h *handler) observeDecision(ctx context.Context, pending *client.Pending, start time.Time) {
	result, err := pending.Wait(ctx)
	if err != nil {
		return
	}
	outcome := string(result.Decision.Outcome)
	if hold := result.Decision.Hold; hold == claim.AwaitingBallots {
		outcome = string(hold)
	} else if hold != "" {
		outcome = heldOutcome
	}
	h.metrics.decisions.WithLabelValues(outcome).Inc()
	h.metrics.decisionDuration.Observe(time.Since(start).Seconds())
	h.monitor.ObserveLatency(time.Since(start))
}
