package evaluation

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
)

// recoveringModel needs a policy for each call, as a real endpoint's prompt does, and fails until recoveryTime.
type recoveringModel struct {
	t            *testing.T
	recoveryTime time.Time
}

func (m recoveringModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	assert.NotNil(m.t, call.Policy, "the call on claim %s", call.Claim.ID)
	if time.Now().Before(m.recoveryTime) {
		return model.Reply{}, &model.EndpointError{Cause: errors.New("503")}
	}
	return approvingModel{}.Ask(ctx, call)
}

func TestEvaluationOutlastsAnOutageOfTheCandidate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := ModelOptions{Candidate: recoveringModel{t, time.Now().Add(5 * time.Second)}, MaxClaimCount: 1, Concurrency: 1, Timeout: time.Minute}
		report, err := EvaluateModels(t.Context(), encodeExport(t, newDecisionLine("right", 'a', "aaaaaaaaaaaaa")), options)
		require.NoError(t, err)
		require.Equal(t, 1, report.Candidate.AnswerCount)
	})
}
