package verify

import (
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/record"
)

// AuditVersion is the newest version of the audit bundle format. Earlier versions verify too.
const AuditVersion = 2

// AuditBundle holds everything that is needed to recompute one decision.
type AuditBundle struct {
	Version int            `json:"version"`
	Claim   *claim.Claim   `json:"claim"`
	Policy  jsontext.Value `json:"policy"`
	// History is the context that an amendment pinned at its admission. The votes sign it.
	History claim.HistoryContext `json:"history,omitzero"`
	// Votes holds the first ballots and SecondVotes the second ones, each in replica order.
	Votes       []AuditVote `json:"votes"`
	SecondVotes []AuditVote `json:"second_votes,omitempty"`
	Inputs      AuditInputs `json:"inputs"`
	Result      Result      `json:"result"`
	// Note is only in the bundle of a resolution, which has no votes, policy or result. See VerifyRecordAudit.
	Note *record.Note `json:"note,omitzero"`
}

// The parts of a bundle that a node's ledger supplies are defined in package record.
type (
	// AuditInputs holds the inputs of the decision rule other than the votes.
	AuditInputs = record.AuditInputs
	// AuditVote is one signed ballot.
	AuditVote = record.AuditVote
	// Answer is the readable form of a signed ballot.
	Answer = record.Answer
)

// NewAuditBundle returns the bundle of audit. The caller adds the certificate and the rationales.
func NewAuditBundle(audit *record.Audit) *AuditBundle {
	bundle := &AuditBundle{
		Version: getAuditVersion(&audit.Decision), Claim: audit.Claim, Policy: audit.Policy,
		Votes: audit.Votes, SecondVotes: audit.SecondVotes, Inputs: audit.Inputs, Result: Result{Decision: audit.Decision},
	}
	if bundle.provesHistory() {
		bundle.History = audit.Claim.History
	}
	return bundle
}

// provesHistory reports whether the bundle has a subject, which covers the history context: in a vote, or in the ballots of the decision.
func (b *AuditBundle) provesHistory() bool {
	return len(b.Votes) > 0 || b.Result.Decision.KeepsAllBallots() && b.Result.Decision.Ballots != nil
}

// getAuditVersion keeps the bundle of a decision of rules version 1 readable by the release that made it.
func getAuditVersion(decided *claim.Decision) int {
	if decided.RulesVersion == 0 {
		return 1
	}
	return AuditVersion
}

// ListBallots returns the elements of Votes and then those of SecondVotes.
func (b *AuditBundle) ListBallots() []*AuditVote {
	var ballots []*AuditVote
	for _, votes := range [][]AuditVote{b.Votes, b.SecondVotes} {
		for index := range votes {
			ballots = append(ballots, &votes[index])
		}
	}
	return ballots
}

// ListMissingRationales returns the replicas whose vote names a rationale that the bundle lacks.
// The bundle is valid without them, because a Byzantine author can withhold its rationale.
func (b *AuditBundle) ListMissingRationales() []int {
	var replicas []int
	for _, vote := range b.ListBallots() {
		if vote.Answer.RationaleDigest != "" && vote.Rationale == nil && vote.RationaleBytes == nil {
			replicas = append(replicas, vote.Replica)
		}
	}
	slices.Sort(replicas)
	return slices.Compact(replicas)
}

// NewAuditVote decodes the vote in proof. late must be false exactly if the ballot was cast in the
// input of the decision.
func NewAuditVote(proof record.VoteProof, late bool) (AuditVote, error) {
	return evidence.NewAuditVote(proof, late)
}
