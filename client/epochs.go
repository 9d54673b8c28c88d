package client

import (
	"context"
	"slices"
	"time"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// EpochPage holds some of the certificates that Certificate.Epochs has in one log generation of a committee.
type EpochPage struct {
	Generation uint32 `json:"generation"`
	// Certificates is empty if the client has verified no further epoch.
	Certificates []verify.Certificate `json:"certificates"`
}

// ListEpochs returns the certificates of the next epochs after knownEpoch. They must not be modified.
func (c *Client) ListEpochs(committee int, knownEpoch uint32) (EpochPage, error) {
	if err := c.checkCommittee(committee); err != nil {
		return EpochPage{}, err
	}
	chain := c.committees[committee].GetChain()
	count := len(chain.ListNextCertificates(knownEpoch))
	return EpochPage{chain.GetGeneration(), chain.Certificates[min(knownEpoch, chain.GetEpoch()):][:count:count]}, nil
}

// GetVerifier returns a verifier that need not check the epochs of the client's certificates, which must then not be modified.
func (c *Client) GetVerifier() *verify.Verifier { return c.runtime.Verifier }

// HasEpochs reports whether the client has verified a change of the keys or of the membership of any committee.
func (c *Client) HasEpochs() bool {
	return slices.ContainsFunc(c.committees, func(committee *quorumclient.Committee) bool { return committee.GetEpoch() > 0 })
}

// ExportEpochs waits until the client has verified minEpoch of committee, and then writes the
// committee's epoch certificates to directory, as Options.EpochDirectory would hold them.
func (c *Client) ExportEpochs(ctx context.Context, committee int, minEpoch uint32, directory string) error {
	if err := c.waitForEpoch(ctx, committee, minEpoch); err != nil {
		return err
	}
	return c.committees[committee].SaveEpochs(directory)
}

// ListMemberships returns the membership of each epoch of committee up to lastEpoch, once the client has verified that epoch.
func (c *Client) ListMemberships(ctx context.Context, committee int, lastEpoch uint32) (memberships []*cluster.Membership, err error) {
	if err := c.waitForEpoch(ctx, committee, lastEpoch); err != nil {
		return nil, err
	}
	chain := c.committees[committee].GetChain()
	for epoch := range min(lastEpoch, chain.GetMembership().Epoch) + 1 {
		memberships = append(memberships, chain.FindMembership(epoch))
	}
	return memberships, nil
}

// GetEpochTime returns the certified time of the record that began epoch, if the client has verified it.
func (c *Client) GetEpochTime(committee int, epoch uint32) (_ time.Time, isVerified bool) {
	if c.checkCommittee(committee) != nil || epoch == 0 {
		return time.Time{}, false
	}
	certificates := c.committees[committee].GetChain().Certificates
	if int(epoch) > len(certificates) {
		return time.Time{}, false
	}
	entry, err := record.Decode(certificates[epoch-1].Record)
	return entry.GetTime(), err == nil
}

func (c *Client) waitForEpoch(ctx context.Context, committee int, minEpoch uint32) error {
	if err := c.checkCommittee(committee); err != nil {
		return err
	}
	for c.committees[committee].GetEpoch() < minEpoch {
		if err := c.runtime.SleepUnlessClosed(ctx, quorumclient.PollInterval); err != nil {
			return err
		}
	}
	return nil
}
