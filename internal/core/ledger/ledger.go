package ledger

import (
	"bytes"
	"container/list"
	"fmt"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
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
	options       Options
	config        *cluster.Config
	committee     int
	genesisPolicy *checker.Policy

	replicatedState
	tallyIndexes
	storageState
	scratchState
	auditLog  *auditlog.Log
	publisher viewPublisher

	listsClosedTallies bool
}

// replicatedState is the same on every node after the same commits. A snapshot encodes it.
type replicatedState struct {
	position   *wire.ConsensusPosition
	log        *recordlog.Log
	state      *wire.LedgerState
	membership *cluster.Membership
	// rule is that of membership. It and rulesByEpoch follow from state.
	rule         *decision.Rule
	rulesByEpoch membershipRules
	policy       *checker.Policy
	calibration  *calibration.State
	// openTallies holds each *tally in admission order.
	openTallies    list.List
	admissionQueue admissionQueue
}

// tallyIndexes follows from the replicated state, and is rebuilt when a snapshot is restored.
type tallyIndexes struct {
	talliesBySubject     map[claim.Digest]*tally
	talliesByRecordIndex map[uint64]*tally
	// undecidedByIndex holds the tallies that have no outcome yet, by admission index. None of them
	// is below firstUndecidedIndex.
	undecidedByIndex    map[uint64]*tally
	firstUndecidedIndex uint64
	// undecidedCountsByKey counts the tallies of pendingByClaimID for each client key.
	undecidedCountsByKey map[string]int
	// pendingByClaimID and pendingHistories hold the tallies that have no record yet.
	pendingByClaimID map[string]*tally
	pendingHistories map[string]*pendingHistory
	// conditions and watermarks are what the open tallies were last evaluated under.
	conditions conditions
	watermarks watermarks
}

// storageState is this node's store and its caches. It differs between nodes, and affects no result.
type storageState struct {
	store kv.Store
	rows  *rowstore.Store
	index *claimindex.Index
	// earlierPolicies saves compiling a policy for each resolution of a claim that pinned it.
	earlierPolicies *simplelru.LRU[claim.Digest, *checker.Policy]
}

// scratchState only saves allocations. Each use overwrites the buffers.
type scratchState struct {
	voteBuffer   voteBuffer
	interner     interner
	ballots      ballotBuffer
	observations []calibration.Observation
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
	if err := checkRulesVersion(config.RulesVersion); err != nil {
		return nil, err
	}
	rows, err := rowstore.Open(store)
	if err != nil {
		return nil, err
	}
	const cachedPolicyCount = 16
	earlierPolicies, _ := simplelru.NewLRU[claim.Digest, *checker.Policy](cachedPolicyCount, nil) // It fails only on a size below 1.
	l := &Ledger{
		options: o, config: config, committee: committee, genesisPolicy: policy,
		replicatedState: replicatedState{membership: membership},
		storageState: storageState{
			store: store, rows: rows, earlierPolicies: earlierPolicies,
		},
	}
	snapshot, err := l.loadSnapshot()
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
	l.index = claimindex.Open(rows, l.log.GetReader(), membership.GetSize(), l.publisher.recordChangedClaim)
	if root := l.log.GetRoot(); logSize > 0 && !l.IsImporting() && !bytes.Equal(root[:], snapshot.LogRoot) {
		return nil, fmt.Errorf("the stored log of %d records does not have the root of the snapshot", logSize)
	}
	l.auditLog = auditlog.Open(rows, l.log, l.findOldestWaitingCommit)
	l.auditLog.IsErased = l.index.IsErased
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

// GetFirstUndecidedIndex returns the lowest admission index of an attempt without an outcome, or the
// admission count if every attempt has one.
func (l *Ledger) GetFirstUndecidedIndex() uint64 { return l.firstUndecidedIndex }

// GetOpenCount returns the number of open tallies, decided or not.
func (l *Ledger) GetOpenCount() int { return l.openTallies.Len() }

// GetUndecidedCount returns the number of admitted attempts that have no record yet.
func (l *Ledger) GetUndecidedCount() int { return len(l.pendingByClaimID) }

// GetMembership returns the committee in the current epoch.
func (l *Ledger) GetMembership() *cluster.Membership { return l.membership }

// GetPolicy returns the policy that the next admission pins.
func (l *Ledger) GetPolicy() *checker.Policy { return l.policy }

// IsExcluded reports whether the payloads of replica are ignored.
func (l *Ledger) IsExcluded(replica int) bool {
	return replica < len(l.state.Replicas) && l.state.Replicas[replica].Excluded
}

// ListEpochRecords returns the record index of each epoch record, from epoch 1.
func (l *Ledger) ListEpochRecords() []uint64 { return slices.Clone(l.state.EpochRecords) }

// IsOpen reports whether the tally of subject still takes votes.
func (l *Ledger) IsOpen(subject claim.Digest) bool { return l.talliesBySubject[subject] != nil }

// NeedsVote reports whether a first ballot of replica on subject would count.
func (l *Ledger) NeedsVote(subject claim.Digest, replica int) bool {
	return l.GetNeededOrdinal(subject, replica) == decision.FirstOrdinal
}

// GetNeededOrdinal returns the ordinal of the ballot of replica that would count on subject, or 0.
func (l *Ledger) GetNeededOrdinal(subject claim.Digest, replica int) uint32 {
	open := l.talliesBySubject[subject]
	if open == nil || l.IsExcluded(replica) || !l.membership.GetVoters().Contains(replica) {
		return 0
	}
	return open.getNeededOrdinal(replica)
}

// GetAuditLog returns the audit log, for the node to serve, back-fill and prune.
func (l *Ledger) GetAuditLog() *auditlog.Log { return l.auditLog }
