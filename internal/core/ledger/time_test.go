package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestTimeJumpsOnlyWithAQuorumOfClocks(t *testing.T) {
	f, future := newFixture(t, Options{}), startTime.Add(3*time.Hour)
	f.reportClocks(listRange(0, replicaCount), startTime)
	for wrongCount := 1; wrongCount < f.state.Membership.GetQuorum(); wrongCount++ {
		now := startTime.Add(time.Duration(wrongCount) * time.Second)
		f.reportClocks(listRange(0, wrongCount), future)
		f.reportClocks(listRange(wrongCount, replicaCount), now)
		require.Equal(t, now, f.GetTime(), "%d wrong clocks", wrongCount)
	}
	// After an outage of three hours, a quorum returns with four wrong clocks among it.
	f.reportClocks(listRange(0, 4), future.Add(time.Hour))
	f.reportClocks(listRange(4, f.state.Membership.GetQuorum()), future)
	require.Equal(t, future, f.GetTime())
}

func TestFiveClocksMoveTheTimeUnderRulesVersion2(t *testing.T) {
	f := newFixture(t, Options{})
	f.state.RulesVersion = 2
	f.reportClocks(listRange(0, replicaCount), startTime)
	f.reportClocks(listRange(0, 5), startTime.Add(time.Hour))
	require.Equal(t, startTime.Add(time.Hour), f.GetTime())
}

// Four replicas stay down after an outage of three hours, and four of the others report a clock that is behind.
func TestFaultyAndStoppedReplicasDoNotFreezeTheTime(t *testing.T) {
	const stoppedMask = 0b1111 << 9
	for name, test := range map[string]struct {
		faultyClock     time.Time
		unreachableMask uint64
	}{"a day behind": {startTime.Add(-24 * time.Hour), 0}, "as if without the outage": {startTime.Add(time.Second), stoppedMask}} {
		f, now := newFixture(t, Options{}), startTime.Add(3*time.Hour)
		f.reportClocks(listRange(0, replicaCount), startTime)
		f.reportClocks(listRange(0, 4), test.faultyClock)
		f.executeReports(listRange(4, 9), &wire.Report{UnixMilliseconds: now.UnixMilli(), UnreachableMask: test.unreachableMask})
		require.Equal(t, now, f.GetTime(), name)
	}
}
