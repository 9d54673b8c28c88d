package voter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/rationale"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// stalledDisperser reaches f+1 holders after earlyLocatorDelay, and never reaches a quorum.
type stalledDisperser struct{ earlyLocatorDelay time.Duration }

func (d stalledDisperser) Disperse(ctx context.Context, _ []byte) (rationale.Locator, error) {
	if delay.Sleep(ctx, d.earlyLocatorDelay) {
		rationale.GetEarlyLocatorChannel(ctx) <- rationale.Locator{Segment: 7}
	}
	<-ctx.Done()
	return rationale.Locator{}, ctx.Err()
}

func TestSupersededDispersalEndsOnceItsRationaleIsRebuildable(t *testing.T) {
	const closeDelay = 20 * time.Second
	for earlyLocatorDelay, expectedSegments := range map[time.Duration][]uint64{time.Second: {7}, 12 * time.Second: {0, 7}, 30 * time.Second: {0}} {
		synctest.Test(t, func(t *testing.T) {
			f, fallbackVotes := newFixture(t, validReply, time.Minute), make(chan *wire.Vote, 2)
			f.voter.config.Disperser, f.voter.config.DeliverFallback = stalledDisperser{earlyLocatorDelay}, func(vote *wire.Vote) { fallbackVotes <- vote }
			f.startBallot(f.attempt)
			time.Sleep(closeDelay)
			require.Len(t, fallbackVotes, len(expectedSegments))
			for _, expectedSegment := range expectedSegments {
				vote := <-fallbackVotes
				require.Equal(t, expectedSegment, vote.RationaleSegment)
				require.EqualValues(t, 432500, vote.PayoutCents)
			}

			f.voter.ApplyRequests(voting.Requests{Superseded: []claim.Digest{f.attempt.Subject}})
			synctest.Wait()
			require.Equal(t, earlyLocatorDelay > closeDelay, f.voter.replyBytes.Load() > 0, earlyLocatorDelay)
			time.Sleep(earlyLocatorDelay)
			require.Zero(t, f.voter.replyBytes.Load())
			require.Empty(t, f.votes)
		})
	}
}

type delayedEvaluator struct {
	Evaluator
	duration time.Duration
}

func (e delayedEvaluator) EvaluateAttempt(ctx context.Context, attempt *Attempt) Evaluation {
	delay.Sleep(ctx, e.duration)
	return e.Evaluator.EvaluateAttempt(ctx, attempt)
}

func TestLateReplyGetsNoFallbackVoteBeforeItsDispersalIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, fallbackVotes := newFixture(t, validReply, time.Minute), make(chan *wire.Vote, 2)
		config, startTime := &f.voter.config, time.Now()
		config.Evaluator, config.Disperser = delayedEvaluator{config.Evaluator, 17 * time.Second}, stalledDisperser{time.Second / 2}
		config.DeliverFallback = func(vote *wire.Vote) { fallbackVotes <- vote }
		f.startBallot(f.attempt)
		require.EqualValues(t, 7, (<-fallbackVotes).RationaleSegment)
		require.Equal(t, 19*time.Second, time.Since(startTime))
	})
}
