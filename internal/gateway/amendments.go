package gateway

import (
	"bytes"
	"fmt"
	"net/http"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
)

func (h *handler) submitAmendments(r *request) (any, error) {
	subjects, err := r.readClaimLines()
	if err != nil {
		return nil, err
	}
	if err := h.acquireWaitSlot(r); err != nil {
		return nil, err
	}
	if err := h.assignHistory(r, describeClaims(subjects...)); err != nil {
		return nil, err
	}
	ctx, cancel, err := r.beginAdmission()
	if err != nil {
		return nil, err
	}
	defer cancel()
	admittedCount, err := h.client.SubmitAmendments(ctx, subjects)
	err = r.redactConflict(err)
	response := &api.AmendmentsResponse{AdmittedCount: admittedCount}
	if err == nil || admittedCount == 0 {
		return response, err
	}
	response.Problem = api.ConvertError(err)
	return response, nil
}

// readClaimLines reads a body of JSON Lines. An error in any line refuses the whole body.
func (r *request) readClaimLines() ([]*claim.Claim, error) {
	errTooLarge := api.NewProblem(http.StatusRequestEntityTooLarge, api.CodeClaimTooLarge,
		fmt.Sprintf("the body may have at most %d claims and %d bytes", api.MaxAmendmentCount, api.MaxAmendmentsBytes))
	body, err := r.readBody(api.MaxAmendmentsBytes, errTooLarge)
	if err != nil {
		return nil, err
	}
	var subjects []*claim.Claim
	lineNumber := 0
	for line := range bytes.Lines(body) {
		lineNumber++
		if line = bytes.TrimSpace(line); len(line) == 0 {
			continue
		}
		if len(subjects) == api.MaxAmendmentCount {
			return nil, errTooLarge
		}
		subject, err := claim.Parse(line)
		if err != nil {
			problem := api.ConvertError(err)
			problem.Detail += fmt.Sprintf(" (line %d)", lineNumber)
			return nil, problem
		}
		subjects = append(subjects, subject)
	}
	if len(subjects) == 0 {
		return nil, api.NewProblem(http.StatusBadRequest, api.CodeInvalidClaim, "the body has no claim")
	}
	return subjects, nil
}
