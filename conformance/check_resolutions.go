package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
)

// attachHistory returns a copy of submitted with the terms of its original, which the rules can read.
func (c *checker) attachHistory(submitted *claim) *claim {
	extended := *submitted
	if history := c.histories[getOriginalID(submitted.ID)]; len(history) > 0 && c.contents[history[0].ClaimDigest] != nil {
		extended.History.Original = c.contents[history[0].ClaimDigest].claim.getTerms()
	}
	return &extended
}

// hasErasedNote reports whether o has returned a resolution without the note that tells it from an otherwise equal request.
func (c *checker) hasErasedNote(o *operation) bool {
	return len(o.entries) == 1 && o.entries[0].NoteDigest != "" && o.entries[0].noteText == "" && c.erasures[getOriginalID(o.ClaimID)] != nil
}

// findUnansweredNote returns the note of a request that has never had a final answer and that explains the resolution e.
func (c *checker) findUnansweredNote(e *entry) string {
	isAnswered := map[string]bool{}
	for _, o := range c.operations {
		if o.Kind == kindResolve && slices.Contains([]int{http.StatusOK, http.StatusConflict, http.StatusUnprocessableEntity}, o.Status) && !c.hasErasedNote(o) {
			isAnswered[o.Resolution.Note] = true
		}
	}
	for _, o := range c.operations {
		if o.Kind == kindResolve && o.ClaimID == e.ClaimID && !isAnswered[o.Resolution.Note] && c.verifyResolution(e, o) == nil {
			return o.Resolution.Note
		}
	}
	return ""
}

// checkResolutions checks each resolution against its request, and each response against the log.
func (c *checker) checkResolutions() {
	requests, records, textsByDigest := map[string]*operation{}, map[string]*entry{}, map[string]string{}
	for _, o := range c.operations {
		for _, e := range o.entries {
			if e.noteText != "" {
				textsByDigest[e.NoteDigest] = e.noteText
			}
		}
		if o.Kind == kindResolve {
			requests[o.Resolution.Note] = o
		}
	}
	for _, e := range c.log {
		if e.Kind == recordResolution {
			text := cmp.Or(e.Note, textsByDigest[e.NoteDigest])
			if text == "" {
				text = c.findUnansweredNote(e)
			}
			c.assertTrue(promiseResolutions, e.Note == "" || e.RulesVersion < 5, "resolution at index %d holds its note", e.index)
			err := c.verifyResolution(e, requests[text])
			c.assertTrue(promiseResolutions, err == nil && records[text] == nil, "resolution at index %d is repeated or invalid: %v", e.index, err)
			records[text] = e
			c.counts["resolution by "+cmp.Or(e.Action, "own answer")]++
		}
	}
	for _, o := range c.operations {
		if o.Kind != kindResolve {
			continue
		}
		recorded := records[o.Resolution.Note]
		switch o.Status {
		case http.StatusOK:
			c.assertTrue(promiseResolutions, recorded != nil && haveSameIndexes(o.entries, []*entry{recorded}) ||
				recorded == nil && c.hasErasedNote(o) && c.verifyResolution(o.entries[0], o) == nil, "%v returned another record", o)
		case http.StatusConflict:
			history := c.histories[getOriginalID(o.ClaimID)]
			// The newest record can be the finalization of a claim that an amendment has followed.
			isJustified := len(history) > o.Resolution.ExpectedSequence || o.Resolution.Claim == nil && findNewestClaim(history).ClaimID != o.ClaimID
			if o.code == "payout_decrease" {
				isJustified = c.isUnconfirmedDecrease(o) || c.mayCancelWaitingPayout(o)
			}
			c.assertTrue(promiseResolutions, recorded == nil && isJustified, "%v took effect, or was refused without that cause", o)
		case http.StatusBadRequest, http.StatusGone:
			c.assertTrue(promiseResolutions, recorded == nil, "%v took effect", o)
		case http.StatusUnprocessableEntity:
			c.assertTrue(promiseResolutions, recorded == nil && slices.ContainsFunc(c.policies, func(p *policy) bool {
				_, err := c.checkResolutionAnswer(o, p, 0)
				return err != nil
			}), "%v took effect, or passes the policy", o)
		}
	}
}

// isUnconfirmedDecrease reports whether the own answer of o lowers the total without allow_decrease.
func (c *checker) isUnconfirmedDecrease(o *operation) bool {
	request := o.Resolution
	return request.Action == "" && !request.AllowDecrease && request.PayoutCents < computeAwardedCents(c.getPrefix(o.ClaimID, request.ExpectedSequence))
}

// mayCancelWaitingPayout reports whether o lacks allow_decrease, and a higher payout or suggested payout than its own awaits ballots.
func (c *checker) mayCancelWaitingPayout(o *operation) bool {
	request := o.Resolution
	return !request.AllowDecrease && slices.ContainsFunc(applyFinalizations(c.getPrefix(o.ClaimID, request.ExpectedSequence)), func(e *entry) bool {
		cents, _ := e.getProposedCents()
		return e.Hold == awaitingBallots && max(cents, e.SuggestedCents) > request.PayoutCents
	})
}

// cancelsWaitingPayout reports whether the own answer of o lacks allow_decrease, and is below the payout of the history's newest commit,
// which only awaits ballots: each commit before it has taken effect or waits too, and each abort with dissent is one that it repeats.
func (c *checker) cancelsWaitingPayout(o *operation) bool {
	request := o.Resolution
	for _, e := range slices.Backward(applyFinalizations(c.getPrefix(o.ClaimID, request.ExpectedSequence))) {
		if e.Outcome != abort {
			cents, _ := e.getProposedCents()
			return request.Action == "" && !request.AllowDecrease && e.Hold == awaitingBallots && cents > request.PayoutCents &&
				!c.followsLastingDissent(e, request.ExpectedSequence)
		}
	}
	return false
}

// isOverturnPolicy reports whether the overturn e has the current policy. From version 6 it may have that of an earlier decision
// with its terms and facts, if the current policy declares other facts.
func (c *checker) isOverturnPolicy(e *entry, overturn *claim) bool {
	changeCount := 0
	for _, earlier := range c.log {
		if earlier.index < e.index && earlier.getAppliedCommand().Action == "set_policy" {
			changeCount++
		}
	}
	current := c.policies[min(changeCount, len(c.policies)-1)]
	return e.PolicyDigest == current.digest || e.RulesVersion >= 6 && !current.acceptsFacts(overturn.Facts) &&
		slices.ContainsFunc(c.getPrefix(e.ClaimID, e.Sequence-1), func(repeated *entry) bool {
			sent := c.contents[repeated.ClaimDigest]
			return repeated.PolicyDigest == e.PolicyDigest && (repeated.Kind == recordResolution && repeated.Terms == overturn.getTerms() ||
				sent != nil && sent.claim.getTerms() == overturn.getTerms() && maps.Equal(sent.claim.Facts, overturn.Facts))
		})
}

// findNewestClaim returns the last record of prefix that is a decision, as finalized, or a resolution.
func findNewestClaim(prefix []*entry) *entry {
	for _, e := range slices.Backward(applyFinalizations(prefix)) {
		if e.Kind != recordLateDissent {
			return e
		}
	}
	return &entry{}
}

// checkResolutionAnswer returns the claim that request o resolves, or an error if p or a committed
// verdict forbids its answer. rulesVersion is that of the resolution's record, or 0 if it has none.
func (c *checker) checkResolutionAnswer(o *operation, p *policy, rulesVersion int) (*claim, error) {
	prefix := c.getPrefix(o.ClaimID, o.Resolution.ExpectedSequence)
	if len(prefix) == 0 {
		return nil, errors.New("the history is empty")
	}
	previous, resolved := findNewestClaim(prefix), o.Resolution.Claim
	isOpen := previous.Outcome == abort || previous.Hold != "" || prefix[len(prefix)-1].Kind == recordLateDissent
	if resolved == nil {
		isVerdictAllowed := previous.Verdict == o.Resolution.Verdict || o.Resolution.Verdict == "deny" && max(rulesVersion, previous.RulesVersion) >= 5
		sent := c.contents[previous.ClaimDigest]
		if sent == nil || previous.ClaimID != o.ClaimID || previous.PolicyDigest != p.digest ||
			!isOpen && (previous.Outcome != verdictCommit || o.Resolution.Action == "" && !isVerdictAllowed) {
			return nil, fmt.Errorf("index %d is no abort, disputed commit or matching verdict commit of this claim and policy", previous.index)
		}
		if o.Resolution.Action == "" && o.Resolution.Verdict == "approve" && previous.Verdict == "deny" && !prefix[len(prefix)-1].needsPerson() {
			return nil, fmt.Errorf("index %d is a denial that is not in the queue", previous.index)
		}
		resolved = sent.claim
	} else if slices.ContainsFunc(prefix, func(e *entry) bool { return e.ClaimID == o.ClaimID }) {
		return nil, errors.New("the overturn reuses a claim ID")
	}
	if o.Resolution.Action != "" {
		return resolved, nil
	}
	return resolved, p.checkAnswer(c.attachHistory(resolved), o.Resolution.answer, false)
}

func (c *checker) verifyResolution(e *entry, o *operation) error {
	p := c.findPolicy(e.PolicyDigest)
	if o == nil || p == nil {
		return errors.New("it has no request or an unknown policy")
	}
	resolved, err := c.checkResolutionAnswer(o, p, e.RulesVersion)
	if err != nil {
		return err
	}
	if request := o.Resolution; e.ClaimID != o.ClaimID || e.Sequence != request.ExpectedSequence+1 || e.Action != request.Action ||
		e.PayoutCents == nil || !hasRequestedAnswer(e, request, c.getPrefix(o.ClaimID, request.ExpectedSequence)) ||
		e.RulesVersion >= 3 && c.isUnconfirmedDecrease(o) || e.RulesVersion >= 6 && c.cancelsWaitingPayout(o) ||
		e.ClaimDigest != resolved.computeDigest() || e.Submitter.TokenName == "" {
		return fmt.Errorf("record %s differs from its request or names no token", e.leaf)
	}
	if o.Resolution.Claim != nil && !c.isOverturnPolicy(e, resolved) {
		return fmt.Errorf("the overturn has the outdated policy %s", e.PolicyDigest)
	}
	return nil
}

// hasRequestedAnswer reports whether resolution e, which follows prefix, has the answer that request stands for.
func hasRequestedAnswer(e *entry, request *resolutionRequest, prefix []*entry) bool {
	totalCents, _ := e.getProposedCents()
	switch held := findNewestClaim(prefix); request.Action {
	case actionKeep:
		return totalCents == computeAwardedCents(prefix)
	case actionAccept:
		heldCents, isSet := held.getProposedCents()
		return held.Hold != "" && isSet && totalCents == heldCents && e.Verdict == held.Verdict && slices.Equal(e.ReasonCodes, held.ReasonCodes)
	}
	return e.Verdict == request.Verdict && *e.PayoutCents == request.PayoutCents && slices.Equal(e.ReasonCodes, request.ReasonCodes)
}
