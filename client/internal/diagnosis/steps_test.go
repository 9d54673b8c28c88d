package diagnosis

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestSelectStep(t *testing.T) {
	newHalted := func(cause wire.HaltCause, logSize uint64) Node {
		return Node{State: Halted, cause: cause, LogSize: logSize, validCount: logSize, commitIndex: logSize}
	}
	var (
		ready, recovering = Node{State: Ready}, Node{State: Recovering}
		down, rejecting   = Node{State: Unreachable, isImporting: true}, Node{State: Rejecting, isImporting: true}
		short, long       = newHalted(0, 5), newHalted(0, 9)
		contradicted      = newHalted(wire.HaltCause_HALT_CAUSE_CONTRADICTED, 5)
		endorsed          = newHalted(wire.HaltCause_HALT_CAUSE_LOSS_ENDORSED, 5)
		void              = Node{State: Halted, cause: wire.HaltCause_HALT_CAUSE_VOID_COMMITS, LogSize: 20, validCount: 5}
		importing         = Node{State: Halted, LogSize: 30, isImporting: true}
		archived          = Node{State: Halted, Problem: "archived"}
		draft             = &checkpoint.LossAcceptance{CommitIndex: 5, Size: 5}
		holderErr         = errors.New("a retired node holds more")
	)
	for _, test := range []struct {
		nodes     []Node
		draft     *checkpoint.LossAcceptance
		holderErr error
		expected  string
	}{
		{[]Node{ready, ready, ready, recovering}, nil, nil, `^None`},
		{[]Node{ready, ready, ready, down}, nil, nil, `^Check that replicas \[3\] run`},
		{[]Node{ready, contradicted, ready, ready}, nil, nil, `^Replicas \[1\] are on another log.*restart them\.$`},
		{[]Node{ready, endorsed, ready, ready}, nil, nil, `Delete their endorsed-loss.json`},
		{[]Node{ready, ready, down, down}, nil, nil, `^Start replicas \[2 3\].*the quorum is 3`},
		{[]Node{rejecting, rejecting, short, short}, nil, nil, `^Replicas \[0 1\] reject`},
		{[]Node{recovering, recovering, recovering, down}, nil, nil, `^No node has halted`},
		{[]Node{short, short, short, down}, draft, nil, `^Start replicas \[3\].*Only if they are lost: Newer certified records may exist`},
		{[]Node{contradicted, contradicted, recovering, recovering}, nil, nil, `^Replicas \[0 1\] have run on old backups`},
		{[]Node{contradicted, contradicted, contradicted, long}, draft, holderErr, `^The log has forked`},
		{[]Node{short, short, recovering, recovering}, nil, nil, `^Only some nodes have halted`},
		{[]Node{archived, archived, short, short}, nil, nil, "^Paid records may be missing.*the archive has 7.*`quorate restore`"},
		{[]Node{archived, short, short, short}, draft, nil, `^Newer certified records may exist`},
		{[]Node{short, short, short, importing}, draft, holderErr, `^Replicas \[3\] hold an unfinished state transfer`},
		{[]Node{short, long, short, short}, draft, holderErr, `that of replica 1 is the best`},
		{[]Node{void, void, short, newHalted(0, 2)}, nil, nil, `that of replica 2 is the best`},
		{[]Node{newHalted(0, 2), void, newHalted(0, 2), newHalted(0, 3)}, nil, nil, `that of replica 1 is the best`},
		{[]Node{short, short, short, short}, draft, holderErr, `a retired node holds more`},
		{[]Node{void, void, void, void}, &checkpoint.LossAcceptance{Size: 20, VoidRecordCount: 15}, nil, `from index 5.*--keep-void-records`},
		{[]Node{endorsed, endorsed, short, short}, draft, nil, `was interrupted`},
		{[]Node{short, short, short, newHalted(wire.HaltCause_HALT_CAUSE_FORMAT_1, 0)}, draft, nil, `Upgrade from format 1`},
	} {
		var states []*wire.HistoryState
		for index := range test.nodes {
			inspected := &wire.BucketState{Url: "file:///archive", ListedLogSize: 5}
			if test.nodes[index] == archived {
				inspected.LogSize = 7
			}
			test.nodes[index].Replica, states = index, append(states, &wire.HistoryState{Buckets: []*wire.BucketState{inspected}})
		}
		o := observation{nodes: test.nodes, quorum: 3, weakQuorumSize: 2, draft: test.draft, holderErr: test.holderErr, states: states}
		require.Regexp(t, test.expected, o.selectStep())
	}
}

func TestLearnerWithTheNewestDataIsTheSource(t *testing.T) {
	voter, learner := Node{State: Halted, LogSize: 5, validCount: 5}, Node{Replica: 4, State: Recovering, LogSize: 9, validCount: 9}
	o := observation{
		nodes: []Node{voter, voter, voter, voter}, learners: []Node{learner}, quorum: 3, weakQuorumSize: 2,
		draft: &checkpoint.LossAcceptance{Size: 5}, holderErr: errors.New("replica 4 holds more"),
	}
	require.Contains(t, o.selectStep(), "that of replica 4 is the best, with 9 records")
}
