package model_test

import (
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

func TestIdleNodeNoticesAFailedServerWithin30SecondsByBriefCalls(t *testing.T) {
	for _, status := range []int32{http.StatusBadGateway, http.StatusUnauthorized} {
		synctest.Test(t, func(t *testing.T) {
			var failureStatus, claimCount, briefCount atomic.Int32
			source := openModel(t, addSetting(`"context_tokens": 100000`), func(_ *http.Request, body string) response {
				if strings.Contains(body, model.ProbeClaim.Narrative) {
					claimCount.Add(1)
					return response{status: int(failureStatus.Load()), body: buildReply(denial).body}
				}
				briefCount.Add(1)
				require.Less(t, len(body), 400)
				// A reasoning model may use up its reply limit, and some servers give no finish_reason.
				return response{status: int(failureStatus.Load()), body: buildCompletion("", []any{"length", nil}[briefCount.Load()%2], 20).body}
			})
			running := voter.New(voter.Config{Model: source, GetPolicy: checker.GetDefaultPolicy, Logger: slog.New(slog.DiscardHandler)})
			defer running.Close()
			time.Sleep(time.Hour + 6*time.Second)
			require.EqualValues(t, 1, claimCount.Swap(0))
			require.LessOrEqual(t, briefCount.Swap(0), int32(144))
			failureStatus.Store(status)
			time.Sleep(30 * time.Second)
			require.GreaterOrEqual(t, briefCount.Load()+claimCount.Load(), int32(3), "three failed health checks open the circuit")
		})
	}
}

// idleLedger has no open tally.
type idleLedger struct{ voter.LedgerReader }

func (idleLedger) NeedsVote(claim.Digest, int) bool   { return false }
func (idleLedger) GetOpenCount() int                  { return 0 }
func (idleLedger) CountWaitingClaims() map[string]int { return nil }
func (idleLedger) EstimateFreeClaimCount() int        { return 1 << 20 }
func (idleLedger) GetPolicy() *checker.Policy         { return checker.GetDefaultPolicy() }
func (idleLedger) GetRules() *rules.Definition        { return rules.GetNearestDefinition(5) }

// runningNode is a Voter on a scripted endpoint.
type runningNode struct {
	*voter.Voter
	t           *testing.T
	policy      atomic.Pointer[checker.Policy]
	votes       chan *wire.Vote
	ballotCount int
}

func startNode(t *testing.T, endpoint endpointFunc) *runningNode {
	return startNodeWithSettings(t, addSetting(`"context_tokens": 100000`), endpoint)
}

func startNodeWithSettings(t *testing.T, settings string, endpoint endpointFunc) *runningNode {
	return startNodeWithExpiry(t, settings, 0, endpoint)
}

func startNodeWithExpiry(t *testing.T, settings string, expiry time.Duration, endpoint endpointFunc) *runningNode {
	n, source := &runningNode{t: t, votes: make(chan *wire.Vote, 1)}, openModel(t, settings, endpoint)
	n.policy.Store(checker.GetDefaultPolicy())
	n.Voter = voter.New(voter.Config{
		Model: source, Evaluator: voter.ModelEvaluator{Model: source, Expiry: expiry}, Disperser: discardingDisperser{}, GetPolicy: n.policy.Load, Expiry: expiry,
		Deliver: func(vote *wire.Vote) { n.votes <- vote }, Logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(n.Close)
	return n
}

func (n *runningNode) requestBallot() { n.requestBallotOn("Dent.") }

func (n *runningNode) requestBallotOn(narrative string) {
	n.ballotCount++
	n.ApplyRequests(voting.Requests{Attempts: []*voter.Attempt{{Subject: claim.Digest{byte(n.ballotCount)}, Claim: buildClaim(narrative), Policy: n.policy.Load()}}})
}

func (n *runningNode) requireAvailability(delay time.Duration, isExpected bool) {
	n.t.Helper()
	time.Sleep(delay)
	require.Equal(n.t, isExpected, !n.UpdateAdmission(idleLedger{}, 0).IsModelUnavailable())
}

func TestEndpointIsUnavailableWhileAllRepliesAreUnusable(t *testing.T) {
	for _, unusable := range []response{buildCompletion("Service notice.", "stop", 100), buildCompletion("{", "length", 100)} {
		synctest.Test(t, func(t *testing.T) {
			var (
				isBroken   atomic.Bool
				probeCount atomic.Int32
			)
			n := startNode(t, func(_ *http.Request, body string) response {
				if !strings.Contains(body, "Dent.") && !isBroken.Load() {
					probeCount.Add(1)
					return buildReply(approval)
				}
				return unusable
			})
			for range 40 {
				n.requestBallot()
				require.NotEmpty(t, (<-n.votes).AbstentionReason)
				n.requireAvailability(time.Second, true)
			}
			require.EqualValues(t, 40, probeCount.Load(), "each abstention takes one answered check")
			isBroken.Store(true)
			n.requestBallot()
			time.Sleep(maxDetectionTime)
			for range 30 {
				n.requireAvailability(2*time.Second, false)
			}
			require.Empty(t, n.votes)
			isBroken.Store(false)
			n.requireAvailability(11*time.Second, true)
			<-n.votes
		})
	}
}

// maxDetectionTime covers the interval between two health checks, and three failed ones.
const maxDetectionTime = 7 * time.Second

func TestIdleNodeNoticesErrorTextInPlaceOfReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isBroken atomic.Bool
		n := startNode(t, func(*http.Request, string) response {
			return buildReply(map[bool]string{false: approval, true: "Service notice."}[isBroken.Load()])
		})
		n.requireAvailability(time.Hour, true)
		isBroken.Store(true)
		n.requireAvailability(30*time.Second, false)
	})
}

func TestOutageEndsWithThePolicyThatCausedIt(t *testing.T) {
	refusedPolicy, err := checker.ParsePolicy(regexp.MustCompile(`"rules":\s*\[`).ReplaceAll(checker.GetDefaultPolicy().GetDocument(), []byte(`"rules":[{"name":"local_rule","expression":"payout_cents != 4217"},`)))
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		n := startNode(t, func(_ *http.Request, body string) response {
			if strings.Contains(body, "!= 4217") {
				return requestError
			}
			return buildReply(approval)
		})
		n.requireAvailability(time.Minute, true)
		n.policy.Store(refusedPolicy)
		n.requireAvailability(10*time.Second, false)
		n.requestBallot()
		n.policy.Store(checker.GetDefaultPolicy())
		n.requireAvailability(time.Second, true)
		time.Sleep(time.Hour)
		require.Empty(t, n.votes, "a ballot under the refused policy stays owed")
	})
}

func TestIdleNodeNoticesAHangWithin30Seconds(t *testing.T) {
	var isNoticedInTime bool
	synctest.Test(t, func(t *testing.T) {
		var isHanging atomic.Bool
		answers := make(chan struct{}, 1)
		n := startNodeWithExpiry(t, addSetting(`"context_tokens": 100000`), defaultExpiry, func(request *http.Request, _ string) response {
			if isHanging.Load() {
				<-request.Context().Done()
			}
			select {
			case answers <- struct{}{}:
			default:
			}
			return buildReply(approval)
		})
		n.requireAvailability(10*time.Minute, true)
		// The second value is that of the next check, so the hang begins a whole interval before another.
		<-answers
		<-answers
		synctest.Wait()
		isHanging.Store(true)
		time.Sleep(30 * time.Second)
		isNoticedInTime = n.UpdateAdmission(idleLedger{}, 0).IsModelUnavailable()
		n.requireAvailability(25*time.Second, false)
	})
	knownissue.ExpectFailure(t, "hang-delays-aborts.md", func(t testing.TB) { require.True(t, isNoticedInTime) })
}
