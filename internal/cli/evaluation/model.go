package evaluation

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

// ModelOptions describes the candidate of EvaluateModels.
type ModelOptions struct {
	// Candidate may be nil, to evaluate only the recorded families.
	Candidate model.Model
	// MaxClaimCount limits the claims that the candidate is asked about, and Concurrency those in flight.
	MaxClaimCount, Concurrency int
	// UsesOnlyReviews omits all claims but the reviewed ones in the random sample of SamplePeriod.
	UsesOnlyReviews bool
	SamplePeriod    client.Period
	// Timeout bounds the calls for one claim.
	Timeout time.Duration
}

// ModelReport compares the recorded families and a candidate with the right answers.
type ModelReport struct {
	// ClaimCount claims have a right answer, ResolvedCount of them from a resolution and ReviewedCount from a review. UnresolvedCount
	// claims have none, and the claims of SkippedCount decisions are not in the export.
	ClaimCount      int `json:"claim_count"`
	ResolvedCount   int `json:"resolved_count"`
	ReviewedCount   int `json:"reviewed_count"`
	UnresolvedCount int `json:"unresolved_count"`
	SkippedCount    int `json:"skipped_count"`
	// UnusedReviewCount is the number of reviews that ModelOptions.UsesOnlyReviews omits, because they are outside the sample.
	UnusedReviewCount int                      `json:"unused_review_count,omitzero"`
	Families          map[string]*FamilyErrors `json:"families"`
	Candidate         *CandidateReport         `json:"candidate,omitzero"`
}

// CandidateReport describes the answers of the candidate.
type CandidateReport struct {
	AskedCount int `json:"asked_count"`
	FamilyErrors
	// Abstentions is indexed by reason.
	Abstentions map[string]int `json:"abstentions"`
	// The latencies include the retries and the abstentions.
	MedianLatencyMs      int64 `json:"latency_p50_ms"`
	TailLatencyMs        int64 `json:"latency_p99_ms"`
	CallCount            int   `json:"call_count"`
	PromptTokenCount     int   `json:"prompt_token_count"`
	CompletionTokenCount int   `json:"completion_token_count"`
}

// EvaluateModels scores the first answers in export, and those of the candidate to the same claims.
// It reads export twice, because a resolution follows the decision that it corrects.
func EvaluateModels(ctx context.Context, export io.ReadSeeker, options ModelOptions) (*ModelReport, error) {
	known, err := readReferences(export)
	if err == nil {
		_, err = export.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, err
	}
	report, policies := &ModelReport{Families: map[string]*FamilyErrors{}}, recordedPolicies{}
	exportedCount := known.claimCount
	if options.UsesOnlyReviews {
		if report.UnusedReviewCount, err = known.keepSampledReviews(export, options.SamplePeriod); err != nil {
			return nil, err
		}
		exportedCount = len(known.reviews)
	}
	var trial *candidateTrial
	askedCount := 0
	if options.Candidate != nil {
		trial = startTrial(options)
		report.Candidate = &trial.report
	}
	report.SkippedCount, err = visitAudits(export, nil, func(audit *verify.AuditBundle, families []string) error {
		policy, err := policies.loadPolicy(audit)
		if err != nil {
			return err
		}
		answer, kind := known.findReference(audit, options.UsesOnlyReviews)
		switch {
		case answer.Verdict == claim.NoVerdict && options.UsesOnlyReviews:
			return nil
		case answer.Verdict == claim.NoVerdict:
			report.UnresolvedCount++
			return nil
		case kind == resolutionReference:
			report.ResolvedCount++
		case kind == reviewReference:
			report.ReviewedCount++
		}
		report.ClaimCount++
		scored := &scoredClaim{policy: policy, ignoresReasonCodes: kind == reviewReference, truth: answer, sharedErrors: map[string]*claim.Form{}}
		report.scoreFamilies(scored, audit, families)
		// The sample is spread over the whole export, because a burst's undisputed claims are decided first.
		if trial != nil && askedCount*exportedCount < report.ClaimCount*min(options.MaxClaimCount, exportedCount) {
			if remote, isRemote := options.Candidate.(model.Remote); isRemote {
				if _, err := remote.RefreshSettings(scored.policy); err != nil {
					return err
				}
			}
			askedCount++
			trial.askCandidate(ctx, scored, audit.Claim)
		}
		return ctx.Err()
	})
	if trial != nil {
		trial.finishCalls()
	}
	return report, cmp.Or(err, ctx.Err())
}

func (r *ModelReport) scoreFamilies(scored *scoredClaim, audit *verify.AuditBundle, families []string) {
	answers := map[string][]claim.Form{}
	for _, vote := range audit.Votes {
		if form := getVoteForm(&vote); form.Verdict != claim.NoVerdict {
			answers[families[vote.Replica]] = append(answers[families[vote.Replica]], form)
		}
	}
	for family, forms := range answers {
		if r.Families[family] == nil {
			r.Families[family] = &FamilyErrors{}
		}
		scored.sharedErrors[family] = r.Families[family].addAnswers(scored, forms)
	}
	for family, sharedError := range scored.sharedErrors {
		for other := range scored.sharedErrors {
			if other != family {
				r.Families[family].addOverlap(scored, sharedError, other)
			}
		}
	}
}

// reasonTimeout counts the claims on which a node would still be calling the candidate after ModelOptions.Timeout.
const reasonTimeout = "model_timeout"

// candidateTrial asks the candidate as a node would. It is the model that its voter calls, so that it can count the tokens.
type candidateTrial struct {
	options ModelOptions
	voter   *voter.Voter
	calls   errgroup.Group
	// votes maps each subject to the channel for its vote.
	votes      sync.Map
	askedCount uint64

	mutex       sync.Mutex
	report      CandidateReport
	latenciesMs []int64
	policy      atomic.Pointer[checker.Policy]
}

func startTrial(options ModelOptions) *candidateTrial {
	trial := &candidateTrial{options: options, report: CandidateReport{Abstentions: map[string]int{}}}
	trial.calls.SetLimit(options.Concurrency)
	trial.voter = voter.New(voter.Config{
		Model: trial, Evaluator: voter.ModelEvaluator{Model: trial}, Disperser: trial, GetPolicy: trial.policy.Load, Logger: slog.Default(),
		Deliver: func(vote *wire.Vote) {
			if votes, found := trial.votes.Load(claim.Digest(vote.Subject)); found {
				votes.(chan *wire.Vote) <- vote
			}
		},
	})
	return trial
}

// GetCallSettings implements model.Configured.
func (t *candidateTrial) GetCallSettings() model.CallSettings {
	if configured, isConfigured := t.options.Candidate.(model.Configured); isConfigured {
		return configured.GetCallSettings()
	}
	return model.CallSettings{}
}

// Ask implements model.Model.
func (t *candidateTrial) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	reply, err := t.options.Candidate.Ask(ctx, call)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.report.CallCount++
	t.report.PromptTokenCount += reply.PromptTokenCount
	t.report.CompletionTokenCount += reply.CompletionTokenCount
	return reply, err
}

// Disperse implements voter.Disperser. An evaluation keeps no rationale.
func (t *candidateTrial) Disperse(context.Context, []byte) (codec.Locator, error) {
	return codec.Locator{}, nil
}

func (t *candidateTrial) requestVote(ctx context.Context, attempt *voter.Attempt) *wire.Vote {
	ctx, cancel := context.WithTimeout(ctx, t.options.Timeout)
	defer cancel()
	votes := make(chan *wire.Vote, 1)
	t.votes.Store(attempt.Subject, votes)
	defer t.votes.Delete(attempt.Subject)
	t.voter.ApplyRequests(voting.Requests{Attempts: []*voter.Attempt{attempt}})
	select {
	case vote := <-votes:
		return vote
	case <-ctx.Done():
		t.voter.ApplyRequests(voting.Requests{Closed: []claim.Digest{attempt.Subject}})
		return &wire.Vote{AbstentionReason: reasonTimeout}
	}
}

// askCandidate starts the calls for one claim, once fewer than the concurrency limit are in flight.
func (t *candidateTrial) askCandidate(ctx context.Context, scored *scoredClaim, subject *claim.Claim) {
	t.askedCount++
	t.policy.Store(scored.policy) // The voter's checks of the endpoint use it.
	attempt := &voter.Attempt{AdmissionIndex: t.askedCount, Claim: subject, Policy: scored.policy}
	binary.BigEndian.PutUint64(attempt.Subject[:], t.askedCount)
	t.calls.Go(func() error {
		start := time.Now()
		vote := t.requestVote(ctx, attempt)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.latenciesMs = append(t.latenciesMs, time.Since(start).Milliseconds())
		if vote.AbstentionReason != "" {
			t.report.Abstentions[vote.AbstentionReason]++
			return nil
		}
		wrongAnswer := t.report.addAnswers(scored, []claim.Form{decision.ParseForm(vote)})
		for family := range scored.sharedErrors {
			t.report.addOverlap(scored, wrongAnswer, family)
		}
		return nil
	})
}

// finishCalls waits for all calls and completes the report.
func (t *candidateTrial) finishCalls() {
	_ = t.calls.Wait() // A failed call is an abstention, so no task returns an error.
	t.voter.Close()
	slices.Sort(t.latenciesMs)
	if count := len(t.latenciesMs); count > 0 {
		t.report.AskedCount, t.report.MedianLatencyMs, t.report.TailLatencyMs = count, t.latenciesMs[count/2], t.latenciesMs[count*99/100]
	}
}
