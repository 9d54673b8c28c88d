package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// DraftLossAcceptance returns the unsigned JSON statement that lets a halted committee continue from
// the log that a quorum of its nodes holds. It returns nil if the committee is serving. It fails if
// a running node holds more than that quorum, because an acceptance would discard that data.
func (c *Client) DraftLossAcceptance(ctx context.Context, committee int) ([]byte, error) {
	if err := c.checkCommittee(committee); err != nil {
		return nil, err
	}
	for target := c.committees[committee]; !target.hasResponsiveQuorum(); {
		states := target.collectStates(ctx, target.epochs.Load().EncodedAcceptance)
		if draft := target.findHaltedLog(states); draft != nil {
			if err := checkNoLongerLog(draft, states); err != nil {
				return nil, err
			}
			return draft.Encode(), nil
		}
		if err := c.sleepUnlessClosed(ctx, hedgeDelay); err != nil {
			return nil, fmt.Errorf("%w; %d nodes must be ready, or be halted at the same commit: start more nodes, or restore them again", err, target.quorum)
		}
	}
	return nil, nil
}

// CheckLossAcceptance returns nil if encoded, apart from its signatures, is the current result of
// DraftLossAcceptance or has already taken effect. Each admin must call it before signing, because
// nodes obey an acceptance even while they are serving.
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
		signed.Signatures = nil
		return signed.Encode()
	}
	if current := c.committees[committee].epochs.Load().Acceptance; current != nil && current.Generation == acceptance.Generation {
		draft = encodeUnsigned(*current)
	}
	if !bytes.Equal(draft, encodeUnsigned(*acceptance)) {
		return errors.New("the nodes' log has changed since the loss acceptance was drafted, so it was not signed or sent; delete the proposal")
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
	if err := errors.Join(c.checkCommittee(committee), acceptance.Verify(c.config, c.config.GetOrigin(committee))); err != nil {
		return err
	}
	if err := c.CheckLossAcceptance(ctx, committee, encoded); err != nil {
		return err
	}
	target := c.committees[committee]
	for target.getGeneration() < acceptance.Generation || !target.hasResponsiveQuorum() || target.getCertifiedSize() < acceptance.Size {
		target.collectStates(ctx, encoded)
		if err := c.sleepUnlessClosed(ctx, watchRetryInterval); err != nil {
			return target.explainFailure(err)
		}
	}
	return nil
}

// collectStates returns the state of each node, or nil for one that does not answer.
func (c *committee) collectStates(ctx context.Context, encodedAcceptance []byte) []*wire.HistoryState {
	states := make([]*wire.HistoryState, len(c.nodes))
	var calls sync.WaitGroup
	for index, n := range c.nodes {
		calls.Go(func() { states[index], _ = n.exchangeHistory(ctx, c.witnessed.Load(), encodedAcceptance) })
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
				"restore the cluster from that replica's data, or stop every such replica to discard its data",
				draft.CommitIndex, draft.Size, index, state.CommitIndex, state.LogSize)
		}
	}
	return nil
}
