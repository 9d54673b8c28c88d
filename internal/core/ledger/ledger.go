package ledger

import (
	"bytes"
	"fmt"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/admission"
	"github.com/lorvane/quorate/internal/core/ledger/attempts"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/policystore"
	"github.com/lorvane/quorate/internal/core/ledger/query"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/recordwriter"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/core/ledger/settlement"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/core/ledger/tasks"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Options are limits that affect the replicated state, so every node of a committee must use the
// same values. A zero field selects the value of the active rules.
type Options struct {
	// SnapshotInterval is the largest number of commits between two snapshots.
	SnapshotInterval uint64
	// MaxOpenTallies is the number of open tallies at which admission stops.
	MaxOpenTallies int
	// MaxOpenClaimBytes is the total size of their claims at which admission stops.
	MaxOpenClaimBytes uint64
	// IsSequential keeps all work on the caller's goroutine, for a simulation that meters it. It affects
	// no result, so it may differ between nodes.
	IsSequential bool
}

// Ledger is the state machine of one committee on one node.
type Ledger struct {
	// Reader describes the open attempts to the replica's voter.
	*attempts.Reader
	options Options
	tasks   tasks.Runner

	// These are the same on every node after the same commits. A snapshot encodes them.
	position *wire.ConsensusPosition
	state    *replicated.State
	tallies  *tally.Set
	queue    *admission.Queue
	policies *policystore.Store
	log      *recordlog.Log

	// These differ between nodes, and affect no result.
	store     kv.Store
	rows      *rowstore.Store
	index     *claimindex.Index
	records   *recordwriter.Writer
	auditLog  *auditlog.Log
	publisher *query.Publisher

	buffers            settlement.Buffers
	listsClosedTallies bool
}

// Open loads the last snapshot in store, or the genesis state if there is none.
func Open(config *cluster.Config, committee int, store kv.Store) (*Ledger, error) {
	return Options{}.Open(config, committee, store)
}

// Open is the package's Open with other limits.
func (o Options) Open(config *cluster.Config, committee int, store kv.Store) (*Ledger, error) {
	membership, err := config.NewMembership(committee)
	if err != nil {
		return nil, err
	}
	if _, err := decision.NewRule(membership.GetFamilyIndexes()); err != nil {
		return nil, err
	}
	policy, err := checker.ParseAdoptedPolicy(config.Policy)
	if err != nil {
		return nil, fmt.Errorf("policy of the cluster configuration: %w", err)
	}
	if err := replicated.CheckRulesVersion(config.RulesVersion); err != nil {
		return nil, err
	}
	rows, err := rowstore.Open(store)
	if err != nil {
		return nil, err
	}
	l := &Ledger{options: o, tasks: tasks.Runner{IsSequential: o.IsSequential}, queue: admission.NewQueue(), store: store, rows: rows, publisher: &query.Publisher{}}
	l.tallies = tally.NewSet(l.publisher)
	l.state = replicated.NewState(config, committee, membership, l.tallies)
	snapshot, err := l.loadSnapshot(policy)
	if err != nil {
		return nil, err
	}
	logSize := snapshot.LogSize
	if l.IsImporting() {
		logSize = l.rows.Manifest.GetImportedLogSize()
	}
	if l.log, err = recordlog.Open(rows, logSize); err != nil {
		return nil, fmt.Errorf("open the log: %w", err)
	}
	l.index = claimindex.Open(rows, l.log.GetReader(), membership.GetSize(), l.publisher.RecordChangedClaim)
	if root := l.log.GetRoot(); logSize > 0 && !l.IsImporting() && !bytes.Equal(root[:], snapshot.LogRoot) {
		return nil, fmt.Errorf("the stored log of %d records does not have the root of the snapshot", logSize)
	}
	l.auditLog = auditlog.Open(rows, l.log, l.findOldestWaitingCommit)
	l.auditLog.IsErased = l.index.IsErased
	l.policies = policystore.NewStore(rows, l.log, policy)
	l.records = recordwriter.NewWriter(l.state, l.policies, l.log, l.index)
	l.Reader = attempts.NewReader(l.state, l.tallies, l.queue, l.policies, l.log, l.index, l.auditLog)
	l.publisher.Sources = query.Sources{
		State: l.state, Tallies: l.tallies, Policies: l.policies, Rows: rows, Log: l.log, Index: l.index, AuditLog: l.auditLog, Tasks: l.tasks,
	}
	if err := l.restoreSnapshot(snapshot); err != nil {
		return nil, err
	}
	return l, nil
}

// SetListsClosedTallies selects whether Effects.ClosedTallies is filled. It affects no result.
func (l *Ledger) SetListsClosedTallies(isListed bool) { l.listsClosedTallies = isListed }

// findOldestWaitingCommit is an auditlog.WaitingCommitFinder.
func (l *Ledger) findOldestWaitingCommit() (recordIndex *uint64, openTally *wire.Tally, err error) {
	recordIndex, err = l.index.FindOldestWaitingCommit(l.GetLogSize())
	if recordIndex != nil && l.tallies.FindByRecordIndex(*recordIndex) != nil {
		openTally = l.tallies.FindByRecordIndex(*recordIndex).Tally
	}
	return recordIndex, openTally, err
}
