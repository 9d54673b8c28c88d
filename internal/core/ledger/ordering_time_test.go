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
	for second := range time.Duration(19) {
		f.requireWaitingCount(1)
		f.reportClocks(listRange(0, replicaCount), startTime.Add(second*time.Second))
	}
	f.requireHistory("A", 400_000, "")
}

func TestFaultyClocksDoNotShortenTheReleaseTimeout(t *testing.T) {
	f := newFixture(t, Options{})
	getElapsed := func() time.Duration { return time.Duration(f.GetStatus().OrderingMilliseconds) * time.Millisecond }
	f.reportClocks(listRange(0, replicaCount), startTime.Add(6*time.Hour))
	// Replica 4 is honest, with a clock that is an hour ahead. The four liars alternate between extremes.
	for second := range time.Duration(101) {
		f.reportClocks([]int{4}, startTime.Add(time.Hour+second*time.Second))
		f.reportClocks(listRange(5, 9), startTime.Add(second*time.Second))
		for _, year := range []int{-50, -49, -50, -49} {
			f.reportClocks(listRange(0, 4), startTime.AddDate(year, 0, 0))
		}
	}
	require.Equal(t, 92*time.Second, getElapsed(), "the first 8 s of a stall are not counted")
}
