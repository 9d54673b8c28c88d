package model_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const faultDuration = 610 * time.Second

var (
	contextError = response{400, nil, `{"error":{"code":"context_length_exceeded"}}`}
	filterError  = response{400, nil, `{"error":{"code":"content_filter"}}`}
	requestError = response{400, nil, `{"error":{"type":"invalid_request_error"}}`}
)

type discardingDisperser struct{}

func (discardingDisperser) Disperse(context.Context, []byte) (codec.Locator, error) {
	return codec.Locator{}, nil
}

// voteDuringFault runs a Voter on one long claim, which its model denies, beside a short one every 2 s. For faultDuration, the endpoint
// answers each request that contains trigger with fault.
func voteDuringFault(t *testing.T, trigger string, fault response) (vote *wire.Vote, elapsed time.Duration) {
	return voteDuringFaults(t, func(body string) bool { return strings.Contains(body, trigger) }, fault)
}

func voteDuringFaults(t *testing.T, isFailing func(body string) bool, fault response) (vote *wire.Vote, elapsed time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		startTime, votes := time.Now(), make(chan *wire.Vote, 4096)
		source := openModel(t, addSetting(`"context_tokens": 100000`), func(_ *http.Request, body string) response {
			if time.Since(startTime) < faultDuration && isFailing(body) {
				return fault
			}
			return buildReply(denial)
		})
		running := voter.New(voter.Config{
			Model: source, Evaluator: voter.ModelEvaluator{Model: source}, Disperser: discardingDisperser{}, GetPolicy: checker.GetDefaultPolicy,
			Deliver: func(vote *wire.Vote) { votes <- vote }, Logger: slog.New(slog.DiscardHandler),
		})
		defer running.Close()
		requestBallot := func(index int, narrative string) {
			attempt := &voter.Attempt{Subject: claim.Digest{byte(index), byte(index >> 8)}, Claim: buildClaim(narrative), Policy: checker.GetDefaultPolicy()}
			running.ApplyRequests(voting.Requests{Attempts: []*voter.Attempt{attempt}})
		}
		requestBallot(0, strings.Repeat("Dent. ", 1000))
		for index := 1; vote == nil && time.Since(startTime) < 2*faultDuration; index++ {
			select {
			case next := <-votes:
				if claim.Digest(next.Subject) == (claim.Digest{}) {
					vote = next
				}
			case <-time.After(2 * time.Second):
				requestBallot(index, "Scratch.")
			}
		}
		elapsed = time.Since(startTime)
	})
	return vote, elapsed
}

func TestFaultOfEveryRequestOnlyDelaysADenial(t *testing.T) {
	for name, fault := range map[string]response{
		"reply limit above the context": contextError, "broken filter": filterError, "400": requestError,
		"413":                   {413, nil, "<html>"},
		"page":                  {200, nil, "<html>"},
		"429 for an hour":       {429, http.Header{"Retry-After": {"3600"}}, ""},
		"unknown finish_reason": buildCompletion("{", "network_error", 900),
	} {
		t.Run(name, func(t *testing.T) {
			vote, elapsed := voteDuringFault(t, "", fault)
			require.EqualValues(t, claim.Deny, vote.GetVerdict(), vote.GetAbstentionReason())
			require.Less(t, elapsed, faultDuration+30*time.Second)
		})
	}
}

func TestFaultThatSparesHealthChecksOnlyDelaysADenial(t *testing.T) {
	for name, fault := range map[string]response{
		"proxy's 400":    {400, nil, "<html>"},
		"firewall":       {403, nil, `{"message":"Forbidden"}`},
		"body limit":     {413, nil, `{"message":"Request size limit exceeded"}`},
		"low credit":     {402, nil, `{"error":{"code":402}}`},
		"small quota":    {429, nil, `{"error":{"message":"Request too large for tokens per min."}}`},
		"fallback model": {body: `{"model":"other","choices":[{"finish_reason":"stop","message":{"content":"{}"}}]}`},
	} {
		t.Run(name, func(t *testing.T) {
			vote, _ := voteDuringFault(t, "Dent. Dent.", fault)
			require.EqualValues(t, claim.Deny, vote.GetVerdict(), vote.GetAbstentionReason())
		})
	}
}

func TestRefusalOfOneClaimBecomesAnAbstention(t *testing.T) {
	for _, test := range []struct {
		fault          response
		expectedReason string
		maxElapsed     time.Duration
	}{
		{contextError, voter.ReasonPromptTruncated, 10 * time.Second},
		{filterError, voter.ReasonModelFailed, 10 * time.Second},
		{requestError, voter.ReasonModelFailed, faultDuration},
	} {
		vote, elapsed := voteDuringFault(t, "Dent. Dent.", test.fault)
		require.Equal(t, test.expectedReason, vote.GetAbstentionReason())
		require.Less(t, elapsed, test.maxElapsed)
	}
}

func TestOutageDuringTheMeasurementLeavesNoLowContext(t *testing.T) {
	captureStandardLog(t)
	for _, fault := range []response{requestError, {413, nil, "<html>"}} {
		// Bit N of failureMask fails padded prompt N.
		for failureMask := range 1 << 6 {
			synctest.Test(t, func(t *testing.T) {
				var paddingCount atomic.Int32
				source := openModel(t, defaultSettings, func(_ *http.Request, body string) response {
					markers := markerPattern.FindAllString(body, -1)
					if markers != nil && failureMask>>(paddingCount.Add(1)-1)&1 == 1 {
						return fault
					}
					return buildCompletion(denial+strings.Join(markers, " "), "stop", 0)
				})
				require.NoError(t, askWithWords(source, 16_000), "failureMask %b", failureMask)
			})
		}
	}
}

func TestDeclaredContextEndsTheWaitForAFailingMeasurement(t *testing.T) {
	captureStandardLog(t)
	synctest.Test(t, func(t *testing.T) {
		directory, server := t.TempDir(), &contextServer{}
		server.paddingStatus.Store(http.StatusServiceUnavailable)
		source := openDirectory(t, directory, defaultSettings)
		model.SetTransport(source, endpointFunc(server.serveRequest))
		results := make(chan error, 1)
		go func() {
			_, err := source.Ask(t.Context(), model.Call{Claim: buildClaim(strings.Repeat("van ", 2000)), Policy: checker.GetDefaultPolicy()})
			results <- err
		}()
		refreshSettings(t, source, 2*serverLatency)
		writeFile(t, directory, "model.json", addSetting(`"context_tokens": 16000`))
		refreshSettings(t, source, 3*time.Second)
		require.Len(t, results, 1)
		require.ErrorAs(t, <-results, new(*model.EndpointError))
	})
}

// unusableResponses have the status 200, and no answer.
var unusableResponses = map[string]response{
	"error text": buildReply("Upstream request failed."), "synthetic stop": buildReply(denial[:30]), "no finish_reason": buildCompletion(denial[:30], nil, 900),
	"reply limit": buildCompletion("{", "length", 900), "filter": buildCompletion("", "content_filter", 900), "empty": buildReply(""),
	"cut body": {body: buildReply(denial).body[:50]}, "unknown finish_reason": buildCompletion("{", "abort", 900),
}

func TestUnusableRepliesToEveryRequestOnlyDelayADenial(t *testing.T) {
	for name, fault := range unusableResponses {
		vote, elapsed := voteDuringFault(t, "", fault)
		require.EqualValues(t, claim.Deny, vote.GetVerdict(), "%s: %s", name, vote.GetAbstentionReason())
		require.Less(t, elapsed, faultDuration+30*time.Second, name)
	}
}

// voteAfterOneFault runs a Voter on one claim, whose first call gets fault and whose later ones get answer.
func voteAfterOneFault(t *testing.T, fault response, answer string) (vote *wire.Vote) {
	synctest.Test(t, func(t *testing.T) {
		var hasFailed atomic.Bool
		votes := make(chan *wire.Vote, 1)
		source := openModel(t, addSetting(`"context_tokens": 100000`), func(_ *http.Request, body string) response {
			if strings.Contains(body, "Dent.") && !hasFailed.Swap(true) {
				return fault
			}
			return buildReply(answer)
		})
		running := voter.New(voter.Config{
			Model: source, Evaluator: voter.ModelEvaluator{Model: source}, Disperser: discardingDisperser{}, GetPolicy: checker.GetDefaultPolicy,
			Deliver: func(vote *wire.Vote) { votes <- vote }, Logger: slog.New(slog.DiscardHandler),
		})
		defer running.Close()
		running.ApplyRequests(voting.Requests{Attempts: []*voter.Attempt{{Claim: buildClaim("Dent."), Policy: checker.GetDefaultPolicy()}}})
		vote = <-votes
	})
	return vote
}

func TestReplyThatReplacesALostSampleMayOnlyDeny(t *testing.T) {
	faults := maps.Clone(unusableResponses)
	faults["filter error"] = filterError
	for name, fault := range faults {
		require.EqualValues(t, claim.Deny, voteAfterOneFault(t, fault, denial).Verdict, name)
		vote := voteAfterOneFault(t, fault, approval)
		require.Equal(t, []any{voter.ReasonSampleLost, uint32(claim.NoVerdict), int64(0)}, []any{vote.AbstentionReason, vote.Verdict, vote.PayoutCents}, name)
	}
}

func TestFailureBeforeAnySampleCostsNoApproval(t *testing.T) {
	for name, fault := range map[string]response{
		"503": {status: 503}, "429": {status: 429}, "400": requestError, "page": {body: "<html>"},
		"error text without tokens": {body: `{"choices":[{"finish_reason":"stop","message":{"content":"Upstream request failed."}}],"usage":{"prompt_tokens":0,"completion_tokens":0}}`},
	} {
		require.EqualValues(t, claim.Approve, voteAfterOneFault(t, fault, approval).Verdict, name)
	}
}

func TestRefusalOfASettingOrOfEveryLongPromptIsNoAbstention(t *testing.T) {
	vote, _ := voteDuringFault(t, "Dent. Dent.", response{400, nil, `{"error":{"message":"Invalid schema.","param":"response_format"}}`})
	require.EqualValues(t, claim.Deny, vote.GetVerdict(), vote.GetAbstentionReason())
	vote, _ = voteDuringFaults(t, func(body string) bool { return len(body) > 8000 }, requestError)
	require.EqualValues(t, claim.Deny, vote.GetVerdict(), vote.GetAbstentionReason())
}

// cutTransport sends body, and then ends the response with err.
type cutTransport struct {
	body string
	err  error
}

func (c cutTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(io.MultiReader(strings.NewReader(c.body), iotest.ErrReader(c.err)))}, nil
}

func TestResponseThatIsCutAnywhereIsAPartialReply(t *testing.T) {
	reasoning := strings.ReplaceAll(buildEvents("No hail."), `"content"`, `"reasoning"`)
	for settings, body := range map[string]string{defaultSettings: buildReply(denial).body, enableStream(defaultSettings): reasoning + buildEvents(denial)} {
		source := openSettings(t, settings)
		for length := len("data: {"); length < len(body); length++ {
			for _, readError := range []error{io.EOF, io.ErrUnexpectedEOF} {
				model.SetTransport(source, cutTransport{body[:length], readError})
				_, err := askWithNarrative(source, "Dent.")
				failure, isFailure := errors.AsType[*model.EndpointError](err)
				require.True(t, isFailure && failure.HasPartialReply, "%q: %v", body[:length], err)
			}
		}
	}
}

func TestErrorBesideAPartOfTheReplyReportsThatPart(t *testing.T) {
	for body, hasPartialReply := range map[string]bool{
		`{"choices":[{"message":{"content":"{\"verdict\":\"de"},"error":{"code":429}}]}`: true,
		`{"error":{"code":429},"choices":[{"message":{"reasoning":"The claim"}}]}`:       true,
		`{"choices":[{"message":{"content":""},"error":{"code":429}}]}`:                  false,
		`{"error":{"code":429},"choices":[{"message":{"content":null}}]}`:                false,
	} {
		_, err := askWithNarrative(openModel(t, defaultSettings, serveInOrder(response{body: body})), "Dent.")
		failure, isFailure := errors.AsType[*model.EndpointError](err)
		require.True(t, isFailure && failure.IsRateLimited, "%s: %v", body, err)
		require.Equal(t, hasPartialReply, failure.HasPartialReply, body)
	}
}
