package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReleaseTimeoutRunsWhileTheRecordTimeIsInTheFuture(t *testing.T) {
	f := newFixture(t, Options{})
	f.reportClocks(listRange(0, replicaCount), startTime.Add(6*time.Hour))
	f.setReleaseTimeout("10000")
	f.decideWithoutTally("A", nineApprove)
	for second := range time.Duration(11) {
		f.requireWaitingCount(1)
		f.reportClocks(listRange(0, replicaCount), startTime.Add(second*time.Second))
	}
	f.requireHistory("A", 400_000, "")
}

func TestFaultyClocksNeitherShortenNorStopTheReleaseTimeout(t *testing.T) {
	f := newFixture(t, Options{})
	getElapsed := func() time.Duration { return time.Duration(f.GetStatus().OrderingMilliseconds) * time.Millisecond }
	// Replica 4 is honest, with a clock that is an hour ahead. The four liars alternate between extremes.
	for second := range time.Duration(101) {
		f.reportClocks([]int{4}, startTime.Add(time.Hour+second*time.Second))
		f.reportClocks(listRange(5, 9), startTime.Add(second*time.Second))
		for _, year := range []int{-50, 50, -50, 50} {
			f.reportClocks(listRange(0, 4), startTime.AddDate(year, 0, 0))
		}
	}
	require.Equal(t, 100*time.Second, getElapsed())

	// Four replicas start late, and then only one of the others continues.
	for second := range time.Duration(61) {
		f.reportClocks(listRange(8, replicaCount), startTime.Add((101+second)*time.Second))
	}
	require.GreaterOrEqual(t, getElapsed(), 130*time.Second)
	require.LessOrEqual(t, getElapsed(), 161*time.Second)
}
