package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/timing"
)

// A vote of this simulation is finished at any instant, so only the submissions show the fewest rounds.
func TestSubmissionsOfOneReleaseShareAPairOfRounds(t *testing.T) {
	t.Parallel()
	const releaseCount = 5
	requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		r.parameters.releases = sharedReleases
		r.runFor(2*timing.ReleaseInterval - r.now%timing.ReleaseInterval + timing.ReleaseInterval/4)
		firstRound := r.machines[0].process.GetRound()
		r.runLoad(timing.ReleaseInterval/4, releaseCount*timing.ReleaseInterval, approveAtMaxLatency)
		require.Equal(t, uint64(2*releaseCount), r.machines[0].process.GetRound()-firstRound)
	})
}
