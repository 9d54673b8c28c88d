package evaluation

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"reflect"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// catalogueCheck stands for the checks of the reason codes, which are not rules. No rule has this name.
const catalogueCheck = "(reason codes)"

// PolicyReport says how a candidate policy would have decided the claims of an export.
type PolicyReport struct {
	DecisionCount int `json:"decision_count"`
	// SkippedCount is the number of decisions whose claim is not in the export.
	SkippedCount int `json:"skipped_count"`
	// UnknownVoteCount is the number of answers that the recorded policy rejected. Only their abstentions
	// are recorded, so they abstain here too, although the candidate might accept them.
	UnknownVoteCount int `json:"unknown_vote_count"`
	// Failures is indexed by rule, and Refusals, which counts claims, by the invalid field.
	Failures map[string]*RuleFailures `json:"failures"`
	Refusals map[string]int           `json:"refusals"`
	Changes  []Change                 `json:"changes"`
}

// RuleFailures counts the recorded answers that one rule rejects, and their claims.
type RuleFailures struct {
	ClaimCount int `json:"claim_count"`
	VoteCount  int `json:"vote_count"`
	// FirstClaimID and FirstError describe the first failure.
	FirstClaimID string `json:"first_claim_id"`
	FirstError   string `json:"first_error"`
}

// Refused is the outcome of a claim that the candidate's declared facts would not admit.
const Refused claim.Outcome = "refused"

// Outcome is the part of a decision, after its finalization, that a policy can change.
type Outcome struct {
	Outcome claim.Outcome `json:"outcome"`
	claim.Form
	AbortReason claim.AbortReason `json:"abort_reason,omitzero"`
	Hold        claim.Hold        `json:"hold,omitzero"`
}

func (o Outcome) buildDecision() *claim.Decision {
	decided := &claim.Decision{Outcome: o.Outcome, Verdict: o.Verdict, ReasonCodes: o.ReasonCodes}
	if o.Outcome == claim.SemanticCommit {
		decided.PayoutCents = &o.PayoutCents
	}
	return decided
}

// Change is an attempt that the candidate would decide differently.
type Change struct {
	ClaimID     string   `json:"claim_id"`
	Attempt     int      `json:"attempt"`
	Recorded    Outcome  `json:"recorded"`
	Candidate   Outcome  `json:"candidate"`
	FailedRules []string `json:"failed_rules,omitempty"`
}

// ReplayPolicy applies the checker and the decision rule of candidate to the recorded votes in export.
func ReplayPolicy(candidate *checker.Policy, export io.Reader) (_ *PolicyReport, err error) {
	report := &PolicyReport{Failures: map[string]*RuleFailures{}, Refusals: map[string]int{}}
	histories, policies, aborts := historyStates{}, recordedPolicies{}, abortSeriesByID{}
	report.SkippedCount, err = visitAudits(export, histories, func(audit *verify.AuditBundle, families []string) error {
		recordedPolicy, err := policies.loadPolicy(audit)
		if err != nil {
			return err
		}
		return report.addDecision(candidate, recordedPolicy, audit, families, histories.getPriorState(audit), aborts)
	})
	return report, err
}

func (r *PolicyReport) addDecision(
	candidate, recordedPolicy *checker.Policy, audit *verify.AuditBundle, families []string, prior record.HistoryState, aborts abortSeriesByID,
) error {
	r.DecisionCount++
	decided, facts := new(audit.Result.GetEffectiveDecision()), audit.Claim.GetFacts()
	change := Change{ClaimID: decided.ClaimID, Attempt: decided.Attempt, Recorded: Outcome{decided.Outcome, decided.GetForm(), decided.AbortReason, decided.Hold}}
	if invalid, isRefused := errors.AsType[*claim.FieldError](candidate.ValidateFacts(facts.DeclaredFacts)); isRefused {
		r.Refusals[invalid.Field]++
		change.Candidate.Outcome = Refused
		r.Changes = append(r.Changes, change)
		return nil
	}
	var committee cluster.Membership
	for _, family := range families {
		replica := cluster.Replica{Family: family}
		if family == "" {
			replica.Role = cluster.Removed
		}
		committee.Replicas = append(committee.Replicas, replica)
	}
	rule, err := decision.NewRule(committee.GetFamilyIndexes())
	if err != nil {
		return err
	}
	forms, failedRules := r.checkVotes(candidate, audit, &facts)
	replay := attemptReplay{audit: audit, rule: rule, policy: candidate, recordedPolicy: recordedPolicy, forms: forms}
	recordedReplay := replay
	recordedReplay.policy, recordedReplay.forms = recordedPolicy, map[*verify.AuditVote]claim.Form{}
	for _, vote := range audit.ListBallots() {
		recordedReplay.forms[vote] = getVoteForm(vote)
	}
	if series := aborts.takeSeries(audit, facts, families, prior.HasOpenDissent); series != nil {
		replay.aborts, recordedReplay.aborts, prior.HasOpenDissent = series.candidate, series.recorded, series.hasPriorDissent
		if !decided.IsCommit() {
			series.candidate, series.recorded = replay.appendAbort(committee.GetFamilyIndexes()), recordedReplay.appendAbort(committee.GetFamilyIndexes())
			aborts[decided.ClaimID] = series
		}
	}
	outcome, err := replay.replayVotes(&facts)
	if err != nil {
		return err
	}
	// An earlier record of the history can also make a commit wait, which no replay of its own votes shows.
	// Nor does a record have the times of an abort's late ballots.
	var baseline Outcome
	if decided.IsOpen() || decided.IsCommit() && replay.aborts != nil {
		if baseline, err = recordedReplay.replayVotes(&facts); err != nil || reflect.DeepEqual(baseline, outcome) {
			return err
		}
	}
	outcome.Hold = cmp.Or(outcome.Hold, findCandidateHold(prior, decided, outcome, baseline.Hold == claim.EarlierDissent))
	if outcome.Outcome != decided.Outcome || outcome.Hold != decided.Hold || outcome.AbortReason != decided.AbortReason || !decision.Agree(&outcome.Form, &change.Recorded.Form, candidate) {
		change.Candidate, change.FailedRules = outcome, failedRules
		r.Changes = append(r.Changes, change)
	}
	return nil
}

// checkVotes returns the answers that candidate accepts, and the rules that reject any other.
func (r *PolicyReport) checkVotes(candidate *checker.Policy, audit *verify.AuditBundle, facts *claim.Facts) (map[*verify.AuditVote]claim.Form, []string) {
	forms, failedRules := map[*verify.AuditVote]claim.Form{}, map[string]bool{}
	for _, vote := range audit.ListBallots() {
		if vote.Answer.FailedRule != "" || vote.Answer.FailedRuleError != "" {
			r.UnknownVoteCount++
		}
		form := getVoteForm(vote)
		if form.Verdict == claim.NoVerdict {
			continue
		}
		form.ReasonCodes = resolveCodes(candidate, form.ReasonCodes)
		err := candidate.Check(facts, form)
		if err == nil {
			forms[vote] = form
			continue
		}
		name := catalogueCheck
		if failure, isRule := errors.AsType[*checker.RuleError](err); isRule {
			name = failure.Rule
		}
		if r.Failures[name] == nil {
			r.Failures[name] = &RuleFailures{FirstClaimID: facts.ID, FirstError: err.Error()}
		}
		if r.Failures[name].VoteCount++; !failedRules[name] {
			r.Failures[name].ClaimCount++
			failedRules[name] = true
		}
	}
	return forms, slices.Sorted(maps.Keys(failedRules))
}

// resolveCodes applies the candidate's aliases and drops its informational codes, as the
// canonicalizer would. It keeps an unknown code, which the checker then rejects.
func resolveCodes(candidate *checker.Policy, recorded []string) (codes []string) {
	for _, text := range recorded {
		if code, isMaterial, isKnown := candidate.ResolveCode(text); !isKnown {
			codes = append(codes, text)
		} else if isMaterial {
			codes = append(codes, code)
		}
	}
	slices.Sort(codes)
	return slices.Compact(codes)
}

// buildInput returns the recorded input of the decision rule, in which a vote that is not in forms abstains.
func buildInput(audit *verify.AuditBundle, forms map[*verify.AuditVote]claim.Form, includesLateVotes bool) decision.Input {
	input := decision.Input{Expired: audit.Inputs.Expired, SupportMargin: decision.SupportMargin(audit.Inputs.Caution)}
	input.KeepsAllBallots = audit.Result.Decision.KeepsAllBallots()
	for replica, replicaStatus := range audit.Inputs.Standings {
		input.Ballots = append(input.Ballots, decision.Ballot{Status: replicaStatus, Awaited: audit.Inputs.Awaited[replica] && !includesLateVotes})
	}
	for index, vote := range audit.ListBallots() {
		switch ballot := &input.Ballots[vote.Replica]; {
		case vote.Late && !includesLateVotes:
		case index < len(audit.Votes):
			ballot.Cast, ballot.Form = true, forms[vote]
		default:
			ballot.SecondCast, ballot.SecondForm = true, forms[vote]
		}
	}
	return input
}
