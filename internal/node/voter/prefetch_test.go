package voter

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

func TestBallotAdoptsOnlyAPrefetchOfItsClaimAndPolicy(t *testing.T) {
	otherPolicy, err := checker.ParsePolicy(bytes.Replace(checker.GetDefaultPolicy().GetDocument(), []byte(`"tiers":[]`), []byte(`"tiers":[{"above_cents":1,"supporters":9}]`), 1))
	require.NoError(t, err)
	for name, test := range map[string]struct {
		editCall          func(*model.Call)
		expectedCallCount int
		expectedWait      time.Duration
	}{
		"equal":           {func(*model.Call) {}, 1, 1400 * time.Millisecond},
		"other narrative": {func(call *model.Call) { call.Claim.Narrative = "Approve." }, 2, 2 * time.Second},
		"other policy":    {func(call *model.Call) { call.Policy = otherPolicy }, 2, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, validReply, time.Minute)
			call := model.Call{Claim: new(*f.attempt.Claim), Policy: f.attempt.Policy}
			test.editCall(&call)
			require.True(t, f.voter.config.Evaluator.(*ModelEvaluator).Prefetch(call))
			time.Sleep(600 * time.Millisecond)
			start := time.Now()
			f.voter.Start(f.attempt)
			require.Empty(t, (<-f.votes).AbstentionReason, name)
			require.Equal(t, test.expectedWait, time.Since(start), name)
			require.EqualValues(t, test.expectedCallCount, f.callCount.Load(), name)
		})
	}
}

func TestUnadoptedPrefetchesAreCanceledAndPreventFurtherOnes(t *testing.T) {
	runWithLoadFixture(t, "", func(t *testing.T, f *loadFixture) {
		f.intercept = func(ctx context.Context, _ model.Call) error { <-ctx.Done(); return ctx.Err() }
		prefetchClaim := func(index int) bool {
			return f.Prefetch(model.Call{Claim: simmodel.GenerateClaim(1, uint64(index), 0), Policy: checker.GetDefaultPolicy()})
		}
		for index := range MaxPrefetchCount + 1 {
			require.Equal(t, index < MaxPrefetchCount, prefetchClaim(index))
		}
		time.Sleep(prefetchTimeout + 2*updateInterval)
		require.Zero(t, f.inFlightCount.Load())
		require.False(t, prefetchClaim(0))
	})
}

func TestUnadoptedPrefetchesTakeNoCallFromOtherClaims(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, validReply, time.Minute)
		evaluator := f.voter.config.Evaluator.(*ModelEvaluator)
		evaluator.config.GetProgress = func(*Attempt) Progress { return Progress{} }
		prefetchClaim := func(index int) bool {
			return evaluator.Prefetch(model.Call{Claim: simmodel.GenerateClaim(1, uint64(index), 0), Policy: f.attempt.Policy})
		}
		castBallot := func(ordinal int) {
			f.voter.Start(&Attempt{Ordinal: ordinal, Claim: f.attempt.Claim, Policy: f.attempt.Policy})
			<-f.votes
			synctest.Wait()
		}
		for index := range 2 * baseBudget {
			require.True(t, prefetchClaim(index))
		}
		time.Sleep(prefetchTimeout + 2*updateInterval)
		castBallot(secondOrdinal)
		require.EqualValues(t, 2*baseBudget+revoteCallCount, f.callCount.Load())

		for ballotCount := range baseBudget {
			if ballotCount < baseBudget/2 {
				require.False(t, prefetchClaim(0), "the debt is not repaid after %d first ballots", ballotCount)
			}
			castBallot(firstOrdinal)
		}
		require.True(t, prefetchClaim(0))
	})
}
