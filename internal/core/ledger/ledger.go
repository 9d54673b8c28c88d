// Package ledger is the replicated state machine: it turns the ordered blocks into admissions,
// tallies, decisions, exclusions and a Merkle log of records.
//
// Everything that Execute changes is a function of the commit sequence alone. The package reads
// no clock, iterates over no map where order matters, and puts no library's error text into a
// record. A Ledger is not safe for concurrent use, except for ReadRange and PrefetchRows.
//
// Rows that never change (records, tree nodes, the archive) are written by each Execute, and a
// replay writes the same rows again. All other state reaches the store only together with a
// snapshot, so Open returns the state of the last snapshot and the caller replays from there.
package ledger

import (
	"bytes"
	"cmp"
	"container/list"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Options are limits that affect the replicated state, so every node of a committee must use the
// same values. A zero field selects the default.
type Options struct {
	// SnapshotInterval is the largest number of commits between two snapshots.
	SnapshotInterval uint64
	// MaxOpenTallies is the number of open tallies at which admission stops.
	MaxOpenTallies int
}

const (
	defaultSnapshotInterval = 600
	defaultMaxOpenTallies   = 200_000
)

// Ledger is the state machine of one committee on one node.
type Ledger struct {
	options       Options
	config        *cluster.Config
	committee     int
	genesisPolicy *checker.Policy
	rule          *decision.Rule

	store kv.Store
	// batch collects the writes of the running method; see getBatch.
	batch    kv.Batch
	manifest *wire.LedgerManifest
	position *wire.ConsensusPosition
	log      *merklelog.Log
	// changedRows holds the claim rows that have changed since the last snapshot.
	changedRows map[string]*wire.ClaimRow
	rowCache    *rowCache
	shared      sharedBlocks

	state       *wire.LedgerState
	membership  *cluster.Membership
	policy      *checker.Policy
	calibration *calibration.State

	// openTallies holds each *tally in admission order; the three maps index it.
	openTallies      list.List
	talliesBySubject map[claim.Digest]*tally
	// pendingByClaimID and pendingHistories hold the tallies that have no record yet.
	pendingByClaimID map[string]*tally
	pendingHistories map[string]*pendingHistory

	// conditions is what the open tallies were last evaluated under.
	conditions conditions
	interner   interner

	// Each use overwrites these buffers.
	ballots      []decision.Ballot
	observations []calibration.Observation
	voteBuffer   voteBuffer
	entryBuffer  []byte
	// warmedSum keeps the compiler from removing the loads of warmTallies.
	warmedSum int64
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
	rule, err := decision.NewRule(membership.GetFamilyIndexes())
	if err != nil {
		return nil, err
	}
	policy, err := checker.ParsePolicy(config.Policy)
	if err != nil {
		return nil, fmt.Errorf("policy of the cluster configuration: %w", err)
	}
	o.SnapshotInterval = cmp.Or(o.SnapshotInterval, defaultSnapshotInterval)
	o.MaxOpenTallies = cmp.Or(o.MaxOpenTallies, defaultMaxOpenTallies)
	l := &Ledger{
		options: o, config: config, committee: committee, genesisPolicy: policy, rule: rule,
		store: store, changedRows: map[string]*wire.ClaimRow{}, rowCache: newRowCache(), shared: newSharedBlocks(membership.GetSize()),
		membership: membership, ballots: make([]decision.Ballot, membership.GetSize()),
		observations: make([]calibration.Observation, membership.GetSize()),
	}
	if err := l.loadManifest(); err != nil {
		return nil, err
	}
	snapshot, err := l.loadSnapshot()
	if err != nil {
		return nil, err
	}
	logSize := snapshot.LogSize
	if l.IsImporting() {
		logSize = l.manifest.GetImportedLogSize()
	}
	if l.log, err = merklelog.Open(logSize, treeStore{l}); err != nil {
		return nil, fmt.Errorf("open the log: %w", err)
	}
	if root := l.log.GetRoot(); logSize > 0 && !l.IsImporting() && !bytes.Equal(root[:], snapshot.LogRoot) {
		return nil, fmt.Errorf("the stored log of %d records does not have the root of the snapshot", logSize)
	}
	if err := l.restoreSnapshot(snapshot); err != nil {
		return nil, err
	}
	return l, nil
}

// GetCommitIndex returns the number of commits executed, over all epochs.
func (l *Ledger) GetCommitIndex() uint64 { return l.state.CommitIndex }

// GetAdmissionCount returns the number of attempts ever admitted.
func (l *Ledger) GetAdmissionCount() uint64 { return l.state.AdmissionCount }

// GetOldestOpenIndex returns the lowest admission index of an open tally, if there is one.
func (l *Ledger) GetOldestOpenIndex() (uint64, bool) {
	oldest := l.openTallies.Front()
	if oldest == nil {
		return 0, false
	}
	return oldest.Value.(*tally).AdmissionIndex, true
}

// GetOpenCount returns the number of open tallies, decided or not.
func (l *Ledger) GetOpenCount() int { return l.openTallies.Len() }

// GetUndecidedCount returns the number of admitted attempts that have no record yet.
func (l *Ledger) GetUndecidedCount() int { return len(l.pendingByClaimID) }

// GetMembership returns the committee in the current epoch.
func (l *Ledger) GetMembership() *cluster.Membership { return l.membership }

// GetPolicy returns the policy that the next admission pins.
func (l *Ledger) GetPolicy() *checker.Policy { return l.policy }

// IsExcluded reports whether the payloads of replica are ignored.
func (l *Ledger) IsExcluded(replica int) bool { return l.state.Replicas[replica].Excluded }

// ListEpochRecords returns the record index of each epoch record, from epoch 1.
func (l *Ledger) ListEpochRecords() []uint64 { return slices.Clone(l.state.EpochRecords) }

// IsOpen reports whether the tally of subject still takes votes.
func (l *Ledger) IsOpen(subject claim.Digest) bool { return l.talliesBySubject[subject] != nil }

// NeedsVote reports whether a vote of replica on subject would count.
func (l *Ledger) NeedsVote(subject claim.Digest, replica int) bool {
	open := l.talliesBySubject[subject]
	return open != nil && !l.IsExcluded(replica) && open.lacksVote(replica)
}
