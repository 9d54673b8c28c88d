package verify

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"unicode/utf8"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// VerifyAudit checks the certificate, claim, policy, votes and rationales of bundle, and that the
// decision rule yields the certified decision from them. A missing rationale is not an error; see
// ListMissingRationales.
func (v *Verifier) VerifyAudit(bundle *AuditBundle) error {
	if bundle.Version != AuditVersion {
		return fmt.Errorf("audit bundle version is %d; this release reads version %d", bundle.Version, AuditVersion)
	}
	proven, err := v.openResult(&bundle.Result)
	if err != nil {
		return fmt.Errorf("result: %w", err)
	}
	decided := proven.entry.Decision
	if bundle.Claim == nil {
		return errors.New("claim is missing")
	}
	facts := bundle.Claim.GetFacts()
	if facts.ComputeDigest() != decided.ClaimDigest || facts.ID != decided.ClaimID || facts.Attempt != decided.Attempt {
		return errors.New("claim does not match the certified claim_id, attempt and claim_digest")
	}
	if digest, err := hashPolicy(bundle.Policy); err != nil || digest != decided.PolicyDigest {
		return errors.Join(errors.New("policy does not match the certified policy_digest"), err)
	}
	policy, err := checker.ParsePolicy(bundle.Policy)
	if err != nil {
		return err
	}
	input, err := rebuildInput(bundle, proven.memberships)
	if err != nil {
		return err
	}
	rule, err := decision.NewRule(proven.memberships[0].GetFamilyIndexes())
	if err != nil {
		return err
	}
	recomputed, certain := rule.Evaluate(input, policy, &facts)
	if !certain {
		return errors.New("the votes do not determine an outcome, but a decision was certified")
	}
	if !matchesDecision(recomputed, decided) {
		return fmt.Errorf("the decision rule yields %+v, which differs from the certified decision", recomputed)
	}
	return nil
}

// rebuildInput returns the input of the decision rule that the certified votes_digest commits to.
func rebuildInput(bundle *AuditBundle, memberships []*cluster.Membership) (decision.Input, error) {
	decided, inputs, replicaCount := &bundle.Result.Decision, &bundle.Inputs, memberships[0].GetSize()
	if len(inputs.Standings) != replicaCount || len(inputs.Awaited) != replicaCount {
		return decision.Input{}, fmt.Errorf("inputs.standings and inputs.awaited must each have %d elements", replicaCount)
	}
	input := decision.Input{Ballots: make([]decision.Ballot, replicaCount), Expired: inputs.Expired, Caution: inputs.Caution}
	for replica := range input.Ballots {
		input.Ballots[replica] = decision.Ballot{Standing: inputs.Standings[replica], Awaited: inputs.Awaited[replica]}
	}
	subject := claim.ComputeSubject(decided.ClaimDigest, decided.Attempt, decided.PolicyDigest)
	voteHashes := make([][32]byte, replicaCount)
	for index := range bundle.Votes {
		auditVote := &bundle.Votes[index]
		if index > 0 && auditVote.Replica <= bundle.Votes[index-1].Replica {
			return decision.Input{}, fmt.Errorf("votes[%d] repeats a replica or is out of replica order", index)
		}
		vote, err := verifyAuditVote(auditVote, subject, memberships)
		if err != nil {
			return decision.Input{}, fmt.Errorf("votes[%d]: %w", index, err)
		}
		if !auditVote.Late {
			ballot := &input.Ballots[auditVote.Replica]
			ballot.Cast, ballot.Form = true, ParseVoteForm(vote)
			voteHashes[auditVote.Replica] = sha256.Sum256(auditVote.Proof.Item)
		}
	}
	if ComputeVotesDigest(input, voteHashes) != decided.VotesDigest {
		return decision.Input{}, errors.New("the votes that are not late and the inputs do not match the certified votes_digest")
	}
	return input, nil
}

func verifyAuditVote(auditVote *AuditVote, subject claim.Digest, memberships []*cluster.Membership) (*wire.Vote, error) {
	membership, err := selectEpoch(memberships, auditVote.Proof.Header.Epoch)
	if err != nil {
		return nil, err
	}
	vote, err := verifyVote(&auditVote.Proof, auditVote.Replica, membership)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(vote.Subject, subject[:]) {
		return nil, errors.New("the vote is on another claim, attempt or policy")
	}
	stated := auditVote.Answer
	if len(stated.ReasonCodes) == 0 {
		stated.ReasonCodes = nil
	}
	if !reflect.DeepEqual(stated, newAnswer(vote)) {
		return nil, errors.New("answer differs from the signed vote")
	}
	if auditVote.RationaleBytes != nil && (auditVote.Rationale != nil || utf8.Valid(auditVote.RationaleBytes)) {
		return nil, errors.New("rationale_base64 is only for a reply that is not valid UTF-8")
	}
	if reply, present := auditVote.GetRationale(); present {
		if digest := sha256.Sum256(reply); !bytes.Equal(digest[:], vote.RationaleDigest) {
			return nil, errors.New("rationale does not match the signed rationale_digest")
		}
	}
	return vote, nil
}

func matchesDecision(recomputed decision.Result, decided *claim.Decision) bool {
	hasPayout := recomputed.Outcome == claim.SemanticCommit
	return recomputed.Outcome == decided.Outcome &&
		recomputed.Form.Verdict == decided.Verdict &&
		recomputed.AbortReason == decided.AbortReason &&
		hasPayout == (decided.PayoutCents != nil) &&
		(!hasPayout || recomputed.Form.PayoutCents == *decided.PayoutCents) &&
		slices.Equal(recomputed.Form.ReasonCodes, decided.ReasonCodes) &&
		slices.Equal(recomputed.Supporters, decided.Supporters)
}
