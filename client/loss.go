package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// lossAcceptanceLifetime is the time that the admins have to sign and deliver a draft.
const lossAcceptanceLifetime = 24 * time.Hour

// GetAdmins returns the admin keys of the newest epoch that the client has verified. Unlike a status, it
// is available from a halted committee, after DraftLossAcceptance.
func (c *Client) GetAdmins(committee int) (cluster.Admins, error) {
	if err := c.checkCommittee(committee); err != nil {
		return cluster.Admins{}, err
	}
	return c.committees[committee].getMembership().Admins, nil
}

// DraftLossAcceptance returns the unsigned JSON statement that lets a halted committee continue from
// the log that a quorum of its nodes holds. It returns nil if the committee is serving. It fails if
// a running node holds more than that quorum, because an acceptance would discard that data.
func (c *Client) DraftLossAcceptance(ctx context.Context, committee int) ([]byte, error) {
	if err := c.checkCommittee(committee); err != nil {
		return nil, err
	}
	for target := c.committees[committee]; !target.hasResponsiveQuorum(); {
		states := target.collectStates(ctx, target.buildHistoryReport(target.witnessed.Load()))
		if draft := target.findHaltedLog(states); draft != nil {
			if err := checkNoLongerLog(draft, states); err != nil {
				return nil, err
			}
			draft.Expiry = time.Now().Add(lossAcceptanceLifetime).UTC().Truncate(time.Second)
			return draft.Encode(), nil
		}
		if err := c.sleepUnlessClosed(ctx, hedgeDelay); err != nil {
			return nil, fmt.Errorf("%w; %d nodes must be ready, or be halted at the same commit: start more nodes, or restore them again", err, target.quorum)
		}
	}
	return nil, nil
}

// CheckLossAcceptance returns nil if encoded, apart from its signatures and expiry, is the current result
// of DraftLossAcceptance and has not expired, or has already taken effect. Each admin calls it before signing.
func (c *Client) CheckLossAcceptance(ctx context.Context, committee int, encoded []byte) error {
	acceptance, err := checkpoint.ParseLossAcceptance(encoded)
	if err != nil {
		return err
	}
	draft, err := c.DraftLossAcceptance(ctx, committee)
	if err != nil {
		return err
	}
	encodeUnsigned := func(signed checkpoint.LossAcceptance) []byte {
		signed.Expiry, signed.Signatures, signed.EpochCertificates, signed.Endorsements = time.Time{}, nil, nil, nil
		return signed.Encode()
	}
	if current := c.committees[committee].epochs.Load().Acceptance; current != nil && bytes.Equal(encodeUnsigned(*current), encodeUnsigned(*acceptance)) {
		return nil
	}
	if expected, err := checkpoint.ParseLossAcceptance(draft); err != nil || !bytes.Equal(encodeUnsigned(*expected), encodeUnsigned(*acceptance)) {
		return errors.New("the nodes' log has changed since the loss acceptance was drafted, so it was not signed or sent; delete the proposal")
	}
	// The hour allows for differences between the admins' clocks.
	if remaining := time.Until(acceptance.Expiry); remaining < 0 || remaining > lossAcceptanceLifetime+time.Hour {
		return fmt.Errorf("expiry %s of the loss acceptance is not within the next %v, so it was not signed or sent; delete the proposal",
			acceptance.Expiry.Format(time.RFC3339), lossAcceptanceLifetime)
	}
	return nil
}

// DeliverLossAcceptance gives a signed result of DraftLossAcceptance to the nodes, and returns once
// the committee serves the new log generation. It sends nothing if the draft is out of date.
func (c *Client) DeliverLossAcceptance(ctx context.Context, committee int, encoded []byte) error {
	acceptance, err := checkpoint.ParseLossAcceptance(encoded)
	if err != nil {
		return err
	}
	if err := c.CheckLossAcceptance(ctx, committee, encoded); err != nil {
		return err
	}
	target := c.committees[committee]
	if err := target.collectEndorsements(ctx, acceptance); err != nil {
		return err
	}
	for target.getGeneration() < acceptance.Generation || !target.hasResponsiveQuorum() || target.getCertifiedSize() < acceptance.Size {
		if target.getGeneration() >= acceptance.Generation && errors.Is(target.checkAccess(), ErrKeyRevoked) {
			c.options.Logger.Warn("the loss includes the change that added this key; the earlier keys apply again", "committee", committee)
			return nil
		}
		report := target.buildHistoryReport(target.witnessed.Load())
		report.LossAcceptance = acceptance.Encode()
		target.collectStates(ctx, report)
		if err := c.sleepUnlessClosed(ctx, watchRetryInterval); err != nil {
			return target.explainFailure(err)
		}
	}
	return nil
}

// collectEndorsements completes acceptance, unless its generation has already started.
func (c *committee) collectEndorsements(ctx context.Context, acceptance *checkpoint.LossAcceptance) error {
	for proposed := acceptance.Encode(); c.getGeneration() < acceptance.Generation; {
		chain, report := c.epochs.Load(), c.buildHistoryReport(c.witnessed.Load())
		if err := acceptance.VerifyAdminSignatures(chain.GetMembership()); err != nil {
			return err
		}
		report.ProposedLossAcceptance, acceptance.EpochCertificates, acceptance.Endorsements = proposed, nil, make([][]byte, len(c.nodes))
		for _, certificate := range chain.EncodedCertificates {
			acceptance.EpochCertificates = append(acceptance.EpochCertificates, certificate)
		}
		for replica, state := range c.collectStates(ctx, report) {
			if len(state.GetEndorsement()) == ed25519.SignatureSize {
				acceptance.Endorsements[replica] = state.Endorsement
			}
		}
		err := acceptance.VerifyEndorsements(chain.GetMembership())
		if err == nil {
			break
		}
		if c.client.sleepUnlessClosed(ctx, watchRetryInterval) != nil {
			return fmt.Errorf("%w; check that the nodes are still halted, and that their clocks are right", err)
		}
	}
	return nil
}

// collectStates returns the state of each node, or nil for one that does not answer.
func (c *committee) collectStates(ctx context.Context, report *wire.HistoryReport) []*wire.HistoryState {
	states := make([]*wire.HistoryState, len(c.nodes))
	var calls sync.WaitGroup
	for index, n := range c.nodes {
		calls.Go(func() { states[index], _ = n.exchangeHistory(ctx, report) })
	}
	calls.Wait()
	return states
}

// findHaltedLog returns the unsigned acceptance of the commit at which a quorum has halted, or nil.
func (c *committee) findHaltedLog(states []*wire.HistoryState) *checkpoint.LossAcceptance {
	counts := map[string]int{}
	for _, state := range states {
		if state.GetProblem() == "" || len(state.LogRoot) != len(checkpoint.LossAcceptance{}.Root) {
			continue
		}
		draft := &checkpoint.LossAcceptance{
			Origin: c.origin, Generation: c.getGeneration() + 1,
			CommitIndex: state.CommitIndex, Size: state.LogSize, Root: [32]byte(state.LogRoot), EpochDigests: state.EpochDigests,
		}
		encoded := string(draft.Encode())
		if counts[encoded]++; counts[encoded] >= c.quorum {
			return draft
		}
	}
	return nil
}

func checkNoLongerLog(draft *checkpoint.LossAcceptance, states []*wire.HistoryState) error {
	for index, state := range states {
		if state.GetCommitIndex() > draft.CommitIndex || state.GetLogSize() > draft.Size {
			return fmt.Errorf("a quorum has halted at commit %d with %d records, but replica %d holds commit %d with %d records; "+
				`keep that replica's data, and follow "Accept a loss" in docs/runbooks.md`,
				draft.CommitIndex, draft.Size, index, state.CommitIndex, state.LogSize)
		}
	}
	return nil
}
