package evaluation

import (
	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// FamilyErrors describes the first answers of one family, or those of the candidate.
type FamilyErrors struct {
	AnswerCount    int `json:"answer_count"`
	DivergentCount int `json:"divergent_count"`
	// ClaimCount is the number of claims that a member answered. On SharedErrorCount of them, most of
	// the answering members gave the same wrong answer.
	ClaimCount       int `json:"claim_count"`
	SharedErrorCount int `json:"shared_error_count"`
	// Overlaps is indexed by the name of another family.
	Overlaps map[string]*ErrorOverlap `json:"overlaps"`
}

// ErrorOverlap compares the shared errors of two families on the claims that both answered.
type ErrorOverlap struct {
	ClaimCount      int `json:"claim_count"`
	OwnErrorCount   int `json:"own_error_count"`
	OtherErrorCount int `json:"other_error_count"`
	BothWrongCount  int `json:"both_wrong_count"`
	SameAnswerCount int `json:"same_answer_count"`
}

// ComputeExpectedCount returns the BothWrongCount that independent errors would give.
func (o *ErrorOverlap) ComputeExpectedCount() float64 {
	return float64(o.OwnErrorCount) * float64(o.OtherErrorCount) / float64(o.ClaimCount)
}

// scoredClaim holds the right answer to one claim, and what the recorded families answered.
type scoredClaim struct {
	policy             *checker.Policy
	truth              claim.Form
	ignoresReasonCodes bool
	// sharedErrors has an entry for each family that answered: its shared wrong answer, or nil.
	sharedErrors map[string]*claim.Form
}

// addAnswers counts a family's answers to one claim, and returns their shared wrong answer, or nil.
func (e *FamilyErrors) addAnswers(scored *scoredClaim, answers []claim.Form) (sharedError *claim.Form) {
	e.ClaimCount++
	e.AnswerCount += len(answers)
	for index := range answers {
		if scored.ignoresReasonCodes {
			answers[index].ReasonCodes = nil
		}
	}
	for _, answer := range answers {
		if decision.Agree(&answer, &scored.truth, scored.policy) {
			continue
		}
		e.DivergentCount++
		supporterCount := 0
		for _, other := range answers {
			if decision.Agree(&answer, &other, scored.policy) && !decision.Agree(&other, &scored.truth, scored.policy) {
				supporterCount++
			}
		}
		if sharedError == nil && 2*supporterCount > len(answers) {
			sharedError = &answer
			e.SharedErrorCount++
		}
	}
	return sharedError
}

// addOverlap compares the shared errors of this family and of otherFamily on one claim.
func (e *FamilyErrors) addOverlap(scored *scoredClaim, own *claim.Form, otherFamily string) {
	if e.Overlaps == nil {
		e.Overlaps = map[string]*ErrorOverlap{}
	}
	if e.Overlaps[otherFamily] == nil {
		e.Overlaps[otherFamily] = &ErrorOverlap{}
	}
	overlap, other := e.Overlaps[otherFamily], scored.sharedErrors[otherFamily]
	overlap.ClaimCount++
	if own != nil {
		overlap.OwnErrorCount++
	}
	if other != nil {
		overlap.OtherErrorCount++
	}
	if own != nil && other != nil {
		overlap.BothWrongCount++
		if decision.Agree(own, other, scored.policy) {
			overlap.SameAnswerCount++
		}
	}
}
