package client

import (
	"cmp"

	"github.com/lorvane/quorate/client/internal/quorumclient"
)

// NodeHealth is what one node last told this client about itself. Nobody else confirms it.
type NodeHealth = quorumclient.NodeHealth

// ListNodeHealth returns, for each committee, the health of each voter. It makes no call.
func (c *Client) ListNodeHealth() [][]NodeHealth {
	health := make([][]NodeHealth, len(c.committees))
	for index, committee := range c.committees {
		for _, n := range committee.GetVoters().Nodes {
			health[index] = append(health[index], n.GetHealth())
		}
	}
	return health
}

// CheckReady returns nil if every committee can decide a new claim, and otherwise the error that
// such a claim would get. Unlike IsReady, it also requires a quorum of available models, and that ordering advances.
func (c *Client) CheckReady() error {
	err := c.CheckReadable()
	for _, committee := range c.committees {
		err = cmp.Or(err, committee.CheckModels(), committee.CheckOrdering())
	}
	return err
}

// CheckReadable is CheckReady for reads, payments and resolutions, which need no model.
func (c *Client) CheckReadable() error {
	for _, committee := range c.committees {
		if !committee.HasResponsiveQuorum() {
			return committee.ExplainFailure(ErrUnavailable)
		}
		if err := committee.CheckAccess(); err != nil {
			return err
		}
	}
	return nil
}

// IsDeciding reports whether a quorum of committee serves this client and completes rounds. It ignores the models.
func (c *Client) IsDeciding(committee int) bool {
	return c.checkCommittee(committee) == nil && c.committees[committee].HasResponsiveQuorum() && c.committees[committee].CheckOrdering() == nil
}
