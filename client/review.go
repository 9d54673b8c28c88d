package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// reviewRulesVersion is the first rules version that has review records.
const reviewRulesVersion = 5

// ErrNoReviewableCommit means that a claim ID has no commit that has taken effect without a person. It matches ErrNotFound.
var ErrNoReviewableCommit = fmt.Errorf("%w, or has no commit that has taken effect without a person", ErrNotFound)

// BlindClaim is what the models of a commit were given, without the total and the resolution of its history. Those
// would show the answer to an earlier claim, which may be in the sample too.
type BlindClaim struct {
	Claim *claim.Claim `json:"claim"`
	// History is zero for an original claim.
	History BlindHistory   `json:"history,omitzero"`
	Policy  jsontext.Value `json:"policy"`
}

// BlindHistory holds the terms of a claim.HistoryContext.
type BlindHistory struct {
	Original claim.Summary `json:"original,omitzero"`
	Previous claim.Summary `json:"previous,omitzero"`
}

// GetBlindClaim returns the claim for a review. Beside the errors of every read, it returns ErrNoReviewableCommit and ErrDropped.
func (c *Client) GetBlindClaim(ctx context.Context, claimID string) (_ *BlindClaim, err error) {
	defer c.guardGeneration()(&err)
	bundle, err := c.fetchReviewableBundle(ctx, claimID)
	if err != nil {
		return nil, err
	}
	blinded := *bundle.Claim
	blinded.History = claim.HistoryContext{}
	return &BlindClaim{Claim: &blinded, History: BlindHistory{bundle.History.Original, bundle.History.Previous}, Policy: bundle.Policy}, nil
}

func (c *Client) getReviewableResult(ctx context.Context, claimID string) (*verify.Result, error) {
	result, err := c.Get(ctx, claimID)
	if errors.Is(err, ErrPending) || errors.Is(err, ErrNotFound) {
		return nil, ErrNoReviewableCommit
	} else if err != nil {
		return nil, err
	}
	if _, hasTakenEffect := (record.Entry{Decision: new(result.GetEffectiveDecision())}).GetAwardedCents(); !hasTakenEffect {
		return nil, ErrNoReviewableCommit
	}
	result.Resolution = nil
	return result, nil
}

func (c *Client) fetchReviewableBundle(ctx context.Context, claimID string) (*verify.AuditBundle, error) {
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	result, err := c.getReviewableResult(ctx, claimID)
	if err != nil {
		return nil, err
	}
	return fetchAuditBundle(ctx, c.findCommittee(claimID), result)
}

// SubmitReview records a person's independent answer to the commit of claimID, and returns the certified review.
// It changes no total. A repeated call returns the same record, and another answer gets CodeAlreadyReviewed.
// The other errors are *claim.FieldError, ErrNoReviewableCommit and, if ctx ends first, ErrUnavailable.
func (c *Client) SubmitReview(ctx context.Context, claimID string, answer record.ReviewAnswer) (_ *verify.Event, err error) {
	defer c.guardGeneration()(&err)
	if err := answer.Validate(); err != nil {
		return nil, err
	}
	// These checks precede the signature, because a node could replay a refused review once its cause has gone.
	result, err := c.getReviewableResult(ctx, claimID)
	if err != nil {
		return nil, err
	}
	committee := c.findCommittee(claimID)
	if answer.Verdict == claim.Approve && answer.PayoutCents == 0 {
		if err := c.checkZeroApproval(ctx, claimID); err != nil {
			return nil, err
		}
	}
	if result.Decision.RulesVersion < reviewRulesVersion {
		if status, err := readStatus(ctx, committee); err != nil {
			return nil, err
		} else if status.RulesVersion < reviewRulesVersion {
			return nil, &ConflictError{Code: CodeRulesInactive, Detail: "a review needs rules version 5; run quorate admin activate-rules"}
		}
	}
	request := record.ReviewRequest{ClaimID: claimID, ClaimDigest: result.Decision.ClaimDigest, ReviewAnswer: answer}
	recordIndex, err := c.findSubmitter(claimID).SubmitResolution(ctx, claimID, request.Encode(), nil)
	if err != nil {
		return nil, err
	}
	proven, err := committee.FetchRecord(ctx, recordIndex)
	if err != nil {
		return nil, quorumclient.NewUnknownOutcomeError(err)
	}
	if review := proven.Entry.Review; review == nil || review.ReviewAnswer != answer {
		return nil, &ConflictError{Code: CodeAlreadyReviewed}
	}
	return new(proven.BuildEvent()), nil
}

// checkZeroApproval returns a *claim.FieldError if the policy of claimID allows no approval of 0 cents. Such a review
// means a denial, and would count a right denial as a wrong commit. The result does not depend on the commit's answer.
func (c *Client) checkZeroApproval(ctx context.Context, claimID string) error {
	bundle, err := c.fetchReviewableBundle(ctx, claimID)
	if err != nil {
		return err
	}
	policy, err := checker.ParseAdoptedPolicy(bundle.Policy)
	if err != nil {
		return err
	}
	facts := bundle.Claim.GetFacts()
	for _, code := range policy.GetCodes() {
		if policy.CheckPayout(&facts, claim.Form{Verdict: claim.Approve, ReasonCodes: []string{code.Code}}) == nil {
			return nil
		}
	}
	return &claim.FieldError{Field: "payout_cents", Problem: "must be above 0 in an approval under this policy; to pay nothing, deny the claim"}
}

// FamilyAnswer compares the answer of one family with a review.
type FamilyAnswer struct {
	Family string `json:"family"`
	// PayoutCents is the lower median of the members' answers, in which a denial is below every approval.
	PayoutCents int64 `json:"payout_cents"`
	Agrees      bool  `json:"agrees"`
}

// CompareFamilies compares answer with each family that has answered the commit of claimID, in time or late.
// Its errors are those of GetBlindClaim.
func (c *Client) CompareFamilies(ctx context.Context, claimID string, answer record.ReviewAnswer) (compared []FamilyAnswer, err error) {
	defer c.guardGeneration()(&err)
	bundle, err := c.fetchReviewableBundle(ctx, claimID)
	if err != nil {
		return nil, err
	}
	policy, err := checker.ParseAdoptedPolicy(bundle.Policy)
	if err != nil {
		return nil, err
	}
	formsByFamily := map[string][]claim.Form{}
	for _, vote := range bundle.Votes {
		form := claim.Form{PayoutCents: vote.Answer.PayoutCents}
		if form.Verdict.UnmarshalText([]byte(vote.Answer.Verdict)) == nil {
			family := findFamily(c.findCommittee(claimID), &bundle.Result.Decision, vote.Replica)
			formsByFamily[family] = append(formsByFamily[family], form)
		}
	}
	for family, forms := range formsByFamily {
		slices.SortFunc(forms, func(left, right claim.Form) int {
			return slices.Compare([]int64{-int64(left.Verdict), left.PayoutCents}, []int64{-int64(right.Verdict), right.PayoutCents})
		})
		median := forms[(len(forms)-1)/2]
		compared = append(compared, FamilyAnswer{family, median.PayoutCents, decision.Agree(&median, new(answer.GetForm()), policy)})
	}
	return compared, nil
}

// findFamily returns the family that replica had at the decision. It marks that of a learner, which may try another
// prompt or model. replica must be from a certified record or a verified vote.
func findFamily(c *quorumclient.Committee, decided *claim.Decision, replica int) string {
	membership := c.GetChain().FindMembership(decided.MembershipEpoch)
	if membership == nil || replica >= membership.GetSize() {
		membership = c.GetChain().GetMembership()
	}
	if membership.GetLearners().Contains(replica) {
		return membership.Replicas[replica].Family + " (learner)"
	}
	return membership.Replicas[replica].Family
}

// FindCommittee returns the index of the committee that owns the history of claimID.
func (c *Client) FindCommittee(claimID string) int { return c.config.FindCommittee(claimID) }

// GetCommitteeCount returns the number of committees, which never changes.
func (c *Client) GetCommitteeCount() int { return len(c.committees) }

// IsSimulated reports whether the cluster runs simulated models, whose decisions authorize no payment.
func (c *Client) IsSimulated() bool { return c.config.Simulated }
