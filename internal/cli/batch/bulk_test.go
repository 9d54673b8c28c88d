package batch

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/verify"
)

// gatedGateway calls checkRequest before each submission of a single claim.
type gatedGateway struct {
	*fakeGateway
	checkRequest func(context.Context, *claim.Claim) error
}

func (g gatedGateway) PostClaim(ctx context.Context, subject *claim.Claim, wait time.Duration) (*verify.Result, error) {
	if err := g.checkRequest(ctx, subject); err != nil {
		return nil, err
	}
	return g.fakeGateway.PostClaim(ctx, subject, wait)
}

func submitClaimIDs(t *testing.T, options SubmitOptions, claimIDs []string, checkRequest func(context.Context, *claim.Claim) error) {
	rows := func(yield func(Row, error) bool) {
		for _, claimID := range claimIDs {
			if !yield(Row{ClaimID: claimID, Claim: &claim.Claim{Terms: claim.Terms{ID: claimID, Attempt: 1}}}, nil) {
				return
			}
		}
	}
	require.NoError(t, Submit(t.Context(), gatedGateway{newFakeGateway(injectNothing), checkRequest}, rows, options, func(outcome Outcome) error { return outcome.Err }))
}

func TestBulkRowsOutlastTheRetryTimeoutAndUseTheCapacityWithFewRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, claimsPerSecond, queueTimeout = 10_000, 14, 17 * time.Second
		var claimIDs []string
		for index := range rowCount {
			claimIDs = append(claimIDs, fmt.Sprint("C", index))
		}
		var refusalCount atomic.Int64
		quota, quotaStartTime := rate.NewLimiter(claimsPerSecond, 1), time.Now().Add(3*time.Minute)
		submitClaimIDs(t, SubmitOptions{Concurrency: 1000, RetryTimeout: time.Minute, IsBulk: true}, claimIDs, func(ctx context.Context, _ *claim.Claim) error {
			ctx, cancel := context.WithTimeout(ctx, queueTimeout)
			defer cancel()
			if time.Now().After(quotaStartTime) {
				if quota.Wait(ctx) == nil {
					return nil
				}
				refusalCount.Add(1)
			}
			<-ctx.Done()
			return client.ErrOverloaded
		})
		t.Log(time.Since(quotaStartTime), refusalCount.Load())
		require.Less(t, time.Since(quotaStartTime).Seconds(), 1.05*rowCount/claimsPerSecond)
		require.Less(t, refusalCount.Load(), int64(rowCount/2))
	})
}

// slowGateway decides each claim latency after its first request.
type slowGateway struct {
	*fakeGateway
	latency                 time.Duration
	decisionTimes           sync.Map
	openCount, surplusCount atomic.Int64
}

func (g *slowGateway) PostClaim(ctx context.Context, subject *claim.Claim, wait time.Duration) (*verify.Result, error) {
	defer g.openCount.Add(-1)
	if g.openCount.Add(1) > maxLongPollCount+maxAdmissionCount {
		g.surplusCount.Add(1)
	}
	decisionTime, _ := g.decisionTimes.LoadOrStore(subject.ID, time.Now().Add(g.latency))
	if time.Sleep(max(time.Second, min(wait, time.Until(decisionTime.(time.Time))))); time.Now().Before(decisionTime.(time.Time)) {
		return nil, client.ErrPending
	}
	return g.fakeGateway.PostClaim(ctx, subject, wait)
}

func TestClaimsInFlightNeedNoConnectionEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 15_000
		gateway, startTime := &slowGateway{fakeGateway: newFakeGateway(injectNothing), latency: 80 * time.Second}, time.Now()
		rows := func(yield func(Row, error) bool) {
			for index := range rowCount {
				if claimID := fmt.Sprint("C", index); !yield(Row{ClaimID: claimID, Claim: &claim.Claim{Terms: claim.Terms{ID: claimID, Attempt: 1}}}, nil) {
					return
				}
			}
		}
		require.NoError(t, Submit(t.Context(), gateway, rows, SubmitOptions{Concurrency: rowCount, IsBulk: true}, func(outcome Outcome) error { return outcome.Err }))
		require.Zero(t, gateway.surplusCount.Load())
		require.Less(t, time.Since(startTime), gateway.latency+4*maxBackoff)
	})
}

func TestAmendmentNamesThePrecedingRowOfItsHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		requests := map[string]bool{}
		submitClaimIDs(t, SubmitOptions{Concurrency: 10, IsBulk: true, LiveRowCount: 2}, []string{"A", "B~1", "A~2", "A~1", "A~1", "A"}, func(ctx context.Context, subject *claim.Claim) error {
			mutex.Lock()
			defer mutex.Unlock()
			requests[fmt.Sprint(subject.ID, client.GetSubmitOptions(ctx))] = true
			return nil
		})
		require.Equal(t, map[string]bool{"A{false }": true, "B~1{false }": true, "A~2{true A}": true, "A~1{true A~2}": true, "A{true }": true}, requests)
	})
}
