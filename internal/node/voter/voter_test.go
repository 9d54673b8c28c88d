package voter

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const validReply = `{"verdict":"Approved","payout":"$4,325.00","reason_codes":["COVERED_LOSS"],"rationale":"text"}`

// fixture is a voter whose model and dispersal take one second each.
type fixture struct {
	voter                *Voter
	attempt              *Attempt
	reply                string
	modelError           error
	outageError          error
	outageEndTime        time.Time
	callCount            atomic.Int32
	dispersedText        atomic.Value
	log                  strings.Builder
	votes                chan *wire.Vote
	lostSamples          []claim.Digest
	answers              sync.Map
	openSubjects         []claim.Digest
	hasForeignAbstention bool
	hasForeignRival      bool
	// Until catchUpTime, the ledger is not current and lacks the rival.
	catchUpTime time.Time
}

func (f *fixture) SaveAnswers(added map[claim.Digest][]byte, keptSubjects []claim.Digest) error {
	for subject, sealed := range added {
		f.answers.Store(subject, sealed)
	}
	for subject := range f.answers.Range {
		if !slices.Contains(keptSubjects, subject.(claim.Digest)) {
			f.answers.Delete(subject)
		}
	}
	return nil
}

func (f *fixture) LoadAnswer(subject claim.Digest) ([]byte, error) {
	value, _ := f.answers.Load(subject)
	sealed, _ := value.([]byte)
	return sealed, nil
}

// restartVoter returns the vote of a new process whose model gives reply.
func (f *fixture) restartVoter(t *testing.T, reply string) *wire.Vote {
	f.reply, f.votes = reply, make(chan *wire.Vote, 1)
	f.startVoter(t)
	f.startBallot(f.attempt)
	return <-f.votes
}

func (f *fixture) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	if f.callCount.Add(1); time.Now().Before(f.outageEndTime) {
		return model.Reply{}, cmp.Or(f.outageError, error(errOutage))
	}
	select {
	case <-time.After(time.Second):
		if call.Claim == model.ProbeClaim {
			return model.Reply{Text: []byte(validReply)}, nil
		}
		return model.Reply{Text: []byte(f.reply), ModelName: "m", PromptDigest: []byte{9}}, f.modelError
	case <-ctx.Done():
		return model.Reply{}, ctx.Err()
	}
}

func (f *fixture) Disperse(_ context.Context, text []byte) (codec.Locator, error) {
	time.Sleep(time.Second)
	f.dispersedText.Store(string(text))
	return codec.Locator{Segment: 7}, nil
}

func newFixture(t *testing.T, reply string) *fixture {
	subject := &claim.Claim{Terms: claim.Terms{ID: "A", Attempt: 1, LossDate: "2027-01-03", ClaimedCents: 482500, Coverage: claim.Coverage{
		Type: "auto", LimitCents: 2500000, DeductibleCents: 50000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31",
	}}}
	f := &fixture{reply: reply, votes: make(chan *wire.Vote, 2), attempt: &Attempt{Claim: subject, Policy: checker.GetDefaultPolicy()}}
	f.startVoter(t)
	return f
}

func (f *fixture) startVoter(t *testing.T) {
	interrupted := f.openSubjects
	f.voter = New(Config{
		SaveOpenSubjects: func(subjects []claim.Digest) error { f.openSubjects = subjects; return nil },
		WasInterrupted:   func(subject claim.Digest) bool { return slices.Contains(interrupted, subject) },
		HasForeignRival: func(_ claim.Digest, _ claim.Form, includesAbstentions bool) bool {
			return (f.hasForeignRival || f.hasForeignAbstention && includesAbstentions) && time.Now().After(f.catchUpTime)
		},
		HasCurrentLedger: func() bool { return time.Now().After(f.catchUpTime) },
		LostSubjects:     f.lostSamples, SaveLostSubjects: func(subjects []claim.Digest) error { f.lostSamples = subjects; return nil }, Answers: f,
		Model: f, Evaluator: ModelEvaluator{Model: f}, Disperser: f, GetPolicy: checker.GetDefaultPolicy, Logger: slog.New(slog.NewTextHandler(&f.log, nil)),
		Deliver: func(vote *wire.Vote) { f.votes <- vote },
	})
	t.Cleanup(f.voter.Close)
}

func (f *fixture) startBallot(attempt *Attempt) {
	f.voter.ApplyRequests(voting.Requests{Attempts: []*Attempt{attempt}})
}

func TestVoteFollowsDispersal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, validReply)
		f.startBallot(f.attempt)
		vote := <-f.votes
		require.Equal(t, validReply, f.dispersedText.Load())
		require.Empty(t, vote.AbstentionReason)
		require.EqualValues(t, claim.Approve, vote.Verdict)
		require.EqualValues(t, 432500, vote.PayoutCents)
		require.EqualValues(t, 7, vote.RationaleSegment)
		require.Equal(t, "m", vote.ModelName)
		require.Equal(t, []byte{9}, vote.PromptDigest)
	})
}

func TestReplyToAnAmendmentIsASampleOfItsHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, samples := newFixture(t, validReply), map[string]string{}
		f.voter.config.OfferSample = func(originalID string, reply []byte) { samples[originalID] = string(reply) }
		f.attempt.Claim.ID = "A~A1"
		f.startBallot(f.attempt)
		<-f.votes
		require.Equal(t, map[string]string{"A": validReply}, samples)
	})
}

func TestDoubtfulAnswersBecomeAbstentions(t *testing.T) {
	for _, test := range []struct {
		reply, expectedReason string
		modelError            error
	}{
		{reply: validReply[:30], expectedReason: string(claim.ErrTruncatedJSON)},
		{reply: "", expectedReason: string(claim.ErrEmptyReply)},
		{reply: `{"verdict":"approve","payout":4325.01,"reason_codes":["COVERED_LOSS"]}`, expectedReason: ReasonFailedCheck},
		{reply: validReply, expectedReason: ReasonModelFailed, modelError: errors.New("finish_reason is length")},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, test.reply)
			f.modelError = test.modelError
			f.startBallot(f.attempt)
			vote := <-f.votes
			require.Equal(t, test.expectedReason, vote.AbstentionReason)
			require.Contains(t, f.log.String(), "reason="+test.expectedReason)
			require.Zero(t, vote.Verdict)
			require.Zero(t, vote.PayoutCents)
		})
	}
}

func TestFailedCheckNamesTheRuleAndTheError(t *testing.T) {
	for expression, expectedError := range map[string]string{"payout_cents < 5": "", "payout_cents / (payout_cents - payout_cents) == 1": "division by zero"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, validReply)
			document := regexp.MustCompile(`"rules":\s*\[`).ReplaceAll(f.attempt.Policy.GetDocument(), []byte(`"rules":[{"name":"local_rule","expression":"`+expression+`"},`))
			var err error
			f.attempt.Policy, err = checker.ParsePolicy(document)
			require.NoError(t, err)
			f.startBallot(f.attempt)
			vote := <-f.votes
			require.Equal(t, []string{ReasonFailedCheck, "local_rule", expectedError}, []string{vote.AbstentionReason, vote.FailedRule, vote.FailedRuleError})
			require.Regexp(t, "rule local_rule.*"+expectedError, f.log.String())
		})
	}
}

func TestDecidedClaimGetsItsVoteAfterAnOutageOfHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, validReply)
		f.outageEndTime = time.Now().Add(2 * time.Hour)
		f.startBallot(f.attempt)
		f.voter.ApplyRequests(voting.Requests{Decided: []claim.Digest{f.attempt.Subject}})
		require.EqualValues(t, claim.Approve, (<-f.votes).Verdict)
		require.WithinRange(t, time.Now(), f.outageEndTime, f.outageEndTime.Add(10*time.Second))
		synctest.Wait()
		require.Contains(t, f.log.String(), errOutage.Error())
	})
}

// Close without Drain saves what a crash would leave.
func TestRestartReplacesNoUnorderedApprovalWithAHigherAmount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, strings.Replace(validReply, "$4,325.00", "$1,000.00", 1))
		f.startBallot(f.attempt)
		firstVote := <-f.votes
		require.EqualValues(t, 100000, firstVote.PayoutCents)
		time.Sleep(10 * time.Second)
		f.voter.Close()
		// The second restart shows that a resumed vote stays saved.
		for range 2 {
			f.dispersedText.Store("")
			require.True(t, proto.Equal(firstVote, f.restartVoter(t, validReply)))
			require.Contains(t, f.dispersedText.Load(), "$1,000.00")
			f.voter.Close()
		}
		require.EqualValues(t, 1, f.callCount.Load())
	})
}

// A crash at 0.5 s meets the call, and one at 1.5 s an answer that is too new to be saved.
func TestCrashReplacesNoAnswerThatCouldJoinAnotherFamilysDissent(t *testing.T) {
	const denial = `{"verdict":"deny","reason_codes":["EXCLUDED_PERIL"]}`
	for _, test := range []struct {
		secondReply, expectedReason string
		hasForeignRival             bool
	}{{validReply, ReasonSampleLost, true}, {validReply, "", false}, {denial, "", true}} {
		for _, uptime := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, denial)
				f.hasForeignRival = test.hasForeignRival
				f.startBallot(f.attempt)
				time.Sleep(uptime + time.Millisecond)
				synctest.Wait()
				savedSubjects := f.openSubjects
				f.voter.Close()
				f.openSubjects = savedSubjects
				require.Equal(t, test.expectedReason, f.restartVoter(t, test.secondReply).AbstentionReason)
			})
		}
	}
}

func TestOutageReplacesNoAnswerThatCouldJoinAnotherFamilysDissent(t *testing.T) {
	for _, test := range []struct {
		outageError     error
		hasForeignRival bool
		expectedReason  string
	}{{sampleFaults["cut"].err, true, ReasonSampleLost}, {sampleFaults["cut"].err, false, ""}, {errOutage, true, ""}} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, validReply)
			f.hasForeignRival, f.outageError, f.outageEndTime = test.hasForeignRival, test.outageError, time.Now().Add(time.Minute)
			f.startBallot(f.attempt)
			require.Equal(t, test.expectedReason, (<-f.votes).AbstentionReason)
		})
	}
}

func TestSavedAnswerOpensOnlyWithTheTextOfItsClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, validReply)
		f.startBallot(f.attempt)
		time.Sleep(10 * time.Second)
		f.voter.Close()
		sealed, _ := f.LoadAnswer(f.attempt.Subject)
		require.NotEmpty(t, sealed)
		require.NotContains(t, string(sealed), "COVERED_LOSS")
		f.attempt.Claim.Narrative = "another text"
		require.Equal(t, ReasonSampleLost, f.restartVoter(t, validReply).AbstentionReason)
	})
}

func TestLateBallotUsesTheSavedAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, strings.Replace(validReply, "$4,325.00", "$1,000.00", 1))
		f.startBallot(f.attempt)
		time.Sleep(10 * time.Second)
		f.voter.Close()
		f.attempt.IsDecided = true
		defer time.AfterFunc(time.Second, func() { f.voter.UpdateAdmission(closedLedger{}, 0) }).Stop()
		require.EqualValues(t, 100000, f.restartVoter(t, validReply).PayoutCents)
		synctest.Wait()
		f.voter.UpdateAdmission(closedLedger{}, 0)
		f.voter.Close()
		sealed, _ := f.LoadAnswer(f.attempt.Subject)
		require.Empty(t, sealed, "the vote is executed")
	})
}

func TestDrainKeepsAnUnorderedApprovalWhoseSecondSampleDiffersSlightly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, validReply)
		f.startBallot(f.attempt)
		require.EqualValues(t, claim.Approve, (<-f.votes).Verdict)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		f.voter.Drain(ctx)
		f.voter.Close()
		secondVote := f.restartVoter(t, strings.Replace(validReply, "$4,325.00", "$4,320.00", 1))
		require.Empty(t, secondVote.AbstentionReason)
		require.EqualValues(t, 432500, secondVote.PayoutCents)
	})
}

// checkVoteAfterRestart requires firstVote, unless that is nil or the data directory is lost.
func (f *fixture) checkVoteAfterRestart(t *testing.T, isDataLost bool) {
	var firstVote *wire.Vote
	if len(f.votes) > 0 {
		firstVote = <-f.votes
	}
	if isDataLost {
		f.answers.Clear()
	}
	if secondVote := f.restartVoter(t, validReply); firstVote == nil || isDataLost {
		require.Equal(t, ReasonSampleLost, secondVote.AbstentionReason)
	} else {
		require.True(t, proto.Equal(firstVote, secondVote), "%v replaces %v", secondVote, firstVote)
	}
}

func TestRestartReplacesNoLostSampleOrUnorderedDenialWithAnApproval(t *testing.T) {
	for _, reply := range []string{validReply[:30], `{"verdict":"deny","reason_codes":["EXCLUDED_PERIL"]}`, validReply} {
		for _, uptime := range []time.Duration{2300 * time.Millisecond, time.Minute} {
			for _, isDataLost := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					f := newFixture(t, reply)
					f.startBallot(f.attempt)
					time.Sleep(uptime)
					f.voter.Close()
					require.True(t, len(f.votes) > 0 || reply == validReply[:30])
					f.checkVoteAfterRestart(t, isDataLost)
				})
			}
		}
	}
}

func TestDrainVotesOnTheOpenCallsAndStartsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startTime := newFixture(t, validReply), time.Now()
		f.startBallot(f.attempt)
		time.AfterFunc(time.Second/2, func() {
			f.startBallot(&Attempt{Subject: claim.Digest{1}, Claim: f.attempt.Claim, Policy: f.attempt.Policy})
		})
		f.voter.Drain(t.Context())
		require.Len(t, f.votes, 1)
		require.EqualValues(t, 1, f.callCount.Load())
		require.LessOrEqual(t, time.Since(startTime), time.Second+maxVoteDrainDuration, "no ledger executes the vote")
	})
}

func TestStopReplacesNoOpenCallOrUnorderedVoteWithAnotherApproval(t *testing.T) {
	const denial = `{"verdict":"deny","reason_codes":["EXCLUDED_PERIL"]}`
	for name, test := range map[string]struct {
		reply        string
		drainTimeout time.Duration
		voteCount    int
	}{
		"open call":    {validReply, time.Second / 2, 0},
		"denial":       {denial, time.Hour, 1},
		"lower amount": {strings.Replace(validReply, "4,325", "1,000", 1), time.Hour, 1},
		"same amount":  {validReply, time.Hour, 1},
	} {
		for _, isDataLost := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, test.reply)
				// The tally has closed without this node, and its commit awaits the vote.
				f.voter.config.HasLateVote = func(claim.Digest) bool { return true }
				f.startBallot(f.attempt)
				stopped := f.voter
				defer time.AfterFunc(2100*time.Millisecond, func() { stopped.UpdateAdmission(closedLedger{}, 0) }).Stop()
				ctx, cancel := context.WithTimeout(t.Context(), test.drainTimeout)
				defer cancel()
				f.voter.Drain(ctx)
				f.voter.Close()
				require.Len(t, f.votes, test.voteCount, name)
				f.checkVoteAfterRestart(t, isDataLost)
			})
		}
	}
}

func TestDrainEndsWithTheExecutionOfAVoteThatMissedItsTally(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const executionDelay = 2500 * time.Millisecond
		f, startTime := newFixture(t, validReply), time.Now()
		f.voter.config.HasLateVote = func(claim.Digest) bool { return time.Since(startTime) < executionDelay }
		f.startBallot(f.attempt)
		for _, delay := range []time.Duration{2100 * time.Millisecond, executionDelay} {
			time.AfterFunc(delay, func() { f.voter.UpdateAdmission(closedLedger{}, 0) })
		}
		f.voter.Drain(t.Context())
		require.WithinRange(t, time.Now(), startTime.Add(executionDelay), startTime.Add(executionDelay+drainPollInterval))
		f.voter.Close()
		require.Empty(t, f.lostSamples)
	})
}

func TestDrainOfAnIdleVoterReturnsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startTime := newFixture(t, validReply), time.Now()
		f.voter.Drain(t.Context())
		require.Zero(t, time.Since(startTime))
	})
}

func TestAbandonedAttemptsEndAtOnceWithoutVote(t *testing.T) {
	for _, abandon := range []func(*fixture){
		func(f *fixture) {
			f.voter.ApplyRequests(voting.Requests{Closed: []claim.Digest{f.attempt.Subject}})
			f.voter.stopRefresh()
			f.voter.group.Wait()
		},
		func(f *fixture) { f.voter.Close(); f.startBallot(f.attempt) },
	} {
		synctest.Test(t, func(t *testing.T) {
			f, start := newFixture(t, validReply), time.Now()
			f.startBallot(f.attempt)
			synctest.Wait()
			abandon(f)
			require.Zero(t, time.Since(start))
			time.Sleep(time.Hour)
			require.Empty(t, f.votes)
			require.Empty(t, f.log.String())
			require.EqualValues(t, 1, f.callCount.Load())
		})
	}
}
