package quorumclient

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
)

var errLogUnconfirmed = status.Error(codes.Unavailable, "the node's log does not include the checkpoint that this client has verified")

// getCheckpointError returns ErrCheckpointNotSaved while the client's disk fails, and ErrLogConflict if
// more than f nodes, and so an honest one, have halted.
func (c *Committee) getCheckpointError() error {
	if err := c.saveError.Load(); err != nil {
		return *err
	}
	voters := c.GetVoters()
	haltedCount := voters.SelectNodes(func(n *Node) bool { return n.isHalted.Load() }).Count()
	if haltedCount < voters.WeakQuorumSize {
		return nil
	}
	return fmt.Errorf("%w; %d of the %d nodes of committee %d have halted; ask `quorate admin diagnose` for the next step: "+
		"start or reconnect the nodes that hold the newest data, or, if that data is lost, run `quorate admin accept-loss`", ErrLogConflict, haltedCount, len(voters.Nodes), c.Index)
}

// confirmLog shows the trusted checkpoint to the node, and returns nil if the node's log includes
// it. It must precede each Watch stream, because a node may come back with an older disk.
func (n *Node) confirmLog(ctx context.Context) error {
	// A node that is catching up sees the same checkpoint until it has reached it.
	shown := n.unconfirmed.Swap(nil)
	if shown == nil {
		shown = n.Committee.trusted.Load()
	}
	state, err := n.ExchangeHistory(ctx, n.Committee.buildHistoryReport(shown))
	n.hasConfirmedLog.Store(state.GetIncludesCheckpoints())
	if err == nil && !state.IncludesCheckpoints {
		n.unconfirmed.Store(shown)
		return errLogUnconfirmed
	}
	return err
}

// confirmLogBeforeCall is the interceptor of all unary calls. A restored node could otherwise count
// towards the answer that a certified claim is unknown.
func (n *Node) confirmLogBeforeCall(
	ctx context.Context, method string, request, reply any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if method != rpc.ClientService_ExchangeHistory_FullMethodName && !n.hasConfirmedLog.Load() && n.Committee.trusted.Load().Size > 0 {
		if err := n.confirmLog(ctx); err != nil {
			return err
		}
	}
	return invoke(ctx, method, request, reply, channel, options...)
}

// BuildTrustedReport returns the report that shows the trusted checkpoint, the epochs and the generation to a node.
func (c *Committee) BuildTrustedReport() *wire.HistoryReport {
	return c.buildHistoryReport(c.trusted.Load())
}

func (c *Committee) buildHistoryReport(shown *trustedCheckpoint) *wire.HistoryReport {
	chain := c.GetChain()
	report := &wire.HistoryReport{LossAcceptance: chain.EncodedAcceptance}
	chain.SetReportedPage(report, chain.SelectNewestPage())
	report.IsAuxiliary = c.Runtime.IsAuxiliary
	paid := c.shown.getLatest()
	report.ShownGeneration, report.ShownLogSize, report.CursorLogSize = paid.Generation, paid.Size, c.shown.cursorSize.Load()
	if shown.note != "" {
		report.Checkpoints = [][]byte{[]byte(shown.note)}
	}
	return report
}

// ExchangeHistory returns the node's state after it has seen report, and adopts any later log
// generation and epochs that the node proves.
func (n *Node) ExchangeHistory(ctx context.Context, report *wire.HistoryReport) (*wire.HistoryState, error) {
	ctx, cancel := context.WithTimeout(ctx, n.Committee.getReadCallTimeout())
	defer cancel()
	return n.Committee.exchangePages(report, func(report *wire.HistoryReport) (*wire.HistoryState, error) {
		state, err := n.GetService().ExchangeHistory(ctx, report)
		n.isHalted.Store(state.GetProblem() != "")
		if err == nil {
			err = n.Committee.learnGeneration(state.LossAcceptance)
		}
		return state, err
	})
}

// exchangePages repeats exchange for as long as the client or the node learns epochs and needs more. If exchange
// fails with epochchain.ErrEpochsMissing, it must return the state too.
func (c *Committee) exchangePages(
	report *wire.HistoryReport, exchange func(*wire.HistoryReport) (*wire.HistoryState, error),
) (*wire.HistoryState, error) {
	for nodeEpoch := int64(-1); ; {
		state, err := exchange(report)
		if err != nil && !errors.Is(err, epochchain.ErrEpochsMissing) {
			return nil, err
		}
		_ = c.learnEpochs(state.EpochOffset, state.EpochCertificates) // The epochs of the other side of a fork do not verify.
		chain := c.GetChain()
		received := epochchain.Page{Offset: state.EpochOffset, Certificates: state.EpochCertificates}
		needsEpochs := err != nil || state.Epoch > report.Epoch && received.GetLastEpoch() < uint64(state.Epoch)
		switch {
		case state.LacksEpochs && int64(state.Epoch) > nodeEpoch:
			nodeEpoch = int64(state.Epoch)
		case needsEpochs && chain.GetEpoch() > report.Epoch:
		case err != nil:
			return nil, err
		default:
			return state, nil
		}
		report = proto.CloneOf(report)
		chain.SetReportedPage(report, chain.SelectPage(state.Epoch))
	}
}
