package gateway

import (
	"errors"
	"strconv"
	"strings"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
)

func (h *handler) readExport(r *request) (_ any, err error) {
	var export client.ExportRequest
	if export.Period, err = r.getPeriod(); err != nil {
		return nil, err
	}
	if export.Claims, err = r.getBoolean("claims"); err != nil {
		return nil, err
	}
	if export.Limit, err = r.getInteger("limit", 0, 1, client.MaxExportLimit); err != nil {
		return nil, err
	}
	readSize := exportReadSize
	if export.Claims {
		readSize = claimExportReadSize
		if err := r.requireScope(deployment.ScopeAudit); err != nil {
			return nil, err
		}
	}
	if r.query.Has("extends") {
		for text := range strings.SplitSeq(r.query.Get("extends"), ",") {
			size, err := strconv.ParseUint(text, 10, 63)
			if err != nil {
				return nil, newParameterProblem("extends", "%q is not the size of a checkpoint", text)
			}
			export.CheckpointSizes = append(export.CheckpointSizes, size)
		}
	}
	if err := r.reserveReadCapacity(readSize); err != nil {
		return nil, err
	}
	page, err := h.client.ReadExport(r.Context(), export, r.query.Get("after"))
	if invalid, isInvalid := errors.AsType[*claim.FieldError](err); isInvalid {
		return nil, newParameterProblem(invalid.Field, "%s", invalid.Problem)
	}
	for _, line := range page.Lines {
		if line.Audit != nil {
			r.narrativeIDs = append(r.narrativeIDs, line.Audit.Result.Decision.ClaimID)
		} else if line.Claim != nil {
			r.narrativeIDs = append(r.narrativeIDs, line.Claim.ID)
		}
	}
	return page, err
}
