package client

import (
	"context"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/submission"
	"github.com/lorvane/quorate/verify"
)

// Decide submits subject and waits for its verified result.
func (c *Client) Decide(ctx context.Context, subject *claim.Claim) (*verify.Result, error) {
	pending, err := c.Submit(ctx, subject)
	if err != nil {
		return nil, err
	}
	return pending.Wait(ctx)
}

// Submit returns once a quorum has admitted subject, now or earlier. It retries through
// partitions and restarts until ctx ends, and then returns ErrUnavailable: the claim may still be
// admitted, but never after a later submission to its history. The other errors are
// ErrOverloaded, ErrModelsUnavailable, ErrKeyRevoked, ErrForbidden, *ConflictError and *claim.FieldError.
// After those the call never takes effect.
func (c *Client) Submit(ctx context.Context, subject *claim.Claim) (*Pending, error) {
	return wrapPending(c.findSubmitter(subject.ID).Submit(ctx, subject))
}

// Enqueue is the non-blocking first half of Submit, and WaitAdmitted is the second. The claims of
// one history are admitted in the order of their Enqueue calls, so one goroutine can pipeline
// amendments. ctx governs the submission until it is admitted. Attempt 0 stands for attempt 1.
// Both halves can return ErrOverloaded, because a claim that waits too long for capacity is rejected.
// Enqueue does not wait for a named predecessor, which must be admitted or enqueued already.
func (c *Client) Enqueue(ctx context.Context, subject *claim.Claim) (*Pending, error) {
	return wrapPending(c.findSubmitter(subject.ID).Enqueue(ctx, subject))
}

// Pending is a submission whose decision may not exist yet. It needs no cleanup.
type Pending struct{ state *submission.Pending }

func wrapPending(state *submission.Pending, err error) (*Pending, error) {
	if err != nil {
		return nil, err
	}
	return &Pending{state}, nil
}

// WaitAdmitted blocks until the admission is proven or the context of Enqueue ends, and returns
// the error of Submit.
func (p *Pending) WaitAdmitted() error { return p.state.WaitAdmitted() }

// Wait returns the verified result of the submitted attempt. If ctx ends after the admission,
// the error is ErrPending, and Wait can be called again. If it ends earlier, the submission ends
// as it would with the context of Enqueue. An accepted loss causes ErrLossAccepted.
//
// The result of a repeated submission also has SupersededBy, Finalization, Resolution and LateDissent, as that of Get does.
func (p *Pending) Wait(ctx context.Context) (*verify.Result, error) { return p.state.Wait(ctx) }
