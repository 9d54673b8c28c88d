package client

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// countUnprovenRefusals submits 1,000 claims a second to nodes without headroom, and returns how many get
// ErrUnavailable instead of ErrOverloaded. All Lookup requests share one queue of bytesPerSecond.
func countUnprovenRefusals(t *testing.T, claimCount int, bytesPerSecond rate.Limit) (unprovenCount int) {
	f := newFixture(t)
	c := f.newClient(clientKey, Options{})
	limiter := rate.NewLimiter(bytesPerSecond, 64<<10)
	behavior := interceptMethod("Lookup", func(call scriptedCall) (any, error) {
		if !delay.Sleep(call.ctx, limiter.ReserveN(time.Now(), call.request.(*wire.LookupRequest).SizeVT()).Delay()) {
			return nil, call.ctx.Err()
		}
		return call.serve()
	})
	behavior.editNotification = func(notification *wire.Notification) { notification.Headroom = new(uint32(0)) }
	f.setScript(0, replicaCount, behavior)
	f.waitUntil(func() bool { return c.submitters[0].IsOverloaded(0) })
	results := make(chan error, claimCount)
	for index := range cap(results) {
		if index%50 == 0 {
			time.Sleep(50 * time.Millisecond)
		}
		go func() {
			_, err := c.Submit(f.ctx, newClaim(fmt.Sprintf("%036d", index)))
			results <- err
		}()
	}
	for range cap(results) {
		if err := <-results; !errors.Is(err, ErrOverloaded) {
			require.ErrorIs(t, err, ErrUnavailable)
			unprovenCount++
		}
	}
	return unprovenCount
}

func TestBurstIsRefusedAsOverloadOnFastLink(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) { require.Zero(t, countUnprovenRefusals(t, 1000, 1_250_000)) })
}

// At 62,500 bytes a second, sending each claim ID once to each node takes 4.3 s of the read timeout of 8 s.
func TestBurstIsRefusedAsOverloadOnSlowLink(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) { require.Zero(t, countUnprovenRefusals(t, 1000, 62_500)) })
}

func TestRefusalsThatQueueBeyondTheReadTimeoutAreProven(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) { require.Zero(t, countUnprovenRefusals(t, 3000, 62_500)) })
}

func TestDecisionsArriveInTimeOnSlowLink(t *testing.T) {
	selection.SkipUnlessSelected(t)
	runInVirtualTime(t, func(t *testing.T) {
		const claimCount, bytesPerSecond, maxLatency = 600, 25_000, 30 * time.Second
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The canceled replies end.
		f := newFixture(t)
		f.limitReplies("ReadLog", bytesPerSecond)
		f.holdVotes()
		pendings := f.enqueueBurst(f.newClient(clientKey, Options{}), "A", claimCount, 10)
		f.waitUntil(func() bool { return len(f.listAdmittedIDs()) == claimCount })
		f.releaseVotes()
		start := time.Now()
		page := mustGet(f.nodes[0].ReadLog(f.ctx, &wire.ReadLogRequest{MaxCount: quorumclient.MaxLogReadCount}))
		require.GreaterOrEqual(t, len(page.Ranges[0].Records), claimCount)
		transferTime := time.Duration(page.SizeVT()) * time.Second / bytesPerSecond
		require.Less(t, transferTime, maxLatency*2/3)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		for _, pending := range pendings {
			_, err := pending.Wait(ctx)
			require.NoError(t, err)
		}
		latency := time.Since(start)
		t.Logf("latency %v", latency)
		require.Less(t, latency, 5*transferTime, "pages of maxLogReadCount records took over six times transferTime")
		knownissue.ExpectFailure(t, "hedged-log-reads-congest-slow-link.md", func(t testing.TB) {
			require.Less(t, latency, maxLatency, "one copy of the decisions takes %v", transferTime)
		})
	})
}

func TestReadSucceedsOnALongRoundTrip(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The canceled replies end.
		f := newFixture(t)
		readUnknownClaim := func(roundTrip time.Duration) error {
			f.setScript(0, replicaCount, interceptMethod("Lookup", func(call scriptedCall) (any, error) {
				time.Sleep(roundTrip)
				return call.serve()
			}))
			_, err := f.newClient(clientKey, Options{ReadTimeout: 8 * time.Second}).Get(f.ctx, "A")
			return err
		}
		require.ErrorIs(t, readUnknownClaim(2900*time.Millisecond), ErrNotFound)
		require.ErrorIs(t, readUnknownClaim(3100*time.Millisecond), ErrNotFound)
	})
}
