package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// revocationRulesVersion is the first rules version that has revocation records.
const revocationRulesVersion = 3

// ErrRevocationUnsupported means that a committee cannot record a revocation until the admin acts.
var ErrRevocationUnsupported = errors.New("the committee cannot record the revocation")

// revocationList holds the revocations that the client has verified in one log generation.
type revocationList struct {
	mutex      sync.Mutex
	generation uint32
	verified   []record.Revocation
}

// addRecords appends the records that continue the list of generation, and returns that list.
func (l *revocationList) addRecords(generation uint32, records []*provenRecord) []record.Revocation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if generation > l.generation {
		l.generation, l.verified = generation, nil
	}
	for _, proven := range records {
		if next := proven.entry.Revocation; next != nil && proven.generation == l.generation && next.Number == uint64(len(l.verified))+1 {
			l.verified = append(l.verified, *next)
		}
	}
	return slices.Clip(l.verified)
}

// ReadRevocations returns the revoked bearer tokens in the log of committee, in order. The list has
// every revocation that was certified before the call. Only new ones cost more than one round trip.
func (c *Client) ReadRevocations(ctx context.Context, committee int) (_ []record.Revocation, err error) {
	defer c.guardGeneration()(&err)
	if err := c.checkCommittee(committee); err != nil {
		return nil, err
	}
	ctx, cancel := c.runtime.limitRead(ctx)
	defer cancel()
	return c.committees[committee].readRevocations(ctx)
}

// readRevocations finishes once a quorum has executed no revocation beyond the verified ones. A
// certified record was executed by a quorum, and any two quorums share an honest node.
func (c *committee) readRevocations(ctx context.Context) ([]record.Revocation, error) {
	err := pollNodes(ctx, c,
		func(ctx context.Context, n *node) (struct{}, error) { return struct{}{}, n.fetchRevocations(ctx) },
		func(replies []struct{}) bool { return len(replies) >= c.quorum })
	if err != nil {
		return nil, err
	}
	return c.revocations.addRecords(c.getGeneration(), nil), nil
}

// fetchRevocations returns nil once the client has verified every revocation that the node reports.
func (n *node) fetchRevocations(ctx context.Context) error {
	c := n.committee
	for knownCount := len(c.revocations.addRecords(c.getGeneration(), nil)); ; {
		response, err := n.getService().ListRevocations(ctx, &wire.RevocationsRequest{KnownCount: uint64(knownCount)})
		if status.Code(err) == codes.Unimplemented {
			return nil // The node's release cannot execute a revocation.
		}
		if err != nil || len(response.RecordIndexes) == 0 {
			return err
		}
		records, err := n.getRecords(ctx, response.RecordIndexes[:min(len(response.RecordIndexes), maxRecordCount)])
		if err != nil {
			return err
		}
		previousCount := knownCount
		if knownCount = len(c.revocations.addRecords(c.getGeneration(), records)); knownCount <= previousCount {
			return n.reportInvalidReply(fmt.Errorf("record %d is not revocation %d", response.RecordIndexes[0], previousCount+1))
		}
	}
}

// RevokeToken returns once the log of every committee has a certified revocation of the bearer token
// whose secret has the SHA-256 tokenDigest. A repeated call adds no record. A committee that fails
// does not keep the others from recording it.
func (c *Client) RevokeToken(ctx context.Context, tokenDigest claim.Digest, tokenName string) (err error) {
	defer c.guardGeneration()(&err)
	if err := claim.ValidateTokenName(tokenName); err != nil {
		return err
	}
	_, err = mapCommittees(c, func(committee *committee) (struct{}, error) {
		return struct{}{}, committee.certifyRevocation(ctx, signing.SignRevocation(c.runtime.key, committee.origin, tokenDigest, tokenName))
	})
	return err
}

func (c *committee) certifyRevocation(ctx context.Context, signed *wire.SignedRevocation) (err error) {
	var sendTime time.Time
	defer func() {
		if err != nil && !sendTime.IsZero() {
			err = newUnknownOutcomeError(err)
		}
	}()
	for {
		certified, err := c.readRevocations(ctx)
		if err != nil || slices.ContainsFunc(certified, func(r record.Revocation) bool { return r.TokenDigest == claim.Digest(signed.TokenDigest) }) {
			return err
		}
		if time.Since(sendTime) >= adminResendInterval {
			if err := c.checkRevocationLimit(ctx, certified, signed.ClientKey); err != nil {
				return err
			}
			c.broadcastItem(&wire.Item{Kind: &wire.Item_Revocation{Revocation: signed}})
			sendTime = time.Now()
		}
		if err := c.runtime.sleepUnlessClosed(ctx, hedgeDelay); err != nil {
			return c.explainFailure(err)
		}
	}
}

// checkRevocationLimit returns an error if the ledger would ignore a further revocation by clientKey.
func (c *committee) checkRevocationLimit(ctx context.Context, certified []record.Revocation, clientKey []byte) error {
	current, err := c.readStatus(ctx)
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
