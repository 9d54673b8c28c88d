package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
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

// IsKeyRevokedByLoss reports whether a loss acceptance that the client has verified keeps clientKey revoked.
func (c *Client) IsKeyRevokedByLoss(clientKey ed25519.PublicKey) bool {
	return slices.ContainsFunc(c.committees, func(target *committee) bool {
		acceptance := target.getChain().Acceptance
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
	return draftAcceptance(ctx, c.committees[committee])
}

// describeDraftRefusal quotes the problem of the first halted node that can endorse no acceptance, or a node's rejection of the report.
func describeDraftRefusal(states []*wire.HistoryState, callErrors []error) string {
	for replica, state := range states {
		if state.GetProblem() != "" && len(state.StateDigest) == 0 {
			return fmt.Sprintf("; replica %d runs an earlier release, whose binary you must replace, or has refused with %#q", replica, state.Problem)
		}
		if rejection := status.Convert(callErrors[replica]); rejection.Code() == codes.InvalidArgument {
			return fmt.Sprintf("; replica %d rejected the checkpoints-N or epochs-N.jsonl of this admin with %#q; "+
				`restore the newest epochs-N.jsonl, or, after a fork, follow "Repair a fork"`, replica, rejection.Message())
		}
	}
	return ""
}

// CheckLossAcceptance returns nil if encoded, apart from its signatures and expiry, is the current result
// of DraftLossAcceptance and has not expired, or has started the generation that the committee serves.
// Each admin calls it before signing.
func (c *Client) CheckLossAcceptance(ctx context.Context, committee int, encoded []byte) error {
	if err := c.checkCommittee(committee); err != nil {
		return err
	}
	return checkAcceptance(ctx, c.committees[committee], encoded)
}

// DeliverLossAcceptance gives a signed result of DraftLossAcceptance to the nodes, and returns once
// the committee serves the new log generation. It sends nothing if the draft is out of date.
func (c *Client) DeliverLossAcceptance(ctx context.Context, committee int, encoded []byte) error {
	if err := c.checkCommittee(committee); err != nil {
		return err
	}
	return deliverAcceptance(ctx, c.committees[committee], encoded)
}

// draftAcceptance returns the unsigned acceptance of the log at which a quorum has halted, or nil if c is serving.
func draftAcceptance(ctx context.Context, c *committee) ([]byte, error) {
	var refusal string
	for !c.hasResponsiveQuorum() {
		report := c.buildTrustedReport()
		report.IsDrafting = true
		states, callErrors := c.collectStates(ctx, report)
		if draft := c.findHaltedLog(states); draft != nil {
			if err := c.checkNoLongerLog(ctx, draft, states); err != nil {
				return nil, err
			}
			draft.Expiry = time.Now().Add(lossAcceptanceLifetime).UTC().Truncate(time.Second)
			return draft.Encode(), nil
		}
		refusal = cmp.Or(describeDraftRefusal(states, callErrors), refusal)
		if err := c.runtime.sleepUnlessClosed(ctx, hedgeDelay); err != nil {
			return nil, fmt.Errorf("%w; %d nodes must be ready, or run this release and be halted at the same commit: "+
				`start more nodes, stop and start all nodes if only some have halted, or follow "Accept a loss" in docs/runbooks.md%s`, err, c.quorum, refusal)
		}
	}
	return nil, nil
}

// checkAcceptance returns nil if encoded is the current, unexpired draft, or has started the generation that c serves.
func checkAcceptance(ctx context.Context, c *committee, encoded []byte) error {
	acceptance, err := checkpoint.ParseLossAcceptance(encoded)
	if err != nil {
		return err
	}
	draft, err := draftAcceptance(ctx, c)
	if err != nil {
		return err
	}
	digest := acceptance.ComputeDigest()
	if current := c.getChain().Acceptance; draft == nil && current != nil && bytes.Equal(current.ComputeDigest(), digest) {
		return nil
	}
	if expected, err := checkpoint.ParseLossAcceptance(draft); err != nil || !bytes.Equal(expected.ComputeDigest(), digest) {
		return errors.New("the nodes' log has changed since the loss acceptance was drafted, so it was not signed or sent; delete the proposal")
	}
	// The hour allows for differences between the admins' clocks.
	if remaining := time.Until(acceptance.Expiry); remaining < 0 || remaining > lossAcceptanceLifetime+time.Hour {
		return fmt.Errorf("expiry %s of the loss acceptance is not within the next %v, so it was not signed or sent; delete the proposal",
			acceptance.Expiry.Format(time.RFC3339), lossAcceptanceLifetime)
	}
	return nil
}

// deliverAcceptance gives a signed draft to the nodes, and returns once c serves the new generation.
func deliverAcceptance(ctx context.Context, c *committee, encoded []byte) error {
	acceptance, err := checkpoint.ParseLossAcceptance(encoded)
	if err != nil {
		return err
	}
	if err := checkAcceptance(ctx, c, encoded); err != nil {
		return err
	}
	if err := c.collectEndorsements(ctx, acceptance); err != nil {
		return err
	}
	for c.getGeneration() < acceptance.Generation || !c.hasResponsiveQuorum() || c.getCertifiedSize() < acceptance.Size {
		report := c.buildTrustedReport()
		report.LossAcceptance = acceptance.Encode()
		c.collectStates(ctx, report)
		if err := c.runtime.sleepUnlessClosed(ctx, watchRetryInterval); err != nil {
			return fmt.Errorf("the loss is accepted, and log generation %d keeps %d records, but the committee does not serve it yet; repeat the command: %w",
				acceptance.Generation, acceptance.Size, c.explainFailure(err))
		}
	}
	return nil
}

// collectEndorsements completes acceptance, unless its generation has already started.
func (c *committee) collectEndorsements(ctx context.Context, acceptance *checkpoint.LossAcceptance) error {
	signers, err := c.getChain().ProveSigners(acceptance)
	if err != nil {
		return err
	}
	if err := acceptance.VerifyAdminSignatures(signers.GetMembership()); err != nil {
		return err
	}
	proposed := acceptance.Encode()
	acceptance.Endorsements = make([][]byte, len(c.nodes))
	for c.getGeneration() < acceptance.Generation {
		report := c.buildTrustedReport()
		report.ProposedLossAcceptance = proposed
		states, _ := c.collectStates(ctx, report)
		for replica, state := range states {
			if len(state.GetEndorsement()) == ed25519.SignatureSize {
				acceptance.Endorsements[replica] = state.Endorsement
			}
		}
		err := acceptance.VerifyEndorsements(signers.GetMembership())
		if err == nil {
			break
		}
		if c.runtime.sleepUnlessClosed(ctx, watchRetryInterval) != nil {
			return fmt.Errorf("%w; check that the nodes are still halted, that their directories are writable and that their clocks are right, "+
				"and repeat the command", err)
		}
	}
	return nil
}

// collectStates returns the state of each node, or nil and the error of one that does not answer.
func (c *committee) collectStates(ctx context.Context, report *wire.HistoryReport) (states []*wire.HistoryState, callErrors []error) {
	states, callErrors = make([]*wire.HistoryState, len(c.nodes)), make([]error, len(c.nodes))
	var calls sync.WaitGroup
	for index, n := range c.nodes {
		calls.Go(func() { states[index], callErrors[index] = n.exchangeHistory(ctx, report) })
	}
	calls.Wait()
	return states, callErrors
}

// findHaltedLog returns the unsigned acceptance of the commit at which a quorum has halted, or nil.
func (c *committee) findHaltedLog(states []*wire.HistoryState) *checkpoint.LossAcceptance {
	groups := map[string][]*wire.HistoryState{}
	for _, state := range states {
		draft := c.getChain().DraftAcceptance(state)
		if draft == nil {
			continue
		}
		digest := string(draft.ComputeDigest())
		if groups[digest] = append(groups[digest], state); len(groups[digest]) >= c.quorum {
			draft.RevokedClientKeys = c.listRevokedClientKeys(states)
			c.selectGeneration(draft, groups[digest])
			return draft
		}
	}
	return nil
}

// listRevokedClientKeys returns the keys that more than f nodes, and so an honest one, know to be revoked.
func (c *committee) listRevokedClientKeys(states []*wire.HistoryState) (revokedKeys [][]byte) {
	reporters := map[string]replicaset.Set{}
	for replica, state := range states {
		for _, key := range state.GetRevokedClientKeys() {
			keyReporters := reporters[string(key)]
			keyReporters.Add(replica)
			reporters[string(key)] = keyReporters
		}
	}
	for _, key := range slices.Sorted(maps.Keys(reporters)) {
		if reporters[key].Count() >= c.weakQuorumSize {
			revokedKeys = append(revokedKeys, []byte(key))
		}
	}
	return revokedKeys
}

// selectGeneration gives draft the next generation, or skips those for which an interrupted command has collected
// endorsements of another acceptance. f faulty nodes can make it skip at most one.
func (c *committee) selectGeneration(draft *checkpoint.LossAcceptance, endorsers []*wire.HistoryState) {
	slices.SortFunc(endorsers, func(a, b *wire.HistoryState) int { return cmp.Compare(b.EndorsedGeneration, a.EndorsedGeneration) })
	logGeneration := c.findLogGeneration(draft, endorsers)
	draft.SetGeneration(max(c.getGeneration()+1, endorsers[c.weakQuorumSize-1].EndorsedGeneration), logGeneration)
	if slices.ContainsFunc(endorsers, func(state *wire.HistoryState) bool { return !epochchain.MayEndorse(state, draft) }) {
		draft.SetGeneration(draft.Generation+1, logGeneration)
	}
}
