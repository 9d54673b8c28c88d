package simmodel

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node/model"
)

// ErrOutage is the error of a call during a simulated outage.
var ErrOutage = errors.New("simulated model outage")

type simulatedModel struct {
	world   *World
	replica int
	clock   Clock
}

// NewModel returns the model of replica. Each call waits for DrawLatency and
// returns raw text with the meaning of DrawAnswer. The wording and the payout
// jitter differ between calls, as they do with a real model.
func (w *World) NewModel(replica int, clock Clock) model.Model {
	return &simulatedModel{world: w, replica: replica, clock: clock}
}

func (m *simulatedModel) Ask(ctx context.Context, subject *claim.Claim, _ *checker.Policy) (model.Reply, error) {
	facts, elapsed, variant := subject.GetFacts(), m.clock(), rand.Uint64()
	answer := m.world.DrawAnswerVariant(&facts, m.replica, elapsed, variant)
	reply := model.Reply{PromptVersion: answer.PromptVersion}
	if !delay.Sleep(ctx, m.world.DrawLatency(&facts, m.replica, elapsed)) {
		return reply, ctx.Err()
	}
	if m.world.replicas[m.replica].timeline.getParameters(elapsed).isInOutage {
		return reply, ErrOutage
	}
	// Rendering follows the wait, so a call in flight holds no rationale in memory.
	reply.Text = m.world.RenderReply(&facts, answer, variant)
	return reply, nil
}
