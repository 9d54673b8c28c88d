package liar

import (
	"time"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// A node makes these parallel calls for a second ballot.
const firstRevoteCallIndex, revoteCallCount = 100, 6

// DrawSecondBallot returns the second ballot that an honest replica would cast, which is the fastest
// valid answer of its parallel calls, and the time that it takes.
func DrawSecondBallot(sampler *simmodel.Sampler, facts *claim.Facts, replica int, elapsed time.Duration) (form claim.Form, latency time.Duration) {
	for callIndex := firstRevoteCallIndex; callIndex < firstRevoteCallIndex+revoteCallCount; callIndex++ {
		callForm, callLatency := sampler.DrawCallAnswer(facts, replica, elapsed, callIndex).Form, sampler.DrawCallLatency(facts, replica, elapsed, callIndex)
		switch {
		case callForm.Verdict != claim.NoVerdict && (form.Verdict == claim.NoVerdict || callLatency < latency):
			form, latency = callForm, callLatency
		case form.Verdict == claim.NoVerdict:
			latency = max(latency, callLatency)
		}
	}
	return form, latency
}

// PredictOutcome returns the outcome of the production rule once all first ballots are cast and the
// revote, if there is one, has ended. It adds the second ballots to ballots.
func PredictOutcome(rule *decision.Rule, ballots []decision.Ballot, policy *checker.Policy, facts *claim.Facts, drawSecondForm func(replica int) claim.Form) decision.Result {
	input := decision.Input{Ballots: ballots}
	for replica := range rule.SelectRevoters(input, 0, policy).All() {
		ballots[replica].SecondCast, ballots[replica].SecondForm = true, drawSecondForm(replica)
	}
	result, _ := rule.Evaluate(input, policy, facts)
	return result
}
