package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeJumpsOnlyWithAQuorumOfClocks(t *testing.T) {
	f, future := newFixture(t, Options{}), startTime.Add(3*time.Hour)
	f.reportClocks(listRange(0, replicaCount), startTime)
	for wrongCount := 1; wrongCount < f.membership.GetQuorum(); wrongCount++ {
		now := startTime.Add(time.Duration(wrongCount) * time.Second)
		f.reportClocks(listRange(0, wrongCount), future)
		f.reportClocks(listRange(wrongCount, replicaCount), now)
		require.Equal(t, now, f.GetTime(), "%d wrong clocks", wrongCount)
	}
	// After an outage of three hours, a quorum returns with four wrong clocks among it.
	f.reportClocks(listRange(0, 4), future.Add(time.Hour))
	f.reportClocks(listRange(4, f.membership.GetQuorum()), future)
	require.Equal(t, future, f.GetTime())
}

func TestFiveClocksMoveTheTimeUnderRulesVersion2(t *testing.T) {
	f := newFixture(t, Options{})
	f.state.RulesVersion = 2
	f.reportClocks(listRange(0, replicaCount), startTime)
	f.reportClocks(listRange(0, 5), startTime.Add(time.Hour))
	require.Equal(t, startTime.Add(time.Hour), f.GetTime())
}
