package client

import (
	"cmp"
	"context"
	"time"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

type erasedError struct{}

func (erasedError) Error() string {
	return "the admin has erased the narratives, facts, rationales and notes of this history; only its certified records remain"
}

func (erasedError) Unwrap() error { return ErrDropped }

// RetentionState holds the certified admin commands that are in force for a history. At most one is set.
type RetentionState struct {
	Erasure   *verify.Event `json:"erasure,omitzero"`
	LegalHold *verify.Event `json:"legal_hold,omitzero"`
}

// newRetentionState takes the result of a read with quorumclient.SelectWithRetentionState.
func newRetentionState(newest []*quorumclient.ProvenRecord) (state RetentionState) {
	if erasure, hold := newest[1], newest[2]; erasure != nil {
		state.Erasure = new(erasure.BuildEvent())
	} else if hold != nil && hold.Entry.Admin.Command.Action == record.ActionAddLegalHold {
		state.LegalHold = new(hold.BuildEvent())
	}
	return state
}

// GetRetentionState reports whether the history of claimID is erased or under a legal hold.
func (c *Client) GetRetentionState(ctx context.Context, claimID string) (_ RetentionState, err error) {
	defer c.guardGeneration()(&err)
	newest, err := c.readNewest(ctx, claimID, quorumclient.SelectWithRetentionState(claimID)...)
	if err != nil {
		return RetentionState{}, err
	}
	return newRetentionState(newest), nil
}

// explainDrop returns ErrErased or ErrDropped for a claim whose text an honest node has declared gone.
func explainDrop(ctx context.Context, c *quorumclient.Committee, claimID string) error {
	return cmp.Or(checkErasure(ctx, c, claimID), ErrDropped)
}

// checkErasure returns ErrErased if a quorum read shows an erasure of the history of claimID. A text comes from
// one node, and a lagging or faulty one still supplies it after the erasure.
func checkErasure(ctx context.Context, c *quorumclient.Committee, claimID string) error {
	newest, err := c.ReadNewest(ctx, claimID, quorumclient.SelectWithRetentionState(claimID)...)
	if err == nil && newRetentionState(newest).Erasure != nil {
		return ErrErased
	}
	return err
}

// FindHeldBefore returns the ID of a history under a legal hold that was submitted before horizon, so that retention
// would drop its text. It returns "" if there is none.
func (c *Client) FindHeldBefore(ctx context.Context, horizon time.Time) (_ string, err error) {
	defer c.guardGeneration()(&err)
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	claimIDs, err := mapCommittees(c, func(committee *quorumclient.Committee) (string, error) {
		if err := committee.WaitForQuorum(ctx); err != nil {
			return "", err
		}
		request := &wire.QueueRequest{LogSize: committee.GetCertifiedSize(), HorizonMs: horizon.UnixMilli(), ChecksLegalHolds: true}
		page, err := quorumclient.ReadAgreedReply(ctx, committee, func(ctx context.Context, n *quorumclient.Node) (*wire.QueueResponse, error) {
			return n.GetService().ListQueue(ctx, request)
		})
		if err != nil || page.ExpiredIndex == nil {
			return "", err
		}
		held, err := committee.FetchRecord(ctx, *page.ExpiredIndex)
		if err != nil {
			return "", err
		}
		return held.Entry.GetNewestClaimID(), nil
	})
	return cmp.Or(claimIDs...), err
}
