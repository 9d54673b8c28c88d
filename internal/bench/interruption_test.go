package bench

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/verify"
)

// interruptingService ends the load during a submission, as a signal or the drain timeout does.
type interruptingService struct {
	service
	cancel context.CancelFunc
}

func (s interruptingService) decideClaim(ctx context.Context, _ *claim.Claim, _ func()) (*verify.Result, error) {
	s.cancel()
	return nil, ctx.Err()
}

func TestInterruptedSubmissionIsRecordedAsUndecided(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	r := &run{Options: Options{Scenario: &scenario.Scenario{}}, target: &target{service: interruptingService{cancel: cancel}}, recorder: &history.Recorder{}}
	require.Nil(t, r.submitAttempt(ctx, &claim.Claim{}, 0))
	require.Len(t, r.recorder.GetSubmissions(), 1)
	require.Equal(t, history.Never, r.recorder.GetSubmissions()[0].EndedAt)
}
