package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/lorvane/quorate/client/internal/lossacceptance"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

// GetAdmins returns the admin keys of the newest epoch that the client has verified. Unlike a status, it
// is available from a halted committee, after DraftLossAcceptance.
func (c *Client) GetAdmins(committee int) (cluster.Admins, error) {
	if err := c.checkCommittee(committee); err != nil {
		return cluster.Admins{}, err
	}
	return c.committees[committee].GetMembership().Admins, nil
}

// IsKeyRevokedByLoss reports whether a loss acceptance that the client has verified keeps clientKey revoked.
func (c *Client) IsKeyRevokedByLoss(clientKey ed25519.PublicKey) bool {
	return slices.ContainsFunc(c.committees, func(target *quorumclient.Committee) bool {
		acceptance := target.GetChain().Acceptance
		return acceptance != nil && slices.ContainsFunc(acceptance.RevokedClientKeys, func(key []byte) bool { return bytes.Equal(key, clientKey) })
	})
}

// DraftLossAcceptance returns the unsigned JSON statement that lets a halted committee continue from
// the log that a quorum of its nodes holds. It returns nil if the committee is serving. It fails if
// a running node holds more than that quorum, because an acceptance would discard that data.
func (c *Client) DraftLossAcceptance(ctx context.Context, committee int) ([]byte, error) {
	if err := c.checkCommittee(committee); err != nil {
		return nil, err
	}
	return lossacceptance.CreateDraft(ctx, c.committees[committee])
}

// LossAssessment tells what a loss acceptance would void.
type LossAssessment = lossacceptance.Assessment

// AssessLossAcceptance has the halted nodes read their buckets, and compares those with encoded, a result of DraftLossAcceptance.
func (c *Client) AssessLossAcceptance(ctx context.Context, committee int, encoded []byte) (*LossAssessment, error) {
	if err := c.checkCommittee(committee); err != nil {
		return nil, err
	}
	draft, err := checkpoint.ParseLossAcceptance(encoded)
	if err != nil {
		return nil, err
	}
	return lossacceptance.AssessDraft(ctx, c.committees[committee], draft)
}

// CheckLossAcceptance returns nil if encoded, apart from its signatures and expiry, is the current result
// of DraftLossAcceptance and has not expired, or has started the generation that the committee serves.
// Each admin calls it before signing.
func (c *Client) CheckLossAcceptance(ctx context.Context, committee int, encoded []byte) error {
	if err := c.checkCommittee(committee); err != nil {
		return err
	}
	return lossacceptance.CheckDraft(ctx, c.committees[committee], encoded)
}

// DeliverLossAcceptance gives a signed result of DraftLossAcceptance to the nodes, and returns once
// the committee serves the new log generation. It sends nothing if the draft is out of date.
func (c *Client) DeliverLossAcceptance(ctx context.Context, committee int, encoded []byte) error {
	if err := c.checkCommittee(committee); err != nil {
		return err
	}
	return lossacceptance.DeliverSigned(ctx, c.committees[committee], encoded)
}
