package lossacceptance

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

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// lossAcceptanceLifetime is the time that the admins have to sign and deliver a draft.
const lossAcceptanceLifetime = 24 * time.Hour

var errHaltEnded = errors.New("the committee is serving again, so no loss was accepted; delete any proposal")

// hasHaltEnded reports whether a quorum serves a generation before that of draft, so that no quorum can endorse draft.
// It requires states as well as notifications, because a node counts as responsive for some time after it has halted.
func hasHaltEnded(c *quorumclient.Committee, draft *checkpoint.LossAcceptance, states []*wire.HistoryState) bool {
	return c.HoldsForQuorum(func(n *quorumclient.Node) bool {
		return n.IsResponsive() && n.Index < len(states) && states[n.Index] != nil && states[n.Index].Problem == ""
	}) && c.GetGeneration() < draft.Generation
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

// CreateDraft returns the unsigned acceptance of the log at which a quorum has halted, or nil if c is serving.
func CreateDraft(ctx context.Context, c *quorumclient.Committee) ([]byte, error) {
	var refusal string
	for !c.HasResponsiveQuorum() {
		report := c.BuildTrustedReport()
		report.IsDrafting = true
		states, callErrors := CollectStates(ctx, c, report)
		if draft := FindHaltedLog(c, states); draft != nil {
			if err := CheckNoLongerLog(ctx, c, draft, states); err != nil {
				return nil, err
			}
			draft.Expiry = time.Now().Add(lossAcceptanceLifetime).UTC().Truncate(time.Second)
			return draft.Encode(), nil
		}
		refusal = cmp.Or(describeDraftRefusal(states, callErrors), refusal)
		if err := c.Runtime.SleepUnlessClosed(ctx, quorumclient.HedgeDelay); err != nil {
			return nil, fmt.Errorf("%w; %d nodes must be ready, or run this release and be halted at the same commit: "+
				"ask `quorate admin diagnose` for the next step%s", err, c.GetVoters().Quorum, refusal)
		}
	}
	return nil, nil
}

// CheckDraft returns nil if encoded is the current, unexpired draft, or has started the generation that c serves.
func CheckDraft(ctx context.Context, c *quorumclient.Committee, encoded []byte) error {
	acceptance, err := checkpoint.ParseLossAcceptance(encoded)
	if err != nil {
		return err
	}
	draft, err := CreateDraft(ctx, c)
	if err != nil {
		return err
	}
	digest := acceptance.ComputeDigest()
	if current := c.GetChain().Acceptance; draft == nil && current != nil && bytes.Equal(current.ComputeDigest(), digest) {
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

// DeliverSigned gives a signed draft to the nodes, and returns once c serves the new generation.
func DeliverSigned(ctx context.Context, c *quorumclient.Committee, encoded []byte) error {
	acceptance, err := checkpoint.ParseLossAcceptance(encoded)
	if err != nil {
		return err
	}
	if err := CheckDraft(ctx, c, encoded); err != nil {
		return err
	}
	if err := collectEndorsements(ctx, c, acceptance); err != nil {
		return err
	}
	for c.GetGeneration() < acceptance.Generation || !c.HasResponsiveQuorum() || c.GetCertifiedSize() < acceptance.Size {
		report := c.BuildTrustedReport()
		report.LossAcceptance = acceptance.Encode()
		CollectStates(ctx, c, report)
		if err := c.Runtime.SleepUnlessClosed(ctx, quorumclient.WatchRetryInterval); err != nil {
			return fmt.Errorf("the loss is accepted, and log generation %d keeps %d records, but the committee does not serve it yet; repeat the command: %w",
				acceptance.Generation, acceptance.Size, c.ExplainFailure(err))
		}
	}
	return nil
}

// collectEndorsements completes acceptance, unless its generation has already started.
func collectEndorsements(ctx context.Context, c *quorumclient.Committee, acceptance *checkpoint.LossAcceptance) error {
	signers, err := c.GetChain().ProveSigners(acceptance)
	if err != nil {
		return err
	}
	if err := acceptance.VerifyAdminSignatures(signers.GetMembership()); err != nil {
		return err
	}
	proposed := acceptance.Encode()
	acceptance.Endorsements = make([][]byte, signers.GetMembership().GetSize())
	for c.GetGeneration() < acceptance.Generation {
		report := c.BuildTrustedReport()
		report.ProposedLossAcceptance = proposed
		states, _ := CollectStates(ctx, c, report)
		for replica, state := range states {
			if len(state.GetEndorsement()) == ed25519.SignatureSize && replica < len(acceptance.Endorsements) {
				acceptance.Endorsements[replica] = state.Endorsement
			}
		}
		err := acceptance.VerifyEndorsements(signers.GetMembership())
		if err == nil {
			break
		}
		if hasHaltEnded(c, acceptance, states) {
			return fmt.Errorf("%w; a node that has endorsed it stays halted, and its /readyz names the repair", errHaltEnded)
		}
		if c.Runtime.SleepUnlessClosed(ctx, quorumclient.WatchRetryInterval) != nil {
			return fmt.Errorf("%w; check that the nodes are still halted, that their directories are writable, that their clocks are right "+
				"and that every cluster.json agrees on rehearsal, and repeat the command", err)
		}
	}
	return nil
}

// CollectStates returns the state of each voter by replica index, or nil and the error of one that does not answer.
func CollectStates(ctx context.Context, c *quorumclient.Committee, report *wire.HistoryReport) (states []*wire.HistoryState, callErrors []error) {
	nodes := c.GetVoters().Nodes
	indexBound := nodes[len(nodes)-1].Index + 1
	states, callErrors = make([]*wire.HistoryState, indexBound), make([]error, indexBound)
	var calls sync.WaitGroup
	for _, n := range nodes {
		calls.Go(func() { states[n.Index], callErrors[n.Index] = n.ExchangeHistory(ctx, report) })
	}
	calls.Wait()
	return states, callErrors
}

// FindHaltedLog returns the unsigned acceptance of the commit at which a quorum has halted, or nil.
func FindHaltedLog(c *quorumclient.Committee, states []*wire.HistoryState) *checkpoint.LossAcceptance {
	groups := map[string][]*wire.HistoryState{}
	for _, state := range states {
		draft := c.GetChain().DraftAcceptance(state)
		if draft == nil {
			continue
		}
		digest := string(draft.ComputeDigest())
		if groups[digest] = append(groups[digest], state); len(groups[digest]) >= c.GetVoters().Quorum {
			draft.RevokedClientKeys = listRevokedClientKeys(c, states)
			draft.DiscardsAttempts = countNodesWithoutClaims(draft, states) >= c.GetVoters().WeakQuorumSize
			selectGeneration(c, draft, groups[digest])
			return draft
		}
	}
	return nil
}

// countNodesWithoutClaims counts the nodes that have the state of draft and cannot vote on one of its undecided attempts.
func countNodesWithoutClaims(draft *checkpoint.LossAcceptance, states []*wire.HistoryState) (nodeCount int) {
	for _, state := range states {
		if state.GetLacksUndecidedClaims() && bytes.Equal(state.StateDigest, draft.StateDigest) {
			nodeCount++
		}
	}
	return nodeCount
}

// listRevokedClientKeys returns the keys that more than f nodes, and so an honest one, know to be revoked.
func listRevokedClientKeys(c *quorumclient.Committee, states []*wire.HistoryState) (revokedKeys [][]byte) {
	reporters := map[string]replicaset.Set{}
	for replica, state := range states {
		for _, key := range state.GetRevokedClientKeys() {
			keyReporters := reporters[string(key)]
			keyReporters.Add(replica)
			reporters[string(key)] = keyReporters
		}
	}
	for _, key := range slices.Sorted(maps.Keys(reporters)) {
		if reporters[key].Count() >= c.GetVoters().WeakQuorumSize {
			revokedKeys = append(revokedKeys, []byte(key))
		}
	}
	return revokedKeys
}

// selectGeneration gives draft the next generation, or skips those for which an interrupted command has collected
// endorsements of another acceptance. f faulty nodes can make it skip at most one.
func selectGeneration(c *quorumclient.Committee, draft *checkpoint.LossAcceptance, endorsers []*wire.HistoryState) {
	slices.SortFunc(endorsers, func(a, b *wire.HistoryState) int { return cmp.Compare(b.EndorsedGeneration, a.EndorsedGeneration) })
	logGeneration := findLogGeneration(c, draft, endorsers)
	draft.SetGeneration(max(c.GetGeneration()+1, endorsers[min(c.GetVoters().WeakQuorumSize, len(endorsers))-1].EndorsedGeneration), logGeneration)
	if slices.ContainsFunc(endorsers, func(state *wire.HistoryState) bool { return !epochchain.MayEndorse(state, draft) }) {
		draft.SetGeneration(draft.Generation+1, logGeneration)
	}
}
