package simmodel

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"

	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
)

// ErrOutage is the error of a call during a simulated outage.
var ErrOutage = errors.New("simulated model outage")

type simulatedModel struct {
	sampler *Sampler
	replica int
	clock   Clock
	// slots is nil if the endpoint serves any number of calls at once.
	slots *semaphore.Weighted
	quota minuteQuota
}

// NewModel returns the model of replica. Each call waits for DrawLatency and
// returns raw text with the meaning of DrawAnswer. The wording
// differs between calls, as it does with a real model.
func (w *Sampler) NewModel(replica int, clock Clock) model.Model {
	simulated := &simulatedModel{sampler: w, replica: replica, clock: clock}
	if slotCount := w.replicas[replica].timeline.getParameters(0).SlotCount; slotCount > 0 {
		simulated.slots = semaphore.NewWeighted(int64(slotCount))
	}
	return simulated
}

func (m *simulatedModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	facts, elapsed, variant := call.Claim.GetFacts(), m.clock(), rand.Uint64()
	if facts.ID == model.ProbeClaim.ID {
		// The ID determines the draws, and a health check that was always malformed would be an outage without an end.
		facts.ID += strconv.FormatUint(variant, 10)
	}
	answer := m.sampler.DrawAnswer(&facts, m.replica, elapsed)
	reply := model.Reply{PromptVersion: answer.PromptVersion, ModelName: "simulated"}
	current, tokenCount := m.sampler.replicas[m.replica].timeline.getParameters(elapsed), m.EstimateTokenCount(call)
	if contextTokens := m.sampler.callSettings.ContextTokens; contextTokens > 0 && tokenCount > contextTokens {
		return reply, model.ErrPromptTruncated
	}
	if current.isInOutage {
		return reply, &model.EndpointError{Cause: ErrOutage, IsTransient: true}
	}
	if err := m.quota.chargeCall(&current.Profile, elapsed, tokenCount); err != nil {
		return reply, err
	}
	if m.slots != nil {
		if err := m.slots.Acquire(ctx, 1); err != nil {
			return reply, err
		}
		defer m.slots.Release(1)
	}
	if !delay.Sleep(ctx, m.sampler.DrawLatency(&facts, m.replica, elapsed)) {
		return reply, ctx.Err()
	}
	// Rendering follows the wait, so a call in flight holds no rationale in memory.
	reply.Text = m.sampler.RenderReply(&facts, answer, variant)
	if !m.sampler.omitsUsage {
		reply.PromptTokenCount, reply.CompletionTokenCount = countPromptTokens(call), (len(reply.Text)+BytesPerToken-1)/BytesPerToken
	}
	return reply, nil
}

// EstimateTokenCount implements model.Metered. It is exactly what the quota charges.
func (m *simulatedModel) EstimateTokenCount(call model.Call) int {
	return countPromptTokens(call) + m.sampler.rationaleBytes/BytesPerToken
}

func (m *simulatedModel) GetCallSettings() model.CallSettings { return m.sampler.callSettings }
