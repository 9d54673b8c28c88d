package report

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// The values of Claim.Outcome that are no claim.Outcome, and those of the filters for an absent hold or review.
const (
	OutcomeResolution = record.KindResolution
	None              = "none"
)

// The values of Claim.Review.
const (
	ReviewAgrees  = "agrees"
	ReviewDiffers = "differs"
)

// The values of Claim.FollowedBy.
const (
	FollowedByRetry      = "retry"
	FollowedByResolution = record.KindResolution
)

// ListOutcomes returns every value of Claim.Outcome. Stored rows depend on the order, as they do on those of the next two lists.
func ListOutcomes() []string {
	return []string{string(claim.SemanticCommit), string(claim.VerdictCommit), string(claim.Abort), OutcomeResolution}
}

// ListHolds returns every value of Claim.Hold, with None for the empty one.
func ListHolds() []string {
	return []string{
		None, string(claim.AwaitingBallots), string(claim.MissingBallots), string(claim.LateDissent), string(claim.DiscountedDissent), string(claim.Abstentions),
		string(claim.EarlierDissent), string(claim.PayoutDecrease), string(claim.FollowsResolution), string(claim.PayoutLimit),
	}
}

// ListReviewResults returns every value of Claim.Review, with None for the empty one.
func ListReviewResults() []string { return []string{None, ReviewAgrees, ReviewDiffers} }

// Claim is a decision with its newest finalization applied, or a resolution.
type Claim struct {
	// Time is that of the record. It is zero before format 2.
	Time    time.Time `json:"time,omitzero"`
	ClaimID string    `json:"claim_id"`
	// Attempt is 0 in a resolution.
	Attempt     int                     `json:"attempt,omitzero"`
	Outcome     string                  `json:"outcome"`
	AbortReason claim.AbortReason       `json:"abort_reason,omitzero"`
	Action      record.ResolutionAction `json:"action,omitzero"`
	Verdict     claim.Verdict           `json:"verdict,omitzero"`
	Hold        claim.Hold              `json:"hold,omitzero"`
	// PayoutCents is the total that the record sets unless it is held. It is nil in an abort and in an approval without an amount.
	PayoutCents  *int64 `json:"payout_cents,omitzero"`
	ClaimedCents int64  `json:"claimed_cents"`
	CoverageType string `json:"coverage_type,omitzero"`
	// EffectTime is when the record set the total.
	EffectTime time.Time `json:"effect_time,omitzero"`
	// PaymentCents is the change of the total at EffectTime, so the rows of a history add up to what it is owed. It is nil without an effect.
	PaymentCents *int64 `json:"payment_cents,omitzero"`
	// FollowedBy is set on a decision that never took effect, once a retry or a resolution has followed it.
	FollowedBy string `json:"followed_by,omitzero"`
	// MissingReplicas lists the replicas whose ballots the decision has not counted.
	MissingReplicas []int               `json:"missing_replicas,omitempty"`
	TokenName       string              `json:"token_name,omitzero"`
	Review          string              `json:"review,omitzero"`
	ReviewAnswer    record.ReviewAnswer `json:"review_answer,omitzero"`
	// Committee and LogIndex locate the certified record.
	Committee int    `json:"committee"`
	LogIndex  uint64 `json:"log_index"`
}

// claimRow adds what only samples and error rates need.
type claimRow struct {
	Claim
	// Draw is kept only until the commit takes effect.
	Draw record.Draw `json:"draw,omitzero"`
	// IsReplaced means that the next record to set the total of the history was another commit.
	IsReplaced bool `json:"replaced,omitzero"`
}

// rowID is a committee, a time in Unix milliseconds and a log index. Those of one committee sort in log order.
type rowID [2 + 8 + 8]byte

func newRowID(committee int, milliseconds, logIndex uint64) (id rowID) {
	binary.BigEndian.PutUint16(id[:], uint16(committee))
	binary.BigEndian.PutUint64(id[2:], milliseconds)
	binary.BigEndian.PutUint64(id[10:], logIndex)
	return id
}

func (r *claimRow) getID() rowID { return newRowID(r.Committee, convertTime(r.Time), r.LogIndex) }

func (id rowID) getMilliseconds() uint64 { return binary.BigEndian.Uint64(id[2:]) }
func (id rowID) getLogIndex() uint64     { return binary.BigEndian.Uint64(id[10:]) }

func (id rowID) buildKey(prefix byte) []byte { return append([]byte{prefix}, id[:]...) }

// filterRow holds the members of a Claim that a Filter tests, so that a scan decodes no JSON.
type filterRow struct {
	// These are indexes in ListOutcomes, ListHolds and ListReviewResults.
	outcome, hold, review uint8
	// payoutCents is -1 if there is no payout.
	payoutCents, claimedCents int64
	missingMask               uint64
}

func newFilterRow(listed *Claim) filterRow {
	row := filterRow{
		outcome: uint8(slices.Index(ListOutcomes(), listed.Outcome)), payoutCents: -1, claimedCents: listed.ClaimedCents,
	}
	if listed.Hold != "" {
		row.hold = uint8(slices.Index(ListHolds(), string(listed.Hold)))
	}
	if listed.Review != "" {
		row.review = uint8(slices.Index(ListReviewResults(), listed.Review))
	}
	if listed.PayoutCents != nil {
		row.payoutCents = *listed.PayoutCents
	}
	for _, replica := range listed.MissingReplicas {
		row.missingMask |= 1 << replica
	}
	return row
}

func (r filterRow) encode() []byte {
	encoded := []byte{r.outcome, r.hold, r.review}
	for _, value := range []uint64{uint64(r.payoutCents), uint64(r.claimedCents), r.missingMask} {
		encoded = binary.LittleEndian.AppendUint64(encoded, value)
	}
	return encoded
}

func decodeFilterRow(encoded []byte) filterRow {
	return filterRow{
		outcome: encoded[0], hold: encoded[1], review: encoded[2], payoutCents: int64(binary.LittleEndian.Uint64(encoded[3:])),
		claimedCents: int64(binary.LittleEndian.Uint64(encoded[11:])), missingMask: binary.LittleEndian.Uint64(encoded[19:]),
	}
}
