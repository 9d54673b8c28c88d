package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/claim"
)

// ReviewAnswer is the answer of a person who has not seen those of the models.
type ReviewAnswer struct {
	Verdict     claim.Verdict `json:"verdict"`
	PayoutCents int64         `json:"payout_cents"`
}

// Validate returns a *claim.FieldError for the first invalid field.
func (a ReviewAnswer) Validate() error {
	switch {
	case a.Verdict != claim.Approve && a.Verdict != claim.Deny:
		return &claim.FieldError{Field: "verdict", Problem: `must be "approve" or "deny"`}
	case a.PayoutCents < 0 || a.PayoutCents > claim.MaxCents:
		return &claim.FieldError{Field: "payout_cents", Problem: fmt.Sprintf("must be between 0 and %d, got %d", int64(claim.MaxCents), a.PayoutCents)}
	case a.Verdict == claim.Deny && a.PayoutCents != 0:
		return &claim.FieldError{Field: "payout_cents", Problem: fmt.Sprintf("must be 0 in a denial, got %d", a.PayoutCents)}
	}
	return nil
}

// GetForm returns the answer as a form without reason codes.
func (a ReviewAnswer) GetForm() claim.Form {
	return claim.Form{Verdict: a.Verdict, PayoutCents: a.PayoutCents}
}

// ReviewRequest is a review as a client submits it.
type ReviewRequest struct {
	ClaimID string `json:"claim_id"`
	// ClaimDigest is that of the commit, so that the request applies to no other content after an accepted loss.
	ClaimDigest claim.Digest `json:"claim_digest"`
	ReviewAnswer
}

// reviewEnvelope distinguishes a review from a ResolutionRequest, whose field of a submission it shares.
type reviewEnvelope struct {
	Review ReviewRequest `json:"review"`
}

// Encode returns the JSON that a submission carries.
func (r ReviewRequest) Encode() []byte {
	encoded, err := json.Marshal(reviewEnvelope{r})
	if err != nil {
		panic(err) // A valid claim ID and integers always encode.
	}
	return encoded
}

// IsReviewRequest reports whether encoded starts like a result of ReviewRequest.Encode.
func IsReviewRequest(encoded []byte) bool { return bytes.HasPrefix(encoded, []byte(`{"review":`)) }

// DecodeReviewRequest is the inverse of ReviewRequest.Encode. It validates the request, and its error is a *claim.FieldError.
func DecodeReviewRequest(encoded []byte) (ReviewRequest, error) {
	var envelope reviewEnvelope
	if json.Unmarshal(encoded, &envelope, json.RejectUnknownMembers(true)) != nil || claim.ValidateID(envelope.Review.ClaimID) != nil {
		return ReviewRequest{}, &claim.FieldError{Field: "review", Problem: "is malformed"}
	}
	return envelope.Review, envelope.Review.Validate()
}

// Review records a person's independent answer to a commit that has taken effect. It belongs to no
// history, so it changes no total, hold or replica status. A commit has at most one.
type Review struct {
	ClaimID string `json:"claim_id"`
	// DecisionIndex, DecisionTime and Attempt are the log index, the time and the attempt of the commit.
	DecisionIndex uint64    `json:"decision_index"`
	DecisionTime  time.Time `json:"decision_time,omitzero"`
	Attempt       int       `json:"attempt"`
	ReviewAnswer
	// Agrees is true if the commit has the same verdict, and a payout within the tolerance of the policy that it pinned.
	Agrees    bool            `json:"agrees"`
	Simulated bool            `json:"simulated,omitzero"`
	Submitter claim.Submitter `json:"submitter"`
}

// Draw is the position of a commit in the order in which commits are sampled for review. It is
// uniform in [0, 2^64), and the commits of a sample are those whose draws are lowest.
type Draw uint64

// ComputeDraw returns the draw of the decision whose bytes in the log are encodedDecision. They hold the
// certified time and the digest of the votes, which neither the submitter nor the sampler can choose.
func ComputeDraw(encodedDecision []byte) Draw {
	digest := sha256.New()
	digest.Write([]byte("quorate review draw v1\n"))
	digest.Write(encodedDecision)
	return Draw(binary.BigEndian.Uint64(digest.Sum(nil)))
}

// GetFraction returns d as a number in [0, 1).
func (d Draw) GetFraction() float64 { return float64(d>>11) / (1 << 53) }
