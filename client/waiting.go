package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

// finalizationPollInterval is the time between two reads of WaitFinalized.
const finalizationPollInterval = 500 * time.Millisecond

// WaitingClaim is a commit that awaits ballots. It is not owed yet, and needs no person.
type WaitingClaim struct {
	ClaimID  string `json:"claim_id"`
	Sequence uint64 `json:"sequence"`
	// Cents is the payout of the commit, or else its suggested payout. It authorizes no payment.
	Cents int64 `json:"cents"`
	// MissingReplicas lists the replicas whose ballots are still missing and not waived, as f+1 nodes report them. It is
	// empty if the commit waits only for an earlier one of its history, or is being finalized. It is not certified.
	MissingReplicas []int `json:"missing_replicas"`
	// Event is the decision.
	verify.Event
}

// WaitingPage is one step through the waiting claims. It has no claims at the end of the list.
type WaitingPage struct {
	Claims []WaitingClaim `json:"claims"`
	// Total is the number of waiting claims, before and after the cursor. record.Status.Waiting has their sum.
	Total  uint64 `json:"total"`
	Cursor string `json:"cursor"`
	// MissingCommittees is as in QueuePage.
	MissingCommittees []int `json:"missing_committees,omitempty"`
}

// ReadWaiting is [QueueView.ReadWaiting] for all committees.
func (c *Client) ReadWaiting(ctx context.Context, cursor string, limit int) (WaitingPage, error) {
	return c.SelectWholeQueue().ReadWaiting(ctx, cursor, limit)
}

// ReadWaiting returns at most limit of the commits after cursor that await ballots, oldest first.
func (v QueueView) ReadWaiting(ctx context.Context, cursor string, limit int) (_ WaitingPage, err error) {
	defer v.client.guardGeneration()(&err)
	ctx, cancel := v.client.runtime.LimitRead(ctx)
	defer cancel()
	listed, err := v.readItems(ctx, cursor, limit, []string{string(claim.AwaitingBallots)})
	if err != nil {
		return WaitingPage{}, err
	}
	page := WaitingPage{Claims: make([]WaitingClaim, len(listed.Items)), Total: listed.Total, Cursor: listed.Cursor, MissingCommittees: listed.MissingCommittees}
	claimsByCommittee := map[*quorumclient.Committee][]*WaitingClaim{}
	for index, item := range listed.Items {
		cents := cmp.Or(item.Record.Decision.PayoutCents, item.Record.Decision.SuggestedCents, new(int64))
		page.Claims[index] = WaitingClaim{ClaimID: item.ClaimID, Sequence: item.Sequence, Cents: *cents, Event: item.Event}
		owner := v.client.findCommittee(item.ClaimID)
		claimsByCommittee[owner] = append(claimsByCommittee[owner], &page.Claims[index])
	}
	if _, err := mapCommittees(v.client, func(owner *quorumclient.Committee) (struct{}, error) {
		return struct{}{}, setMissingReplicas(ctx, owner, claimsByCommittee[owner])
	}); err != nil {
		return WaitingPage{}, err
	}
	return page, nil
}

func setMissingReplicas(ctx context.Context, c *quorumclient.Committee, claims []*WaitingClaim) error {
	if len(claims) == 0 {
		return nil
	}
	request := &wire.MissingReplicasRequest{}
	for _, waiting := range claims {
		request.RecordIndexes = append(request.RecordIndexes, waiting.Certificate.Index)
	}
	return quorumclient.PollNodes(ctx, c, func(ctx context.Context, n *quorumclient.Node) ([]uint64, error) {
		response, err := n.GetService().ListMissingReplicas(ctx, request)
		if err == nil && len(response.Masks) != len(claims) {
			err = n.ReportInvalidReply(fmt.Errorf("the reply has %d masks for %d indexes", len(response.Masks), len(claims)))
		}
		return response.GetMasks(), err
	}, func(voters *quorumclient.Voters, replies [][]uint64) bool {
		if len(replies) < voters.Quorum {
			return false
		}
		for position, waiting := range claims {
			for _, replica := range waiting.Record.Decision.Ballots.ListOwedReplicas() {
				reportCount := 0
				for _, masks := range replies {
					if replicaset.Set(masks[position]).Contains(replica) {
						reportCount++
					}
				}
				if reportCount >= voters.WeakQuorumSize {
					waiting.MissingReplicas = append(waiting.MissingReplicas, replica)
				}
			}
		}
		return true
	})
}

// WaitFinalized repeats Get until claimID is neither pending nor [verify.Result.IsWaiting]. If ctx ends first, it returns
// the answer of the last complete read.
func (c *Client) WaitFinalized(ctx context.Context, claimID string) (*verify.Result, error) {
	result, err := c.Get(ctx, claimID)
	for (errors.Is(err, ErrPending) || err == nil && result.IsWaiting()) && c.runtime.SleepUnlessClosed(ctx, finalizationPollInterval) == nil {
		if current, currentErr := c.Get(ctx, claimID); currentErr == nil || ctx.Err() == nil {
			result, err = current, currentErr
		}
	}
	return result, err
}
