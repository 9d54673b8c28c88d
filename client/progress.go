package client

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/client/internal/quorumclient"
)

// Progress is the work on a history that has no record yet, as f+1 nodes report it. It is not certified.
type Progress struct {
	// LeasedBy is the token name that holds the lease of LeaseNext on the history's item.
	LeasedBy string `json:"leased_by,omitzero"`
	// Pending means that a later submission, such as a retry, is admitted, so a resolution would be stale.
	Pending bool `json:"pending,omitzero"`
}

// HistoryProgress is the Progress after the history's newest record, which has Sequence.
type HistoryProgress struct {
	Sequence uint64 `json:"sequence"`
	Progress
	// Erased means that the history has been erased, which adds no record to it.
	Erased bool `json:"erased,omitzero"`
}

// GetProgress returns who or what currently works on the history of claimID.
func (c *Client) GetProgress(ctx context.Context, claimID string) (_ *HistoryProgress, err error) {
	defer c.guardGeneration()(&err)
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	newest, err := c.readNewest(ctx, claimID, quorumclient.SelectWithRetentionState(claimID)...)
	if err != nil {
		return nil, err
	}
	committee := c.findCommittee(claimID)
	holder, err := c.leases[committee.Index].ReadHolder(ctx, newest[0].Certificate.Index)
	if err != nil {
		return nil, err
	}
	progress := &HistoryProgress{Progress: Progress{LeasedBy: holder}, Erased: newRetentionState(newest).Erasure != nil}
	_, progress.Sequence = newest[0].GetHistoryPosition()
	if progress.Pending, err = hasLaterAdmission(ctx, committee, claimID, progress.Sequence); err != nil {
		return nil, err
	}
	return progress, nil
}

// AddProgress sets the Progress of the items of a QueuePage. That costs the nodes one lookup for each item.
func (v QueueView) AddProgress(ctx context.Context, items []QueueItem) error {
	ctx, cancel := v.client.runtime.LimitRead(ctx)
	defer cancel()
	var reads errgroup.Group
	for index := range items {
		item := &items[index]
		reads.Go(func() (err error) {
			item.LeasedBy, err = v.client.leases[v.client.config.FindCommittee(item.ClaimID)].ReadHolder(ctx, item.Certificate.Index)
			return err
		})
	}
	return cmp.Or(v.client.setPending(ctx, items), reads.Wait())
}

func (c *Client) setPending(ctx context.Context, items []QueueItem) error {
	// Concurrent lookups share one call to each node.
	var lookups errgroup.Group
	for index := range items {
		item := &items[index]
		lookups.Go(func() (err error) {
			item.Pending, err = hasLaterAdmission(ctx, c.findCommittee(item.ClaimID), item.ClaimID, item.Sequence)
			return err
		})
	}
	return lookups.Wait()
}

// hasLaterAdmission reports whether f+1 nodes have admitted something to the history of claimID after sequence.
func hasLaterAdmission(ctx context.Context, c *quorumclient.Committee, claimID string, sequence uint64) (isAdmitted bool, err error) {
	err = c.RunQuery(ctx, claimID, func(_ *quorumclient.Query, received quorumclient.QueryProgress) bool {
		reportCount := 0
		for _, state := range received.States {
			if state.GetAdmittedCount() > sequence {
				reportCount++
			}
		}
		isAdmitted = reportCount >= received.Voters.WeakQuorumSize
		return true
	})
	return isAdmitted, err
}
