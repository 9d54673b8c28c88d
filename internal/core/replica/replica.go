package replica

import (
	"crypto/ed25519"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

// Config is fixed for the lifetime of a Replica.
type Config struct {
	Cluster   *cluster.Config
	Committee int
	Key       ed25519.PrivateKey
	// Incarnation must be drawn at random for each Open.
	Incarnation uint64
	// Expiry is how long an attempt may wait for votes while consensus makes progress.
	Expiry time.Duration
	// MaxAdmissionWait is that of voting.Config.
	MaxAdmissionWait time.Duration
	// Consensus also names this replica, in its Self field.
	Consensus consensus.Config
	// Ledger must be the same on every replica; the zero value selects the defaults.
	Ledger ledger.Options
	// ColdStartWait is how long a committee that starts from a full stop waits for its last replicas,
	// once a quorum is running.
	ColdStartWait time.Duration
	// IsDiskRestored means that the store may lack what an earlier incarnation has signed: it is empty, a copy or quarantined.
	IsDiskRestored bool
	// TrustedNote, unless it is empty, is a certified note that the host has kept outside the store.
	TrustedNote []byte
	// TrustedAcceptance is the loss acceptance that the host has kept with TrustedNote. ExchangeHistory adopts it even
	// if the certificates of the epochs that it omits are lost.
	TrustedAcceptance []byte
	// EndorsedLoss is the last argument for which EndorseLoss has returned a signature, in any incarnation.
	EndorsedLoss *checkpoint.LossAcceptance
	// TransferLagRecords is the lag from which a recovering replica fetches a snapshot instead of
	// replaying blocks; 0 selects the default.
	TransferLagRecords uint64
	// EpochCertificates optionally holds JSON certificates of the epoch records from epoch 1. A
	// replica with an empty store needs them once most keys of cluster.json have been replaced.
	EpochCertificates [][]byte
	// DropsUnexecutedEpochs deletes the stored certificates of the epochs that the log does not hold. They may be
	// from the other side of a fork. Those of an accepted loss stay.
	DropsUnexecutedEpochs bool
	// ObserveCommit, unless it is nil, receives each commit before its execution.
	ObserveCommit func(consensus.Commit)
	// Wake, unless it is nil, asks the host for an Advance of a stage. Another stage calls it, so it must not block.
	Wake func(StageID)
	// GetNextRelease, unless it is nil, returns the next release (package mempool). The orderer calls it.
	GetNextRelease func() timing.Release
	// ListUnreadBuckets, unless it is nil, returns the current buckets whose checkpoint the host has not yet shown with
	// ExchangeHistory. The executor calls it during the cold start, so it must not block.
	ListUnreadBuckets func() []string
}

func (c *Config) wakeStage(id StageID) {
	if c.Wake != nil {
		c.Wake(id)
	}
}

// isVoter reports whether this replica's key is that of a voter of membership, at its index.
func (c *Config) isVoter(membership *cluster.Membership) bool {
	return membership.GetVoterKey(c.Consensus.Self).Equal(c.Key.Public())
}

// Counters count events since Open.
type Counters struct {
	LeaderTimeouts uint64
	// SkippedSlots are blocks that were missing or too late to commit in their own round.
	SkippedSlots uint64
	// IncarnationConflicts are conflicting blocks or votes that are not evidence.
	IncarnationConflicts uint64
	StateTransfers       uint64
	// RejectedResponses are responses to fetches that failed verification.
	RejectedResponses uint64
}

// Replica is one committee member. See the package documentation for the calling rules.
type Replica struct {
	*orderer
	*executor
	server *server
}

// Open loads the replica's last snapshot and blocks from store. Its stages replay the blocks.
func Open(config Config, store kv.LoggedStore, now time.Duration) (r *Replica, err error) {
	base := stage{
		config: config, self: config.Consensus.Self, now: now, nextTick: now,
		peers:      peering.NewTable(now, 0, config.Consensus.Self),
		toExecutor: &handoff[orderingState, executorWork]{wakeReceiver: func() { config.wakeStage(ExecutorStage) }},
		toOrderer:  &handoff[executionState, ordererWork]{wakeReceiver: func() { config.wakeStage(OrdererStage) }},
	}
	r = &Replica{}
	signedText, err := store.GetLog().Get([]byte{replicastore.KeySignedCheckpoint})
	if err != nil {
		return nil, err
	}
	signed, _ := checkpoint.ParseText(signedText) // openExecutor refuses a corrupt one.
	base.store = &replicastore.FailStop{Store: recordlog.ProtectRecords(store, signed.Size)}
	if r.executor, err = openExecutor(base, store.GetLog()); err != nil {
		return nil, err
	}
	base.store = &replicastore.FailStop{Store: store.GetLog()}
	if r.orderer, err = openOrderer(base, base.toOrderer.getState()); err != nil {
		return nil, err
	}
	r.server = newServer(base, store, r.ledger, &r.snapshots.durability)
	return r, nil
}

// GetStages returns the state machines that the host must run.
func (r *Replica) GetStages() [StageCount]Stage {
	return [...]Stage{OrdererStage: r.orderer, ExecutorStage: r.executor, ServerStage: r.server}
}

func (c *Config) getNextRelease() timing.Release {
	if c.GetNextRelease == nil {
		return timing.Release{}
	}
	return c.GetNextRelease()
}
