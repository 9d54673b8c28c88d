package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func TestCauseOfAContextDoesNotChangeTheMeaningOfAnError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.holdVotes()
		admitted := mustGet(c.Submit(f.ctx, newClaim("A")))
		for _, n := range f.nodes {
			n.stopServer()
		}
		getError := func(_ any, err error) error { return err }
		for name, call := range map[string]func(context.Context) error{
			"Get":            func(ctx context.Context) error { return getError(c.Get(ctx, "A")) },
			"GetLatest":      func(ctx context.Context) error { return getError(c.GetLatest(ctx, "A")) },
			"GetFullHistory": func(ctx context.Context) error { return getError(c.GetFullHistory(ctx, "A")) },
			"GetProgress":    func(ctx context.Context) error { return getError(c.GetProgress(ctx, "A")) },
			"GetAudit":       func(ctx context.Context) error { return getError(c.GetAudit(ctx, "A")) },
			"GetStatus":      func(ctx context.Context) error { return getError(c.GetStatus(ctx)) },
			"GetTailCursor":  func(ctx context.Context) error { return getError(c.GetTailCursor(ctx, 0)) },
			"LeaseNext":      func(ctx context.Context) error { return getError(c.LeaseNext(ctx, "ada", "")) },
			"Submit":         func(ctx context.Context) error { return getError(c.Submit(ctx, newClaim("B"))) },
			"SubmitAmendments": func(ctx context.Context) error {
				return getError(c.SubmitAmendments(ctx, []*claim.Claim{newClaim("A~1")}))
			},
			"Wait before the admission": func(ctx context.Context) error {
				return getError(f.enqueueAll(t.Context(), c, newClaim("C"))[0].Wait(ctx))
			},
			"Wait": func(ctx context.Context) error { return getError(admitted.Wait(ctx)) },
		} {
			expected := ErrUnavailable
			if name == "Wait" {
				expected = ErrPending
			}
			f.waitUntil(func() bool { return !c.IsReady() })
			for _, cause := range []error{ErrNotFound, ErrOverloaded, ErrModelsUnavailable, ErrKeyRevoked, &ConflictError{Code: CodeResolved}} {
				ctx, cancel := context.WithTimeoutCause(t.Context(), time.Millisecond, cause)
				// The second call starts with a context that has ended.
				for range 2 {
					err := call(ctx)
					require.ErrorIs(t, err, expected, name)
					require.ErrorIs(t, err, context.DeadlineExceeded, name)
					require.NotErrorIs(t, err, cause, name)
				}
				cancel()
			}
		}
	})
}
