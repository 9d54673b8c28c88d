package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"
)

// resolutionRequest is the body of POST /v1/claims/{id}/resolution. Its note identifies it.
type resolutionRequest struct {
	answer
	ExpectedSequence int    `json:"expected_sequence"`
	Note             string `json:"note"`
	Claim            *claim `json:"claim,omitempty"`
	Action           string `json:"action,omitempty"`
	AllowDecrease    bool   `json:"allow_decrease,omitempty"`
}

// startResolutionRace follows half of the aborts, verdict commits and holds, and 2% of the other commits,
// with two different resolutions, each sent through two gateways. They race each other, the caller's
// retry of an abort and, in a third of the cases, an amendment. Some of them fail the policy.
// A third of the races on a waiting commit are overturns.
func (w *workload) startResolutionRace(ctx context.Context, decided claim, decision *record) {
	random := rand.New(rand.NewChaCha8(hashParts(encodeUint64(w.seed), []byte(decision.ClaimDigest))))
	isOverturn := decision.Outcome == semanticCommit && decision.Hold == ""
	if random.IntN(2) > 0 || isOverturn && random.IntN(25) > 0 {
		return
	}
	isOverturn = isOverturn || decision.RulesVersion >= 6 && decision.Hold == awaitingBallots && random.IntN(3) == 0
	startAfterDelay := func(send func()) {
		delay := time.Duration(random.IntN(2)*random.IntN(150)) * time.Millisecond
		w.requests.Go(func() {
			time.Sleep(delay)
			send()
		})
	}
	createAmendment := func(label string) claim {
		amendment := decided
		amendment.ID, amendment.Attempt = fmt.Sprintf("%s~%s-%d", getOriginalID(decided.ID), label, decision.Sequence), 1
		return amendment
	}
	for adjuster := range 2 {
		body := &resolutionRequest{answer: answer{"deny", 0, []string{"EXCLUDED_PERIL"}}, ExpectedSequence: decision.Sequence,
			Note: fmt.Sprintf("<é> \"%s\" %d %d", decision.ClaimDigest, decision.Sequence, adjuster)}
		if random.IntN(3) > 0 {
			body.answer = answer{"approve", 1 + random.Int64N(decided.ClaimedCents), []string{"COVERED_LOSS"}}
		}
		_, hasAmount := decision.getProposedCents()
		switch choice := random.IntN(4); {
		case decision.RulesVersion < 3:
		case choice == 0 && !isOverturn:
			body.answer, body.Action = answer{}, actionKeep
		case choice == 1 && !isOverturn && decision.Hold != "" && hasAmount:
			body.answer, body.Action = answer{}, actionAccept
		default:
			body.AllowDecrease = choice < 3
		}
		claimID := decided.ID
		if isOverturn {
			body.Claim = new(createAmendment("overturn"))
			claimID = body.Claim.ID
		}
		for gateway := range 2 {
			startAfterDelay(func() {
				w.client.sendUntilAnswered(ctx, operation{Kind: kindResolve, Gateway: gateway, ClaimID: claimID,
					Path: "/v1/claims/" + claimID + "/resolution", Resolution: body})
				w.client.sendRequest(ctx, createRead(kindLatest, claimID, gateway+1))
			})
		}
	}
	if random.IntN(3) == 0 {
		s := submission{claim: createAmendment("race"), purpose: "racing_amendment", gateway: random.IntN(2)}
		startAfterDelay(func() { w.postClaim(ctx, s, "10m") })
	}
}

// resolveAfterFinalization reads a waiting commit until its wait has ended, and starts a resolution race on its finalization.
func (w *workload) resolveAfterFinalization(ctx context.Context, s submission, decision *record) {
	for ; ctx.Err() == nil; time.Sleep(2 * time.Second) {
		var result struct {
			Finalization, Resolution *struct{ Record record }
			SupersededBy             string `json:"superseded_by"`
		}
		s.gateway++
		// The deadline of ctx must not cancel a request, because the commit may rightly wait beyond it.
		response := w.client.sendRequest(context.WithoutCancel(ctx), createRead(kindGet, s.claim.ID, s.gateway))
		switch err := json.Unmarshal(response.Body, &result); {
		case err != nil:
		case result.Resolution != nil || result.SupersededBy != "":
			return
		case result.Finalization != nil:
			effective := decision.applyFinalization(&result.Finalization.Record)
			effective.Sequence = result.Finalization.Record.Sequence
			w.startResolutionRace(ctx, s.claim, &effective)
			return
		}
	}
}

// readFinalList reads every page of the review queue or of the waiting claims.
func (w *workload) readFinalList(ctx context.Context, kind string) {
	for afterParameter := ""; ; {
		response := w.client.sendUntilAnswered(ctx, operation{Kind: kind, IsFinal: true, Path: "/v1/" + kind + "?limit=100" + afterParameter})
		var page responseSummary
		if json.Unmarshal(response.Body, &page) != nil || len(page.Items)+len(page.Claims) == 0 {
			return
		}
		afterParameter = "&after=" + page.Cursor
	}
}
