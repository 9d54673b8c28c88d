package voting_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func (f *fixture) executeOwnReport() {
	item, _ := f.BuildReport(true)
	f.executeItem(0, item)
}

func (f *fixture) restartAndResume() {
	f.startIncarnation()
	f.advanceTime(tick)
	_, err := f.Resume()
	require.NoError(f.t, err)
}

func (f *fixture) executeExpiryWatermark(author int, watermark uint64) {
	_, err := f.ledger.Execute([]*block.Block{block.Sign(block.Draft{
		Round: f.ledger.GetCommitIndex() + 1, Author: author, Watermark: watermark,
	}, f.ledger.GetMembership(), clientKey)})
	require.NoError(f.t, err)
}

func (f *fixture) readExpiryWatermarkAfter(duration time.Duration) uint64 {
	f.advanceTime(duration)
	_, watermark := f.BuildReport(true)
	return watermark
}

func TestRestartKeepsAnAbsenceUntilThePeerIsHeard(t *testing.T) {
	f := newFixture(t)
	f.advanceTime(expiry - tick)
	f.executeOwnReport()
	f.restartAndResume()
	require.Zero(t, f.advanceTime(tick).AbsentMask, "the peer was only unreachable")

	f.advanceTime(expiry)
	f.executeOwnReport()
	f.startIncarnation()
	require.Zero(t, f.advanceTime(tick).AbsentMask, "a replayed report may be outdated")
	f.executeItem(1, nil)
	f.executeOwnReport()
	_, err := f.Resume()
	require.NoError(t, err)
	require.EqualValues(t, 1<<3, f.advanceTime(tick).AbsentMask)

	f.lastHeardTime = f.now
	require.Zero(t, f.advanceTime(expiry-tick).AbsentMask)
}

func TestRestartKeepsTheReportedPartOfAnExpiry(t *testing.T) {
	for age, expectedWait := range map[time.Duration]time.Duration{time.Second: expiry, 5 * time.Second: expiry - window/2, 15 * time.Second: expiry - window} {
		f := newFixture(t)
		f.answerAfter(f.admitClaim(), 0)
		f.advanceTime(age)
		f.executeOwnReport()
		f.restartAndResume()
		require.Zero(t, f.readExpiryWatermarkAfter(expectedWait-tick), age)
		require.EqualValues(t, 1, f.readExpiryWatermarkAfter(2*tick), age)
	}
}

func TestRestartedReplicaAdoptsOnlyAnExpiryThatAnHonestReplicaReports(t *testing.T) {
	f := newFixture(t)
	f.admitClaim()
	f.restartAndResume()
	f.admitClaim()
	f.executeExpiryWatermark(1, 2)
	require.Zero(t, f.readExpiryWatermarkAfter(tick), "f reports may all be false")
	f.executeExpiryWatermark(2, 2)
	f.state.IsHoldingBallots = true
	require.Zero(t, f.readExpiryWatermarkAfter(tick), "an interruption stops this timer too")
	f.state.IsHoldingBallots = false
	require.EqualValues(t, 1, f.readExpiryWatermarkAfter(tick), "the second attempt has a timer since its admission")
}

func TestPausedReplicaAdoptsAnExpiryThatAnHonestReplicaReports(t *testing.T) {
	f := newFixture(t)
	f.admitClaim()
	f.now += 14 * time.Second
	f.advanceTime(tick)
	f.admitClaim()
	f.advanceTime(expiry/4 + time.Second)
	f.admitClaim()
	f.executeExpiryWatermark(1, 3)
	require.Zero(t, f.readExpiryWatermarkAfter(tick), "f reports may all be false")
	f.executeExpiryWatermark(2, 3)
	require.EqualValues(t, 2, f.readExpiryWatermarkAfter(tick), "the third attempt was admitted after the replica had caught up")
}

func TestRestartKeepsAllOfAnExpiry(t *testing.T) {
	f := newFixture(t)
	f.answerAfter(f.admitClaim(), 0)
	f.advanceTime(expiry - time.Second)
	f.executeOwnReport()
	f.restartAndResume()
	watermark := f.readExpiryWatermarkAfter(10 * time.Second)
	knownissue.ExpectFailure(t, "bug-restart-resets-timers.md", func(t testing.TB) { require.EqualValues(t, 1, watermark) })
}

func TestRestartLeavesTimeToRepeatASlowCall(t *testing.T) {
	f := newFixture(t)
	f.answerAfter(f.admitClaim(), 0)
	f.advanceTime(15 * time.Second)
	f.executeOwnReport()
	f.restartAndResume()
	watermark := f.readExpiryWatermarkAfter(13 * time.Second)
	knownissue.ExpectFailure(t, "bug-restart-resets-timers.md", func(t testing.TB) { require.Zero(t, watermark) })
}
