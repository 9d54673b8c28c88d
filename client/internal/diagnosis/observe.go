// Package diagnosis derives the operator's next step from the states of a committee's nodes.
package diagnosis

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/client/internal/lossacceptance"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// connectTimeout is the time for which a new client awaits the nodes that are not ready.
const connectTimeout = 3 * time.Second

// State is the condition of one node.
type State string

// The values of State.
const (
	Ready       State = "ready"
	Recovering  State = "recovering"
	Halted      State = "halted"
	Unreachable State = "unreachable"
	// Rejecting means that the node does not accept the client's checkpoint or epochs.
	Rejecting State = "rejecting"
)

// Node is what one node says about itself. A faulty node can say anything.
type Node struct {
	Replica    int    `json:"replica"`
	State      State  `json:"state"`
	LogSize    uint64 `json:"log_size"`
	Generation uint32 `json:"generation"`
	// Problem is the reason for which the node has halted, or the error of the call.
	Problem string `json:"problem,omitzero"`

	cause       wire.HaltCause
	commitIndex uint64
	// validCount omits the records that an accepted loss may have voided.
	validCount  uint64
	isImporting bool
}

// observation holds everything from which selectStep derives the next step.
type observation struct {
	// nodes holds the voters. A learner signs nothing, but may hold the newest records.
	nodes, learners        []Node
	quorum, weakQuorumSize int
	// draft is the acceptance of the log at which a quorum has halted, or nil. holderErr names a node that may hold more.
	draft     *checkpoint.LossAcceptance
	holderErr error
	// states is indexed by replica.
	states      []*wire.HistoryState
	isRehearsal bool
}

// Report describes one committee.
type Report struct {
	Committee int    `json:"committee"`
	IsServing bool   `json:"serving"`
	Nodes     []Node `json:"nodes"`
	NextStep  string `json:"next_step"`
}

// DiagnoseCommittee signs nothing. Like every call, it shows the client's checkpoint to the nodes.
func DiagnoseCommittee(ctx context.Context, c *quorumclient.Committee) (Report, error) {
	isUnready := func(n *quorumclient.Node) bool { return !n.IsResponsive() }
	for start := time.Now(); c.GetVoters().SelectNodes(isUnready) != 0 && time.Since(start) < connectTimeout; {
		if err := c.Runtime.SleepUnlessClosed(ctx, quorumclient.PollInterval); err != nil {
			return Report{}, err
		}
	}
	report := c.BuildTrustedReport()
	report.IsDrafting = true
	voters := c.GetVoters()
	states, callErrors := lossacceptance.CollectStates(ctx, c, report)
	o := observation{quorum: voters.Quorum, weakQuorumSize: voters.WeakQuorumSize, draft: lossacceptance.FindHaltedLog(c, states), states: states}
	o.isRehearsal = c.GetMembership().IsRehearsal
	for _, n := range voters.Nodes {
		if n.Index < len(states) {
			o.nodes = append(o.nodes, describeNode(n, states[n.Index], callErrors[n.Index]))
		}
	}
	if !o.isServing() {
		for index := range c.GetMembership().GetLearners().All() {
			if state := lossacceptance.FetchLearnerState(ctx, c, index); state != nil {
				o.learners = append(o.learners, describeNode(c.GetNode(index), state, nil))
			}
		}
	}
	if o.draft != nil {
		o.holderErr = lossacceptance.CheckNoLongerLog(ctx, c, o.draft, states)
	}
	return Report{Committee: c.Index, IsServing: o.isServing(), Nodes: o.nodes, NextStep: o.selectStep()}, ctx.Err()
}

func describeNode(n *quorumclient.Node, state *wire.HistoryState, callErr error) Node {
	described := Node{
		Replica: n.Index, State: Recovering, LogSize: state.GetLogSize(), Generation: state.GetLogGeneration(), Problem: state.GetProblem(),
		cause: state.GetHaltCause(), commitIndex: state.GetCommitIndex(), validCount: n.Committee.GetChain().CountValidRecords(state),
		isImporting: len(state.GetLogRoot()) == 0,
	}
	switch {
	case status.Code(callErr) == codes.InvalidArgument:
		described.State, described.Problem = Rejecting, status.Convert(callErr).Message()
	case callErr != nil:
		described.State, described.Problem = Unreachable, status.Convert(callErr).Message()
	case described.Problem != "":
		described.State = Halted
	case n.IsResponsive():
		described.State = Ready
	}
	return described
}
