package client

import (
	"context"

	"github.com/lorvane/quorate/client/internal/diagnosis"
	"github.com/lorvane/quorate/client/internal/quorumclient"
)

// Diagnosis holds the state of each node of one committee, and the operator's next step.
type Diagnosis = diagnosis.Report

// Diagnose describes each committee, also one that has halted. It signs nothing.
func (c *Client) Diagnose(ctx context.Context) ([]Diagnosis, error) {
	return mapCommittees(c, func(committee *quorumclient.Committee) (Diagnosis, error) {
		return diagnosis.DiagnoseCommittee(ctx, committee)
	})
}
