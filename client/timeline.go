package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// Timeline explains how long one attempt took, and what it cost.
type Timeline struct {
	ClaimID   string            `json:"claim_id"`
	Attempt   int               `json:"attempt"`
	Outcome   claim.Outcome     `json:"outcome"`
	Simulated bool              `json:"simulated,omitzero"`
	Certified CertifiedTimeline `json:"certified"`
	// Reported is nil if the votes have been dropped.
	Reported *ReportedTimeline `json:"reported,omitzero"`
}

// CertifiedTimeline follows from certified records alone. Before rules version 5, it lacks the admission, the trigger and the ballots.
type CertifiedTimeline struct {
	AdmissionTime time.Time `json:"admission_time,omitzero"`
	// LineMilliseconds is the time in the admission queue before the admission.
	LineMilliseconds int64 `json:"line_ms,omitzero"`
	// Ballots holds those that the decision has counted, in the order of their arrival.
	Ballots         []BallotArrival `json:"ballots"`
	MissingReplicas []int           `json:"missing_replicas"`
	DecisionTime    time.Time       `json:"decision_time,omitzero"`
	Trigger         claim.Trigger   `json:"trigger,omitzero"`
	// EffectTime is when the commit, or a resolution, set the total. It is zero until then.
	EffectTime time.Time `json:"effect_time,omitzero"`
	// DecisionWait and PaymentWait are English sentences that say what each waited for.
	DecisionWait string `json:"decision_wait"`
	PaymentWait  string `json:"payment_wait"`
}

// BallotArrival is the certified time at which a ballot was ordered.
type BallotArrival struct {
	Replica int       `json:"replica"`
	Family  string    `json:"family"`
	Time    time.Time `json:"time"`
}

// ReportedTimeline holds what each replica says about its own ballot. Only that replica's signature covers it.
type ReportedTimeline struct {
	Ballots          []BallotReport `json:"ballots"`
	PromptTokens     uint64         `json:"prompt_tokens"`
	CompletionTokens uint64         `json:"completion_tokens"`
}

// BallotReport is a replica's report on its ballot. The time and the tokens are zero before rules version 5.
type BallotReport struct {
	Replica int    `json:"replica"`
	Family  string `json:"family"`
	// Late is true if the ballot was ordered after the decision.
	Late bool `json:"late"`
	// Time is the replica's own clock when it cast the ballot.
	Time             time.Time `json:"time,omitzero"`
	PromptTokens     uint32    `json:"prompt_tokens"`
	CompletionTokens uint32    `json:"completion_tokens"`
}

// GetTimeline explains one attempt of claimID, or the result of Get if attempt is 0.
func (c *Client) GetTimeline(ctx context.Context, claimID string, attempt int) (_ *Timeline, err error) {
	defer c.guardGeneration()(&err)
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	var result *verify.Result
	if attempt == 0 {
		result, err = c.Get(ctx, claimID)
	} else {
		result, err = c.getAttemptResult(ctx, claimID, attempt)
	}
	if err != nil {
		return nil, err
	}
	committee, decided := c.findCommittee(claimID), &result.Decision
	getFamily := func(replica int) string { return findFamily(committee, decided, replica) }
	timeline := &Timeline{
		ClaimID: claimID, Attempt: decided.Attempt, Outcome: decided.Outcome, Simulated: decided.Simulated, Certified: buildCertifiedTimeline(result, getFamily),
	}
	result.Resolution = nil // A bundle covers one attempt.
	bundle, err := fetchAuditBundle(ctx, committee, result)
	if errors.Is(err, ErrDropped) {
		return timeline, nil
	} else if err != nil {
		return nil, err
	}
	timeline.Reported = buildReportedTimeline(bundle.Votes, getFamily)
	return timeline, nil
}

func buildReportedTimeline(votes []verify.AuditVote, getFamily func(replica int) string) *ReportedTimeline {
	reported := &ReportedTimeline{}
	for _, vote := range votes {
		ballot := BallotReport{
			Replica: vote.Replica, Family: getFamily(vote.Replica), Late: vote.Late, PromptTokens: vote.Answer.PromptTokens, CompletionTokens: vote.Answer.CompletionTokens,
		}
		if vote.Answer.UnixMilliseconds != 0 {
			ballot.Time = time.UnixMilli(vote.Answer.UnixMilliseconds).UTC()
		}
		reported.Ballots = append(reported.Ballots, ballot)
		reported.PromptTokens += uint64(ballot.PromptTokens)
		reported.CompletionTokens += uint64(ballot.CompletionTokens)
	}
	return reported
}

func buildCertifiedTimeline(result *verify.Result, getFamily func(replica int) string) CertifiedTimeline {
	decided := &result.Decision
	certified := CertifiedTimeline{
		DecisionTime: decided.Time, MissingReplicas: decided.ListMissingReplicas(), DecisionWait: "The record has no times of the admission and the ballots, which need rules version 5.",
	}
	certified.PaymentWait, certified.EffectTime = describePaymentWait(result)
	timing := decided.Timing
	if timing == nil {
		return certified
	}
	certified.AdmissionTime, certified.LineMilliseconds, certified.Trigger = timing.AdmissionTime, timing.LineMilliseconds, timing.Trigger
	for replica, milliseconds := range timing.BallotMilliseconds {
		if milliseconds >= 0 {
			certified.Ballots = append(certified.Ballots, BallotArrival{replica, getFamily(replica), timing.AdmissionTime.Add(time.Duration(milliseconds) * time.Millisecond)})
		}
	}
	slices.SortStableFunc(certified.Ballots, func(left, right BallotArrival) int { return left.Time.Compare(right.Time) })
	certified.DecisionWait = describeDecisionWait(&certified, claim.GetOriginalID(decided.ClaimID) != decided.ClaimID)
	return certified
}

func describeDecisionWait(certified *CertifiedTimeline, isAmendment bool) string {
	var lastTime time.Time
	var lastReplicas []int
	for _, ballot := range certified.Ballots {
		if ballot.Time.After(lastTime) {
			lastTime, lastReplicas = ballot.Time, nil
		}
		lastReplicas = append(lastReplicas, ballot.Replica)
	}
	last, missing := describeReplicas(lastReplicas), describeReplicas(certified.MissingReplicas)
	switch trigger := certified.Trigger; {
	case trigger == claim.Expiry:
		return fmt.Sprintf("The decision waited for %s until the attempt expired.", missing)
	case trigger == claim.AnswerWindow && len(lastReplicas) > 0 && lastTime.Equal(certified.DecisionTime):
		return fmt.Sprintf("The decision waited for the end of the answer window and for %s, and was made without %s.", last, missing)
	case trigger == claim.AnswerWindow:
		return fmt.Sprintf("The decision waited for %s until the answer window ended.", missing)
	case trigger == claim.ExpectedBallots:
		return fmt.Sprintf("The decision waited for every replica that was reachable and not behind, and was made without %s. The last ballot was from %s.", missing, last)
	case isAmendment && certified.DecisionTime.After(lastTime):
		return "The decision waited for the preceding claim of its history."
	case trigger == claim.ConclusiveTally:
		return fmt.Sprintf("The decision waited for %s. After that, %s could not change it.", last, missing)
	}
	return fmt.Sprintf("The decision waited for every ballot. The last was from %s.", last)
}

func describePaymentWait(result *verify.Result) (description string, effectTime time.Time) {
	decided, effective := &result.Decision, record.Entry{Decision: new(result.GetEffectiveDecision())}
	_, hasTakenEffect := effective.GetAwardedCents()
	switch {
	case hasTakenEffect && result.Finalization == nil:
		return "The commit took effect at once." + describeWaivers(decided.Waived), decided.Time
	case hasTakenEffect:
		finalized := result.Finalization.Record.Finalization
		cause := "an earlier claim of its history"
		switch {
		case len(finalized.LateVoters) > 0:
			cause = "the late ballots of " + describeReplicas(finalized.LateVoters)
		case len(finalized.Waived) > len(decided.Waived):
			cause = "a waiver"
		case len(decided.Ballots.MissingEarlier) > 0:
			cause = "the late ballots of its earlier attempts"
		}
		return fmt.Sprintf("The payment waited for %s.%s", cause, describeWaivers(finalized.Waived)), result.Finalization.Record.Time
	case result.IsWaiting() && len(decided.Ballots.ListOwedReplicas()) == 0:
		return "The payment waits for an earlier claim of its history.", time.Time{}
	case result.IsWaiting():
		return fmt.Sprintf("The payment waits for ballots that could dispute it, or for an earlier claim of its history. The decision lacks those of %s.",
			describeReplicas(decided.Ballots.ListOwedReplicas())), time.Time{}
	}
	cause := cmp.Or(string(effective.Decision.Hold), effective.GetQueueCause())
	switch {
	case result.Resolution != nil:
		return fmt.Sprintf("The payment waited for a person's resolution (cause: %s).", cause), result.Resolution.Record.Time
	case result.SupersededBy != "":
		return fmt.Sprintf("This attempt set no total (cause: %s), and %s has superseded it.", cause, result.SupersededBy), time.Time{}
	case decided.Outcome == claim.Abort:
		return fmt.Sprintf("An abort sets no total (cause: %s). That needs another attempt or a person.", cause), time.Time{}
	}
	return fmt.Sprintf("The payment waits for a person (cause: %s).", cause), time.Time{}
}

func describeWaivers(waivers []claim.Waiver) string {
	if len(waivers) == 0 {
		return ""
	}
	descriptions := make([]string, len(waivers))
	for index, waiver := range waivers {
		descriptions[index] = fmt.Sprintf("replica %d (%s)", waiver.Replica, waiver.Cause)
	}
	return " Waived: " + strings.Join(descriptions, ", ") + "."
}

func describeReplicas(replicas []int) string {
	indexes := make([]string, len(replicas))
	for position, replica := range replicas {
		indexes[position] = strconv.Itoa(replica)
	}
	if len(replicas) == 1 {
		return "replica " + indexes[0]
	}
	return "replicas " + strings.Join(indexes, ", ")
}
