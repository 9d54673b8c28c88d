package lossacceptance

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

// CheckNoLongerLog returns nil if no running node holds more than draft. Beyond states, it asks the nodes that the
// client's epochs have retired or do not know, because those epochs may be from the other side of a fork.
func CheckNoLongerLog(ctx context.Context, c *quorumclient.Committee, draft *checkpoint.LossAcceptance, states []*wire.HistoryState) error {
	chain := c.GetChain()
	logGeneration := findLogGeneration(c, draft, states)
	var checks errgroup.Group
	for replica, state := range states {
		if err := checkNodeLog(c.GetChain(), state, draft); err != nil {
			return describeHolder(draft, logGeneration, replica, chain.GetMembership().ListAddresses(replica)[0], err)
		}
	}
	for replica := range chain.GetMembership().GetSize() {
		var addresses []string
		replicaKeys := map[string]bool{}
		for epoch := range chain.GetMembership().Epoch + 1 {
			if membership := chain.FindMembership(epoch); membership.GetMembers().Contains(replica) {
				addresses, replicaKeys[string(membership.GetMemberKey(replica))] = append(addresses, membership.ListAddresses(replica)...), true
			}
		}
		slices.Sort(addresses)
		for _, address := range slices.Compact(addresses) {
			// A former address may now belong to another committee.
			isReplicaKey := func(key ed25519.PublicKey) bool {
				current := chain.GetMembership()
				return replicaKeys[string(key)] || current.GetMembers().Contains(replica) && address == current.ListAddresses(replica)[0]
			}
			checks.Go(func() error {
				if err := checkLogAtAddress(ctx, c, address, isReplicaKey, draft); err != nil {
					return describeHolder(draft, logGeneration, replica, address, err)
				}
				return nil
			})
		}
	}
	if err := checks.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// findLogGeneration returns the generation that more than f of states report for the commit of draft.
func findLogGeneration(c *quorumclient.Committee, draft *checkpoint.LossAcceptance, states []*wire.HistoryState) uint32 {
	reportCounts := map[uint32]int{}
	for _, state := range states {
		if bytes.Equal(state.GetLogRoot(), draft.Root[:]) && bytes.Equal(state.StateDigest, draft.StateDigest) {
			if reportCounts[state.LogGeneration]++; reportCounts[state.LogGeneration] >= c.GetVoters().WeakQuorumSize {
				return state.LogGeneration
			}
		}
	}
	return 0
}

// checkLogAtAddress returns nil if no server with a replica key runs at address, or if it holds no more than draft.
// It awaits a slow node until ctx ends. The transport fails a connection that is silent.
func checkLogAtAddress(ctx context.Context, c *quorumclient.Committee, address string, isReplicaKey func(ed25519.PublicKey) bool, draft *checkpoint.LossAcceptance) error {
	state, err := fetchStateAtAddress(ctx, c, address, isReplicaKey)
	if err != nil {
		return err
	}
	return checkNodeLog(c.GetChain(), state, draft)
}

// FetchLearnerState returns the state of the learner at index, or nil if it does not answer.
func FetchLearnerState(ctx context.Context, c *quorumclient.Committee, index int) *wire.HistoryState {
	membership := c.GetMembership()
	for _, address := range membership.ListAddresses(index) {
		if state, _ := fetchStateAtAddress(ctx, c, address, func(key ed25519.PublicKey) bool { return key.Equal(membership.GetMemberKey(index)) }); state != nil {
			return state
		}
	}
	return nil
}

// fetchStateAtAddress returns neither a state nor an error if no server with a replica key runs at address.
func fetchStateAtAddress(ctx context.Context, c *quorumclient.Committee, address string, isReplicaKey func(ed25519.PublicKey) bool) (*wire.HistoryState, error) {
	var isRunning atomic.Bool
	channel, err := transport.DialWithKeyCheck(address, c.Runtime.Key, func(key ed25519.PublicKey) error {
		if !isReplicaKey(key) {
			return errors.New("the server's key is not one of this replica")
		}
		isRunning.Store(true)
		return nil
	}, append([]grpc.DialOption{transport.WithGenesis(c.GetMembership().GenesisDigest)}, c.Runtime.DialOptions...)...)
	if err != nil {
		return nil, fmt.Errorf("cannot be dialed: %w", err)
	}
	defer channel.Close()
	// The report has no checkpoint and no epochs, which a node on another side of a fork would reject.
	state, err := rpc.NewClientServiceClient(channel).ExchangeHistory(ctx, &wire.HistoryReport{IsDrafting: true, EpochOffset: new(uint32(0))})
	if err != nil && isRunning.Load() {
		return nil, describeSilentHolder(err)
	}
	return state, nil
}

// checkNodeLog also fails on a shorter log if the void records of draft may replace valid ones of it.
// Neither size nor generation orders two logs that lack the last accepted log, because a loss can keep any earlier log.
func checkNodeLog(chain *epochchain.Chain, state *wire.HistoryState, draft *checkpoint.LossAcceptance) error {
	if validCount := chain.CountValidRecords(state); draft.VoidRecordCount > 0 && validCount > draft.GetInheritedSize() {
		return fmt.Errorf("holds %d valid records, and only %d of the quorum's are proved to be valid", validCount, draft.GetInheritedSize())
	}
	hasUnprovedRecords := draft.VoidRecordCount > 0 && !state.GetIncludesAcceptedLog() && state.GetLogSize() > draft.GetInheritedSize()
	hasDifferentRoot := len(state.GetLogRoot()) > 0 && !bytes.Equal(state.LogRoot, draft.Root[:])
	if hasDifferentRoot && (hasUnprovedRecords || state.LogGeneration > chain.GetGeneration()) {
		return fmt.Errorf("holds a different log, of generation %d, with %d records that may be valid", state.LogGeneration, state.LogSize)
	}
	return checkLogNotLonger(state, draft)
}

func describeSilentHolder(callErr error) error {
	if code := status.Code(callErr); code == codes.DeadlineExceeded || code == codes.Canceled {
		return errors.New("had not answered when the command ended, so repeat it with a longer --timeout; if that fails too, the node may hold more")
	}
	return errors.New("runs and does not answer this key, so it may hold more")
}

func checkLogNotLonger(state *wire.HistoryState, draft *checkpoint.LossAcceptance) error {
	if state.GetLogSize() > draft.GetInheritedSize() && len(state.LogRoot) == 0 {
		return fmt.Errorf("holds %d records of an unfinished state transfer, from which no generation can start; "+
			"start a node that has the rest, or, if none is left, stop this one and repeat the command", state.LogSize)
	}
	if state.GetCommitIndex() > draft.CommitIndex || state.GetLogSize() > draft.Size {
		return fmt.Errorf("holds commit %d with %d records", state.CommitIndex, state.LogSize)
	}
	return nil
}

func describeHolder(draft *checkpoint.LossAcceptance, logGeneration uint32, replica int, address string, cause error) error {
	return fmt.Errorf("a quorum has halted at commit %d with %d records, but replica %d %w; the quorum's log is of generation %d; "+
		"keep the data of that node at %s, and ask `quorate admin diagnose` for the next step", draft.CommitIndex, draft.Size, replica, cause, logGeneration, address)
}
