package bench

import (
	"context"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/verify"
)

// service is the interface under load. Its errors are those of package client.
type service interface {
	// decideClaim submits subject and waits for its result. It calls reportAdmission if it sees proof
	// of admission before the result.
	decideClaim(ctx context.Context, subject *claim.Claim, reportAdmission func()) (*verify.Result, error)
	Get(ctx context.Context, claimID string) (*verify.Result, error)
	GetLatest(ctx context.Context, claimID string) (*verify.Result, error)
}

type clientService struct{ *client.Client }

func (s clientService) decideClaim(ctx context.Context, subject *claim.Claim, reportAdmission func()) (*verify.Result, error) {
	pending, err := s.Submit(ctx, subject)
	if err != nil {
		return nil, err
	}
	reportAdmission()
	return pending.Wait(ctx)
}

type httpService struct{ *api.Client }

// decideClaim makes one request for an original claim, as most users do. For an amendment it first
// waits for the admission, which lets the history checker test submission order.
func (s httpService) decideClaim(ctx context.Context, subject *claim.Claim, reportAdmission func()) (*verify.Result, error) {
	if claim.GetOriginalID(subject.ID) == subject.ID {
		return s.Decide(ctx, subject)
	}
	pending, err := s.Submit(ctx, subject)
	if err != nil {
		return nil, err
	}
	reportAdmission()
	return pending.Wait(ctx)
}
