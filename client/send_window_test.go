package client

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/client/internal/submission"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// limitOrdering orders each batch after latency, plus its time in one queue of bytesPerSecond. It returns the count of signed submissions.
func (f *fixture) limitOrdering(bytesPerSecond rate.Limit, latency time.Duration) *atomic.Int64 {
	ordering := rate.NewLimiter(bytesPerSecond, 2*submission.MaxBatchBytes)
	var signatures sync.Map
	var signedCount atomic.Int64
	f.holdVotes()
	f.setScript(0, replicaCount, interceptMethod("Submit", func(call scriptedCall) (any, error) {
		batch := call.request.(*wire.Item).GetSubmissions()
		if _, isCopy := signatures.LoadOrStore(string(batch.Signature), true); !isCopy {
			signedCount.Add(int64(len(batch.Submissions)))
			time.AfterFunc(latency+ordering.ReserveN(time.Now(), batch.SizeVT()).Delay(), func() { _, _ = call.serve() })
		}
		return &wire.SubmitResponse{}, nil
	}))
	return &signedCount
}

func (f *fixture) enqueueBurst(c *Client, idPrefix string, claimCount, narrativeBytes int) (pendings []*Pending) {
	for index := range claimCount {
		subject := newClaim(fmt.Sprint(idPrefix, index))
		subject.Narrative = strings.Repeat("a", narrativeBytes)
		pendings = append(pendings, f.enqueueAll(f.ctx, c, subject)...)
	}
	return pendings
}

func TestLoadBeyondTheRateOfOrderingIsRefusedUnsigned(t *testing.T) {
	const bytesPerSecond = 400_000
	for name, test := range map[string]struct{ clientCount, burstCount, claimCount, narrativeBytes int }{
		"first burst":    {1, 1, 2000, 1000},
		"two clients":    {2, 1, 1000, 1000},
		"large claims":   {1, 1, 200, 60_000},
		"sustained load": {1, 60, 250, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t)
				signedCount := f.limitOrdering(bytesPerSecond, 800*time.Millisecond)
				var clients []*Client
				for range test.clientCount {
					clients = append(clients, f.newClient(clientKey, Options{}))
				}
				var pendings []*Pending
				for range test.burstCount {
					time.Sleep(100 * time.Millisecond)
					for _, c := range clients {
						pendings = append(pendings, f.enqueueBurst(c, fmt.Sprint("A", len(pendings), "-"), test.claimCount, test.narrativeBytes)...)
					}
				}
				start, admittedCount := time.Now(), 0
				for _, pending := range pendings {
					if err := pending.WaitAdmitted(); err == nil {
						admittedCount++
					} else {
						require.ErrorIs(t, err, ErrOverloaded)
					}
				}
				require.Less(t, time.Since(start), 5*time.Second)
				require.Less(t, admittedCount, len(pendings)*3/4)
				require.Greater(t, admittedCount*test.narrativeBytes, submission.MinWindowBytes)
				require.EqualValues(t, admittedCount, signedCount.Load(), "a refused claim must not be signed")
				time.Sleep(time.Second)
			})
		})
	}
}

func TestFirstBurstOnFastLinksIsAdmittedInTwoRoundTrips(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const latency = 250 * time.Millisecond
		f := newFixture(t)
		f.limitOrdering(rate.Inf, latency)
		c := f.newClient(clientKey, Options{})
		start := time.Now()
		for _, pending := range f.enqueueBurst(c, "A", burstCount, 1000) {
			require.NoError(t, pending.WaitAdmitted())
		}
		require.Less(t, time.Since(start), 3*latency)
	})
}

func TestBurstOfLargeClaimsWaitsForOrderingThatIsFast(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		// A quarter of the burst, at a quarter of the ordering budgets of nine entry nodes.
		f := newFixture(t)
		f.limitOrdering(9*3<<20/4, 400*time.Millisecond)
		for _, pending := range f.enqueueBurst(f.newClient(clientKey, Options{}), "A", burstCount/4, 60_000) {
			require.NoError(t, pending.WaitAdmitted())
		}
	})
}

func TestRepeatOfAPendingClaimIsNotOrderedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		signedCount := f.limitOrdering(rate.Inf, 100*time.Millisecond)
		c := f.newClient(clientKey, Options{})
		first, repeat := mustGet(c.Submit(f.ctx, newClaim("A"))), mustGet(c.Submit(f.ctx, newClaim("A")))
		require.EqualValues(t, 1, signedCount.Load())
		mustGet(c.Submit(WithTokenName(f.ctx, "other"), newClaim("A")))
		require.EqualValues(t, 2, signedCount.Load(), "only the ledger knows what another token may do")
		f.releaseVotes()
		require.Equal(t, mustGet(first.Wait(f.ctx)), mustGet(repeat.Wait(f.ctx)))
	})
}

func TestFullSendWindowRefusesSuccessorsButNoDuplicateInFlight(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.limitOrdering(rate.Inf, 2*submission.SendQueueTimeout)
		c := f.newClient(clientKey, Options{})
		require.NoError(t, f.enqueueAll(f.ctx, c, newClaim("A"))[0].WaitAdmitted())
		time.Sleep(time.Second)
		f.enqueueBurst(c, "large", 10, 60_000)
		pendings := f.enqueueAll(f.ctx, c, newClaim("A"), newClaim("B"), newClaim("B~1"))
		require.NoError(t, pendings[0].WaitAdmitted())
		require.ErrorIs(t, pendings[1].WaitAdmitted(), ErrOverloaded)
		require.ErrorIs(t, pendings[2].WaitAdmitted(), ErrOverloaded)
	})
}

func TestPersistentSendQueueRefusesQuickly(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.limitOrdering(rate.Inf, 2*submission.SendQueueTimeout)
		c := f.newClient(clientKey, Options{})
		pendings := f.enqueueBurst(c, "large", 10, 60_000)
		require.ErrorIs(t, pendings[9].WaitAdmitted(), ErrOverloaded)
		start := time.Now()
		require.ErrorIs(t, f.enqueueAll(f.ctx, c, newClaim("A"))[0].WaitAdmitted(), ErrOverloaded)
		require.Less(t, time.Since(start), submission.SendQueueTimeout/4)
		require.NoError(t, pendings[0].WaitAdmitted())
		time.Sleep(time.Second)
	})
}

func TestCallersThatLeaveDoNotFreeTheSendWindow(t *testing.T) {
	for name, orderingLatency := range map[string]time.Duration{"ordered late": 4 * time.Second, "lost": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				const narrativeBytes = 60_000
				f := newFixture(t)
				signedCount := f.limitOrdering(rate.Inf, orderingLatency)
				c := f.newClient(clientKey, Options{})
				abandonClaims := func() {
					for index := range 30 {
						subject := newClaim(fmt.Sprint("A", index))
						subject.Narrative = strings.Repeat("a", narrativeBytes)
						ctx, cancel := context.WithTimeout(f.ctx, 100*time.Millisecond)
						_, err := c.Submit(ctx, subject)
						cancel()
						require.ErrorIs(t, err, ErrUnavailable)
					}
				}
				abandonClaims()
				require.EqualValues(t, submission.MinWindowBytes/narrativeBytes+1, signedCount.Swap(0))
				time.Sleep(min(orderingLatency, 10*time.Second))
				abandonClaims()
				require.Positive(t, signedCount.Load(), "the window must open again")
			})
		})
	}
}
