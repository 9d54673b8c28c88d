package voter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/model"
)

// overpayingModel answers a hedge at once with a payout that the policy rejects, and never answers a primary call.
type overpayingModel struct{ model.Model }

func (overpayingModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	if call.Index == 0 {
		<-ctx.Done()
		return model.Reply{}, ctx.Err()
	}
	return model.Reply{Text: []byte(`{"verdict":"approve","payout":99999999,"reason_codes":["COVERED_LOSS"]}`)}, nil
}

func TestSecondFailedCheckEndsAFirstBallot(t *testing.T) {
	runWithLoadFixture(t, "models: {settings: {hedging: fast}}", func(t *testing.T, f *loadFixture) {
		f.offerLoad(peakInterval, 20*time.Second)
		f.ballots.Wait()
		time.Sleep(time.Minute)
		synctest.Wait()
		f.source = overpayingModel{f.source}
		require.Equal(t, ReasonFailedCheck, f.evaluateBallot(firstOrdinal).AbstentionReason)
	})
}
