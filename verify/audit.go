package verify

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"unicode/utf8"
	"unsafe"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/decision/legacy"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// VerifyAudit checks the certificate, claim, policy, votes and rationales of bundle, and that the
// decision rule yields the certified decision and its finalization from them. A missing rationale is not
// an error; see ListMissingRationales.
func (v *Verifier) VerifyAudit(bundle *AuditBundle) error {
	if bundle.Version < 1 || bundle.Version > AuditVersion {
		return fmt.Errorf("audit bundle version is %d; this release reads versions 1 to %d", bundle.Version, AuditVersion)
	}
	proven, err := v.openResult(&bundle.Result)
	if err != nil {
		return fmt.Errorf("result: %w", err)
	}
	decided := proven.entry.Decision
	if bundle.Claim == nil {
		return errors.New("claim is missing")
	}
	if bundle.Note != nil {
		return errors.New("note is present, but a decision has none")
	}
	facts := bundle.Claim.GetFacts()
	facts.History = bundle.History
	if facts.ComputeDigest() != decided.ClaimDigest || facts.ID != decided.ClaimID || facts.Attempt != decided.Attempt {
		return errors.New("claim does not match the certified claim_id, attempt and claim_digest")
	}
	policy, err := v.openPolicy(bundle.Policy, decided.PolicyDigest)
	if err != nil {
		return err
	}
	if !bundle.provesHistory() && bundle.History != (claim.HistoryContext{}) {
		return errors.New("history is present, but the bundle has no vote that signs it")
	}
	membership, err := selectEpoch(proven.memberships, decided.MembershipEpoch)
	if err != nil {
		return fmt.Errorf("membership_epoch: %w", err)
	}
	input, err := v.rebuildInput(bundle, membership, proven.memberships)
	if err != nil {
		return err
	}
	rule, err := decision.NewRule(membership.GetFamilyIndexes())
	if err != nil {
		return err
	}
	evaluator := legacy.SelectRule(rule, decided.RulesVersion)
	recomputed, certain := evaluator.Evaluate(input, policy, &facts)
	if !certain {
		return errors.New("the votes do not determine an outcome, but a decision was certified")
	}
	if !matchesDecision(recomputed, decided) {
		return fmt.Errorf("the decision rule yields %+v, which differs from the certified decision", recomputed)
	}
	if explanation := evaluator.Explain(input, recomputed, policy); decided.RulesVersion != 0 && !reflect.DeepEqual(explanation, decided.Explanation) {
		return fmt.Errorf("the votes yield the explanation %+v, which differs from the certified one", explanation)
	}
	isReviewed := decided.SupportsFinalization() && decided.IsCommit()
	ballots := evaluator.ExtractBallots(input, decided)
	if ballots != nil && decided.KeepsAllBallots() {
		completeBallots(ballots, decided, &facts)
	}
	if decided.SupportsHolds() && (!isReviewed && !haveEqualJSON(ballots, decided.Ballots) ||
		!reflect.DeepEqual(decision.ComputeSuggestedCents(input, decided.Outcome, decided.Verdict), decided.SuggestedCents)) {
		return errors.New("the certified ballots or suggested_cents do not follow from the votes")
	}
	if event := bundle.Result.LateDissent; event != nil {
		lateBallots, err := parseLateBallots(bundle, event.Record.LateDissent.LateVoters)
		if err != nil {
			return err
		}
		if explanation := legacy.NewRule(rule, decided.RulesVersion).ExplainLateDissent(input, lateBallots, policy, &facts); !reflect.DeepEqual(explanation, &event.Record.LateDissent.Explanation) {
			return fmt.Errorf("the late votes yield the explanation %+v, which differs from that of the certified late dissent", explanation)
		}
	}
	if isReviewed {
		return commitAudit{bundle, rule, policy, &facts}.checkCommit(input)
	}
	return nil
}

// parseLateBallots returns the late first ballots of lateVoters, from a bundle whose votes are verified.
func parseLateBallots(bundle *AuditBundle, lateVoters []int) (map[int]decision.Ballot, error) {
	ballots := map[int]decision.Ballot{}
	for _, vote := range bundle.Votes {
		var item wire.Item
		if vote.Late && slices.Contains(lateVoters, vote.Replica) && item.UnmarshalVT(vote.Proof.Item) == nil {
			ballots[vote.Replica] = decision.Ballot{Form: decision.ParseForm(item.GetVote()), Abstention: decision.ParseAbstention(item.GetVote())}
		}
	}
	if len(ballots) != len(lateVoters) {
		return nil, fmt.Errorf("votes lacks a late vote of the replicas %v, which late_voters names", lateVoters)
	}
	return ballots, nil
}

// openPolicy compiles document if it has the certified digest.
func (v *Verifier) openPolicy(document []byte, certifiedDigest claim.Digest) (*checker.Policy, error) {
	if last := v.lastPolicy.Load(); last != nil && last.GetDigest() == certifiedDigest && bytes.Equal(last.GetDocument(), document) {
		return last, nil
	}
	if digest, err := evidence.HashPolicy(document); err != nil || digest != certifiedDigest {
		return nil, errors.Join(errors.New("policy does not match the certified policy_digest"), err)
	}
	policy, err := checker.ParseAdoptedPolicy(document)
	v.lastPolicy.Store(policy)
	return policy, err
}

// rebuildInput returns the input of the decision rule that the certified votes_digest commits to.
// membership is that of the decision.
func (v *Verifier) rebuildInput(bundle *AuditBundle, membership *cluster.Membership, memberships []*cluster.Membership) (decision.Input, error) {
	decided, inputs, replicaCount := &bundle.Result.Decision, &bundle.Inputs, membership.GetSize()
	if len(inputs.Standings) != replicaCount || len(inputs.Awaited) != replicaCount {
		return decision.Input{}, fmt.Errorf("inputs.standings and inputs.awaited must each have %d elements", replicaCount)
	}
	input := decision.Input{Ballots: make([]decision.Ballot, replicaCount), Expired: inputs.Expired, SupportMargin: decision.SupportMargin(inputs.Caution)}
	input.KeepsAllBallots = decided.KeepsAllBallots()
	for replica := range input.Ballots {
		if (inputs.Standings[replica] == decision.NonVoting) == membership.GetVoters().Contains(replica) {
			return decision.Input{}, fmt.Errorf("inputs.standings[%d] contradicts the membership of epoch %d", replica, membership.Epoch)
		}
		input.Ballots[replica] = decision.Ballot{Status: inputs.Standings[replica], Awaited: inputs.Awaited[replica]}
	}
	if err := input.SetCorrelatedPairs(inputs.CorrelatedPairs); err != nil {
		return decision.Input{}, fmt.Errorf("inputs: %w", err)
	}
	for _, vote := range bundle.ListBallots() {
		if vote.Replica < 0 || !membership.GetVoters().Contains(vote.Replica) {
			return decision.Input{}, fmt.Errorf("the bundle has a vote of replica %d, which is no voter of epoch %d", vote.Replica, membership.Epoch)
		}
	}
	subject := bundle.History.ExtendSubject(claim.ComputeSubject(decided.ClaimDigest, decided.Attempt, decided.PolicyDigest))
	firstVotes, err := v.verifyAuditVotes("votes", bundle.Votes, subject, memberships)
	if err != nil {
		return decision.Input{}, err
	}
	secondVotes, err := v.verifyAuditVotes("second_votes", bundle.SecondVotes, subject, memberships)
	if err != nil {
		return decision.Input{}, err
	}
	digests := make([]decision.BallotDigests, replicaCount)
	incarnations := make([]uint64, replicaCount)
	for index, vote := range firstVotes {
		first := &bundle.Votes[index]
		isOwedLate := vote.Ordinal == decision.LateOrdinal && first.Late && decided.AcceptsLateBallots()
		if decided.RulesVersion != 0 && vote.Ordinal > decision.FirstOrdinal && !isOwedLate {
			return decision.Input{}, fmt.Errorf("votes[%d] has ordinal %d, so it is not a first ballot", index, vote.Ordinal)
		}
		digests[first.Replica].First, incarnations[first.Replica] = sha256.Sum256(first.Proof.Item), first.Proof.Header.Incarnation
		if ballot := &input.Ballots[first.Replica]; !first.Late {
			ballot.Cast, ballot.Form, ballot.Abstention = true, decision.ParseForm(vote), decision.ParseAbstention(vote)
		}
	}
	for index, vote := range secondVotes {
		second := &bundle.SecondVotes[index]
		ballot := &input.Ballots[second.Replica]
		if vote.Ordinal != decision.SecondOrdinal || !bytes.Equal(vote.Context, digests[second.Replica].First[:]) ||
			second.Proof.Header.Incarnation != incarnations[second.Replica] || !second.Late && !ballot.Cast {
			return decision.Input{}, fmt.Errorf("second_votes[%d] is not a second ballot that follows the first ballot of replica %d", index, second.Replica)
		}
		if !second.Late {
			ballot.SecondCast, ballot.SecondForm = true, decision.ParseForm(vote)
			digests[second.Replica].Second = sha256.Sum256(second.Proof.Item)
		}
	}
	if decision.ComputeVotesDigest(input, digests) != decided.VotesDigest {
		return decision.Input{}, errors.New("the votes that are not late and the inputs do not match the certified votes_digest")
	}
	if decided.SupportsFinalization() {
		err = setWaivers(&input, decided, decided.Waived)
	}
	return input, err
}

// verifyAuditVotes returns the signed vote of each element of the bundle's member that has name.
func (v *Verifier) verifyAuditVotes(name string, auditVotes []AuditVote, subject claim.Digest, memberships []*cluster.Membership) ([]*wire.Vote, error) {
	votes := make([]*wire.Vote, len(auditVotes))
	for index := range auditVotes {
		if index > 0 && auditVotes[index].Replica <= auditVotes[index-1].Replica {
			return nil, fmt.Errorf("%s[%d] repeats a replica or is out of replica order", name, index)
		}
		var err error
		if votes[index], err = v.verifyAuditVote(&auditVotes[index], subject, memberships); err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", name, index, err)
		}
	}
	return votes, nil
}

func (v *Verifier) verifyAuditVote(auditVote *AuditVote, subject claim.Digest, memberships []*cluster.Membership) (*wire.Vote, error) {
	membership, err := selectEpoch(memberships, auditVote.Proof.Header.Epoch)
	if err != nil {
		return nil, err
	}
	vote, err := v.votes.VerifyVote(&auditVote.Proof, auditVote.Replica, membership)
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
	if !reflect.DeepEqual(stated, evidence.NewAnswer(vote)) {
		return nil, errors.New("answer differs from the signed vote")
	}
	if auditVote.RationaleBytes != nil && (auditVote.Rationale != nil || utf8.Valid(auditVote.RationaleBytes)) {
		return nil, errors.New("rationale_base64 is only for a reply that is not valid UTF-8")
	}
	reply := auditVote.RationaleBytes
	if text := auditVote.Rationale; text != nil {
		// Sum256 only reads its argument, and GetRationale would copy the reply.
		reply = unsafe.Slice(unsafe.StringData(*text), len(*text))
	}
	if auditVote.Rationale != nil || reply != nil {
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
