package voter

import (
	"context"
	"encoding/binary"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestLatePaceDelaysOnlyLateCalls(t *testing.T) {
	f := newQueueFixture(model.CallSettings{MaxConcurrency: 10_000}, second)
	f.SetLateRate(0, 100)
	for range 2000 {
		f.addBallot(Attempt{IsDecided: true})
	}
	f.offerLiveLoad(200, 10*second)
	f.runFor(10 * second)
	require.InDelta(t, 1100, f.countBallots(func(b *ballot) bool { return b.IsDecided && b.startTime == 0 && !b.isCast }), 210)
	require.Zero(t, f.refusedCount+f.countBallots(func(b *ballot) bool { return !b.IsDecided && isDelayed(b) }))
	require.Equal(t, len(f.calls)-f.late.callCount, f.GetState(f.now).PendingCount)
	f.runFor(15 * second)
	require.Zero(t, f.countBallots(isOwed)+f.late.callCount)
}

func TestLateCallsReserveTheirReplies(t *testing.T) {
	const replyBytes = 250_000
	f := newQueueFixture(model.CallSettings{MaxConcurrency: 10_000}, second)
	f.holdReply(Call{IsLate: true}, replyBytes)
	for range 2000 {
		f.addBallot(Attempt{IsDecided: true})
	}
	require.Len(t, f.Advance(0).Started, (maxLateBytes-replyBytes)/(bytesPerCall+replyBytes))
	f.addBallot(Attempt{})
	require.Len(t, f.Advance(0).Started, 1)
	f.releaseLateReply(replyBytes)
	require.Len(t, f.Advance(0).Started, 1)
}

// closedLedger has no open tally.
type closedLedger struct{}

func (closedLedger) NeedsVote(claim.Digest, int) bool   { return false }
func (closedLedger) GetOpenCount() int                  { return 0 }
func (closedLedger) IsOpen(claim.Digest) bool           { return false }
func (closedLedger) CountWaitingClaims() map[string]int { return nil }
func (closedLedger) EstimateFreeClaimCount() int        { return 1 << 20 }
func (closedLedger) GetPolicy() *checker.Policy         { return checker.GetDefaultPolicy() }
func (closedLedger) GetRules() *rules.Definition        { return rules.GetDefinition(rules.LatestVersion) }

type stalledDisperser struct{}

func (stalledDisperser) Disperse(ctx context.Context, _ []byte) (codec.Locator, error) {
	<-ctx.Done()
	return codec.Locator{}, ctx.Err()
}

func TestLowerPaceHoldsTheRepliesOfLateCallsInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, validReply)
		f.votes = make(chan *wire.Vote, 17)
		f.startLateBallots(16)
		f.startBallot(f.attempt)
		f.voter.updateQueue(func(now time.Duration) { f.voter.lateDispersals.setRate(now, 1, time.Second) })
		time.Sleep(2500 * time.Millisecond)
		require.Len(t, f.votes, 3, "the live ballot and the burst")
		time.Sleep(14 * time.Second)
		require.Len(t, f.votes, 17)
	})
}

func (f *fixture) startLateBallots(count uint64) {
	var requests voting.Requests
	for index := range count {
		late := *f.attempt
		binary.BigEndian.PutUint64(late.Subject[:], index+1)
		late.IsDecided, requests.Attempts = true, append(requests.Attempts, &late)
	}
	f.voter.ApplyRequests(requests)
}

func TestQueueOfLateVotesSlowsLateCallsAndLeavesTheAdmissions(t *testing.T) {
	for _, isDispersalStalled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, strings.Replace(validReply, "text", strings.Repeat("text", 500), 1))
			f.voter.config.Deliver, f.voter.config.HasLateVote = func(*wire.Vote) {}, func(claim.Digest) bool { return true }
			if isDispersalStalled {
				f.voter.config.Disperser = stalledDisperser{}
			}
			idle := f.voter.UpdateAdmission(closedLedger{}, 0)
			f.startLateBallots(2000)
			for range 200 {
				time.Sleep(100 * time.Millisecond)
				current := f.voter.UpdateAdmission(closedLedger{}, 0)
				require.Equal(t, idle.Report.AttemptCount, current.Report.AttemptCount)
				require.Zero(t, current.MemoryLoad+current.VoteDelay.Seconds())
				require.False(t, current.IsBehind)
			}
			require.InDelta(t, 450, f.callCount.Load(), 100)
		})
	}
}
