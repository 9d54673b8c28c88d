package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/node/model"
)

func TestRejectionsOfTheThrottlesOwnProbesLetFewClaimsExpire(t *testing.T) {
	f, limit := newQueueFixture(model.CallSettings{}, 2*second), rate.NewLimiter(4, 4)
	f.failCalls(time.Millisecond, newRejection(0), func(Call) bool { return !limit.AllowN(convertTime(f.now), 1) })
	f.offerLiveLoad(11, 20*minute)
	f.runFor(25 * minute)
	require.Greater(t, len(f.ballots), 4*20*60*9/10)
	require.LessOrEqual(t, f.countBallots(func(b *ballot) bool { return !b.isCast || b.endTime-b.addTime > defaultExpiry*17/20 }), len(f.ballots)/1000)
}
