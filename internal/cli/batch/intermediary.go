package batch

import (
	"context"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/internal/gateway/api"
)

var errRowBlocked = errors.New("a proxy or firewall fails the request of this row, and forwards others to the gateway")

// attributeFailure wraps err in errRowBlocked if it is not a response of the gateway, although a request without
// the row's content gets one. A status cannot show that: a firewall's 403 may concern one body or the whole client.
func (p *poster) attributeFailure(ctx context.Context, err error) error {
	var controlErr error
	switch {
	case !errors.Is(err, api.ErrForeignResponse) && !errors.Is(err, api.ErrUnreachable):
		return err
	case isTransient(err):
		controlErr = p.gateway.CheckSubmissionRoute(ctx) // The retry timeout has already passed.
	default:
		controlErr = p.sendWithRetries(ctx, p.gateway.CheckSubmissionRoute)
	}
	if controlErr != nil {
		return err
	}
	return fmt.Errorf("%w: %w", errRowBlocked, err)
}
