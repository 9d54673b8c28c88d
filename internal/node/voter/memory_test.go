package voter

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// stalledCluster has a model with the largest replies, and no quorum for their dispersal until resumed is closed.
type stalledCluster struct {
	resumed                    chan struct{}
	dispersingBytes, callCount atomic.Int64
	savedCount, maxSavedBytes  atomic.Int64
	dispersedIDs               sync.Map
}

var largeReplyPadding = strings.Repeat("x", claim.MaxReplyBytes-100)

func (c *stalledCluster) EvaluateAttempt(_ context.Context, attempt *Attempt) Evaluation {
	c.callCount.Add(1)
	time.Sleep(time.Second)
	return Evaluation{Form: claim.Form{Verdict: claim.Deny}, Reply: []byte(largeReplyPadding + attempt.Claim.ID)}
}

func (c *stalledCluster) Disperse(ctx context.Context, text []byte) (codec.Locator, error) {
	c.dispersingBytes.Add(int64(len(text)))
	select {
	case <-c.resumed:
	case <-ctx.Done():
	}
	if string(text[:len(largeReplyPadding)]) == largeReplyPadding {
		c.dispersedIDs.Store(string(text[len(largeReplyPadding):]), true)
	}
	return codec.Locator{}, ctx.Err()
}

func (c *stalledCluster) SaveAnswers(added map[claim.Digest][]byte, _ []claim.Digest) error {
	byteCount := 0
	for _, sealed := range added {
		if byteCount += len(sealed); len(sealed) > len(largeReplyPadding) {
			c.savedCount.Add(1)
		}
	}
	c.maxSavedBytes.Store(max(c.maxSavedBytes.Load(), int64(byteCount)))
	return nil
}

func (c *stalledCluster) LoadAnswer(claim.Digest) ([]byte, error) { return nil, nil }

func buildAttempts(count int, narrative string) (attempts []*Attempt) {
	for index := range count {
		attempts = append(attempts, &Attempt{Subject: claim.Digest{byte(index), byte(index >> 8)}, Claim: &claim.Claim{Terms: claim.Terms{ID: fmt.Sprint(index)}, Narrative: narrative}})
	}
	return attempts
}

func TestRepliesDuringAStallStayWithinTheirBoundsAndAllVote(t *testing.T) {
	const ballotCount = (maxSpoolBytes+maxDispersingBytes)/claim.MaxReplyBytes + 100
	synctest.Test(t, func(t *testing.T) {
		cluster, votes := &stalledCluster{resumed: make(chan struct{})}, make(chan *wire.Vote, ballotCount)
		running := New(Config{
			Evaluator: cluster, Disperser: cluster, Answers: cluster, SaveLostSubjects: func([]claim.Digest) error { return nil }, SaveOpenSubjects: func([]claim.Digest) error { return nil },
			SpoolPath: filepath.Join(t.TempDir(), "spool"),
			GetPolicy: checker.GetDefaultPolicy, Deliver: func(vote *wire.Vote) { votes <- vote }, Logger: slog.New(slog.DiscardHandler),
		})
		defer running.Close()
		attempts := buildAttempts(ballotCount, "")
		running.ApplyRequests(voting.Requests{Attempts: attempts})
		time.Sleep(time.Minute)
		synctest.Wait()
		require.LessOrEqual(t, running.spool.GetMemoryBytes(), maxSpoolBytes)
		require.LessOrEqual(t, cluster.dispersingBytes.Load(), int64(maxDispersingBytes))
		require.EqualValues(t, ballotCount, cluster.savedCount.Load())
		require.Less(t, cluster.maxSavedBytes.Load(), int64(maxSaveBytes+2*claim.MaxReplyBytes))

		running.ApplyRequests(voting.Requests{Closed: []claim.Digest{attempts[0].Subject, attempts[ballotCount-1].Subject}})
		close(cluster.resumed)
		synctest.Wait()
		require.Len(t, votes, ballotCount-2)
		for _, attempt := range attempts[1 : ballotCount-1] {
			_, isDispersed := cluster.dispersedIDs.Load(attempt.Claim.ID)
			require.True(t, isDispersed, attempt.Claim.ID)
		}
		require.EqualValues(t, ballotCount, cluster.callCount.Load())
		require.Zero(t, running.spool.GetMemoryBytes())
	})
}

// openLedger has openCount open tallies, which include every subject.
type openLedger struct {
	closedLedger
	openCount int
}

func (l openLedger) GetOpenCount() int        { return l.openCount }
func (l openLedger) IsOpen(claim.Digest) bool { return l.openCount > 0 }

func TestLargeClaimsUseTheCapacityUntilTheirTalliesClose(t *testing.T) {
	for narrativeBytes, expectedCount := range map[int]int{coveredClaimBytes: 300, 60 << 10: 100} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, validReply)
			f.voter.updateQueue(func(time.Duration) {
				f.voter.memoryLimitBytes, f.votes = 400*bytesPerOpenTally, make(chan *wire.Vote, 100)
			})
			attempts := buildAttempts(100, strings.Repeat("x", narrativeBytes))
			for _, attempt := range attempts {
				attempt.Policy = checker.GetDefaultPolicy()
			}
			f.voter.ApplyRequests(voting.Requests{Attempts: attempts})
			time.Sleep(10 * time.Second)
			require.Equal(t, expectedCount, f.voter.UpdateAdmission(openLedger{openCount: 100}, 0).Report.AttemptCount)
			time.Sleep(time.Second)
			require.Equal(t, 400, f.voter.UpdateAdmission(openLedger{}, 0).Report.AttemptCount)
		})
	}
}

type streamingModel struct {
	model.Model
	isStreaming atomic.Bool
}

func (m *streamingModel) IsStreaming() bool { return m.isStreaming.Load() }

func TestStreamsLowerTheBoundOnOpenTallies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &streamingModel{}
		running := New(Config{Model: source, GetPolicy: checker.GetDefaultPolicy, Logger: slog.New(slog.DiscardHandler)})
		defer running.Close()
		running.updateQueue(func(time.Duration) { running.memoryLimitBytes = 7 * 88 << 10 })
		for isStreaming, expectedCount := range map[bool]int{false: 11, true: 7} {
			source.isStreaming.Store(isStreaming)
			time.Sleep(time.Second)
			require.Equal(t, expectedCount, running.UpdateAdmission(closedLedger{}, 0).Report.AttemptCount)
		}
	})
}

func TestCallsThatOutlastTheirTalliesStayWithinTheMemoryLimit(t *testing.T) {
	f := newQueueFixture(model.CallSettings{}, 100*second)
	f.maxCallBytes = 300 * bytesPerOpenTally
	for range 1000 {
		f.addBallot(Attempt{Claim: &claim.Claim{Narrative: largeReplyPadding[:60<<10]}})
		f.runFor(10 * time.Millisecond)
	}
	require.Equal(t, 100, f.GetState(f.now).CallCount)
	f.runFor(time.Hour)
	require.Zero(t, f.countBallots(isOwed)+f.countBallots(isAbstention))
	require.Equal(t, 1000, f.callCount-f.checkCount, "no call is repeated")
}
