package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A quorum starts on disks that lack a certified decision, so only its unreadiness prevents a stale read.
func TestRestoredQuorumAnswersNoReadBeforeItIsReady(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		// The setup must not depend on the readiness that is under test.
		r.runFor(2 * time.Second)
		r.decideClaims(1)
		oldDisks := r.backUpDisks()
		r.decideClaims(1)
		r.restoreDisks(append(oldDisks[:3], r.backUpDisks()[3]), map[int]time.Duration{3: 5 * time.Second})
		var decidedCount uint64
		r.readHistory(&history{originalID: "claim-1", certifiedCount: 1}, func(state *wire.ClaimState) { decidedCount = state.DecidedCount })
		r.waitForAll(isReady)
		r.runFor(2 * readTimeout)
		require.EqualValues(t, 1, decidedCount)
	})
}
