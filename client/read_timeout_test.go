package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestStepsOfAHistoryReadShareTheReadTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		f.decideClaim(c, newClaim("A~1"))
		f.setScript(0, replicaCount, interceptMethod("Lookup", scriptedCall.stallCall))
		time.AfterFunc(5*time.Second, func() { f.setScript(0, replicaCount, interceptMethod("ListHistory", scriptedCall.stallCall)) })
		start := time.Now()
		_, err := c.GetFullHistory(f.ctx, "A")
		require.ErrorIs(t, err, ErrUnavailable)
		require.InDelta(t, DefaultReadTimeout.Seconds(), time.Since(start).Seconds(), 0.01)
	})
}

func TestReadsOfOneContextShareItsDeadline(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		f.setScript(0, replicaCount, interceptMethod("Lookup", scriptedCall.stallCall))
		for elapsed, expectedDuration := range map[time.Duration]time.Duration{time.Second: DefaultReadTimeout - time.Second, -time.Minute: 3*time.Second + DefaultReadTimeout} {
			ctx, start := WithElapsedTime(t.Context(), elapsed), time.Now()
			time.Sleep(3 * time.Second)
			_, err := c.GetAudit(ctx, "A")
			require.ErrorIs(t, err, ErrUnavailable)
			require.InDelta(t, expectedDuration.Seconds(), time.Since(start).Seconds(), 0.01)
		}
	})
}

func TestNotesOfAHistoryShareItsDeadline(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newAbortingClaim("A", 1))
		f.setScript(0, replicaCount, interceptMethod("GetAudit", scriptedCall.stallCall))
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		defer cancel()
		_, err := c.Resolve(ctx, record.ResolutionRequest{ClaimID: "A", ExpectedSequence: 1, Verdict: claim.Deny, ReasonCodes: []string{"EXCLUDED_PERIL"}, Note: "text"}, nil)
		require.ErrorIs(t, err, ErrUnavailable, "the resolution is recorded, but its note cannot be confirmed")
		start := time.Now()
		full := mustGet(c.GetFullHistory(WithElapsedTime(f.ctx, DefaultReadTimeout-time.Second), "A"))
		require.Equal(t, verify.NoteUnavailable, full.Resolutions[0].NoteAbsence)
		require.InDelta(t, 1, time.Since(start).Seconds(), 0.1)
	})
}

func TestLongHistoryReadContinuesWhileItMakesProgress(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		var amendments []*claim.Claim
		for number := range 300 {
			amendments = append(amendments, newClaim(fmt.Sprint("A~", number)))
		}
		for _, pending := range f.enqueueAll(f.ctx, c, amendments...) {
			mustGet(pending.Wait(f.ctx))
		}
		var isLastPageStalled atomic.Bool
		f.setScript(0, replicaCount, interceptMethod("ListHistory", func(call scriptedCall) (any, error) {
			request := call.request.(*wire.HistoryRequest)
			if isLastPageStalled.Load() && request.FirstSequence == 1 {
				return call.stallCall()
			}
			select {
			case <-time.After(time.Duration(request.MaxCount) * 30 * time.Millisecond):
				return call.serve()
			case <-call.ctx.Done():
				return nil, call.ctx.Err()
			}
		}))
		start := time.Now()
		full, err := c.GetFullHistory(f.ctx, "A")
		require.NoError(t, err)
		require.Len(t, full.Results, 1+len(amendments))
		readDuration := time.Since(start)
		require.Greater(t, readDuration, DefaultReadTimeout)

		isLastPageStalled.Store(true)
		start = time.Now()
		_, err = c.GetFullHistory(f.ctx, "A")
		require.ErrorIs(t, err, ErrUnavailable)
		require.Less(t, time.Since(start), readDuration+2*DefaultReadTimeout)
	})
}

func TestLatestReadContinuesThroughManyLaterRecords(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("A"))
		var amendments []*claim.Claim
		for number := range 300 {
			amendments = append(amendments, newAbortingClaim(fmt.Sprint("A~", number), 1))
		}
		for _, pending := range f.enqueueAll(f.ctx, c, amendments...) {
			mustGet(pending.Wait(f.ctx))
		}
		f.setScript(0, replicaCount, interceptMethod("ListHistory", func(call scriptedCall) (any, error) {
			if !delay.Sleep(call.ctx, time.Duration(call.request.(*wire.HistoryRequest).MaxCount)*30*time.Millisecond) {
				return nil, call.ctx.Err()
			}
			return call.serve()
		}))
		start := time.Now()
		latest, err := c.GetLatestState(f.ctx, "A")
		require.NoError(t, err)
		require.Equal(t, "A", latest.Decision.ClaimID)
		require.Greater(t, time.Since(start), DefaultReadTimeout)
	})
}

func TestStepsOfAPaymentsReadShareTheReadTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithLog(t, "", "A", "B", "A~1", "C")
		cursors := []string{""}
		for reader := f.newClient(clientKey, Options{}); len(cursors) < 3; {
			cursors = append(cursors, mustGet(reader.ReadPayments(f.ctx, cursors[len(cursors)-1], 1)).Cursor)
		}
		readWithStalls := func(cursor string) (PaymentPage, error) {
			c := f.newClient(clientKey, Options{})
			start := time.Now()
			f.setScript(0, replicaCount, script{intercept: func(call scriptedCall) (any, error) {
				if call.method == "ListHistory" {
					return call.stallCall()
				}
				time.Sleep(time.Until(start.Add(5 * time.Second)))
				return call.serve()
			}})
			defer f.setScript(0, replicaCount, script{})
			page, err := c.ReadPayments(t.Context(), cursor, 10)
			require.InDelta(t, DefaultReadTimeout.Seconds(), time.Since(start).Seconds(), 0.01)
			return page, err
		}
		_, err := readWithStalls(cursors[2])
		require.ErrorIs(t, err, ErrUnavailable)

		// The page ends before the amendment, whose earlier total is unknown.
		page := mustGet(readWithStalls(cursors[1]))
		require.Equal(t, cursors[2], page.Cursor)
		require.Len(t, page.Payments, 1)
		require.Equal(t, "B", page.Payments[0].ClaimID)
	})
}
