package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// revocationRulesVersion is the first rules version that has revocation records.
const revocationRulesVersion = 3

// ErrRevocationUnsupported means that a committee cannot record a revocation until the admin acts.
var ErrRevocationUnsupported = errors.New("the committee cannot record the revocation")

// ReadRevocations returns the revoked bearer tokens in the log of committee, in order. The list has
// every revocation that was certified before the call. Only new ones cost more than one round trip.
func (c *Client) ReadRevocations(ctx context.Context, committee int) (_ []record.Revocation, err error) {
	defer c.guardGeneration()(&err)
	if err := c.checkCommittee(committee); err != nil {
		return nil, err
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	return c.committees[committee].ReadRevocations(ctx)
}

// RevokeToken returns once the log of every committee has a certified revocation of the bearer token
// whose secret has the SHA-256 tokenDigest. A repeated call adds no record. A committee that fails
// does not keep the others from recording it.
func (c *Client) RevokeToken(ctx context.Context, tokenDigest claim.Digest, tokenName string) (err error) {
	defer c.guardGeneration()(&err)
	if err := claim.ValidateTokenName(tokenName); err != nil {
		return err
	}
	_, err = mapCommittees(c, func(committee *quorumclient.Committee) (struct{}, error) {
		return struct{}{}, certifyRevocation(ctx, committee, signing.SignRevocation(c.runtime.Key, committee.Origin, tokenDigest, tokenName))
	})
	return err
}

func certifyRevocation(ctx context.Context, c *quorumclient.Committee, signed *wire.SignedRevocation) (err error) {
	var sendTime time.Time
	defer func() {
		if err != nil && !sendTime.IsZero() {
			err = quorumclient.NewUnknownOutcomeError(err)
		}
	}()
	for {
		certified, err := c.ReadRevocations(ctx)
		if err != nil || slices.ContainsFunc(certified, func(r record.Revocation) bool { return r.TokenDigest == claim.Digest(signed.TokenDigest) }) {
			return err
		}
		if time.Since(sendTime) >= adminResendInterval {
			if err := checkRevocationLimit(ctx, c, certified, signed.ClientKey); err != nil {
				return err
			}
			c.BroadcastItem(&wire.Item{Kind: &wire.Item_Revocation{Revocation: signed}})
			sendTime = time.Now()
		}
		if err := c.Runtime.SleepUnlessClosed(ctx, quorumclient.HedgeDelay); err != nil {
			return c.ExplainFailure(err)
		}
	}
}

// checkRevocationLimit returns an error if the ledger would ignore a further revocation by clientKey.
func checkRevocationLimit(ctx context.Context, c *quorumclient.Committee, certified []record.Revocation, clientKey []byte) error {
	current, err := readStatus(ctx, c)
	if err != nil {
		return err
	}
	own := slices.DeleteFunc(slices.Clone(certified), func(r record.Revocation) bool { return !slices.Equal(r.ClientKey, clientKey) })
	switch {
	case current.RulesVersion < revocationRulesVersion:
		return fmt.Errorf("%w under rules version %d; run quorate admin activate-rules", ErrRevocationUnsupported, current.RulesVersion)
	case len(own) >= wire.MaxRevocationsPerClient:
		return fmt.Errorf("%w, because this client key has revoked %d tokens; get a new one with quorate admin add-client-key",
			ErrRevocationUnsupported, len(own))
	}
	return nil
}
