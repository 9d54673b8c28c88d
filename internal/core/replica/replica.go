package replica

import (
	"crypto/ed25519"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// tickInterval is the period of all retransmissions, and the shortest of status messages.
	tickInterval = 500 * time.Millisecond
	// Broadcast as Message.Peer addresses every other replica.
	Broadcast = -1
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
	// Consensus also names this replica, in its Self field.
	Consensus consensus.Config
	// Ledger must be the same on every replica; the zero value selects the defaults.
	Ledger ledger.Options
	// ColdStartWait is how long a committee that starts from a full stop waits for its last replicas,
	// once a quorum is running.
	ColdStartWait time.Duration
	// TransferLagRecords is the lag from which a recovering replica fetches a snapshot instead of
	// replaying blocks; 0 selects the default.
	TransferLagRecords uint64
	// EpochCertificates optionally holds JSON certificates of the epoch records from epoch 1. A
	// replica with an empty store needs them once most keys of cluster.json have been replaced.
	EpochCertificates [][]byte
}

// Message is a message to one peer or to Broadcast.
type Message struct {
	Peer    int
	Content *wire.PeerMessage
}

// Output is the work that Advance hands to the host.
type Output struct {
	// Sync requires Store.Sync before Messages are sent and before the next Advance.
	Sync     bool
	Messages []Message
	// Attempts need one AddVote each. An incarnation lists an attempt at most once.
	Attempts []*ledger.Attempt
	// Closed lists the subjects that no longer need a vote.
	Closed []claim.Digest
	// Decided lists the subjects that have an outcome, and so need no further model calls.
	Decided  []claim.Digest
	Receipts []ledger.ClientReceipt
	// Deadline is the latest time for the next Advance.
	Deadline time.Duration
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

// Replica is the state machine. See the package documentation for the calling rules.
type Replica struct {
	config Config
	self   int
	store  kv.Store
	ledger *ledger.Ledger
	// epochs holds the certified epochs, and Decode reads it without the host's lock. It is ahead of
	// the ledger when a peer or the operator has supplied certificates, and one epoch behind it
	// between an epoch's last commit and the certificate of that commit.
	epochs atomic.Pointer[epochchain.Chain]

	ordering
	history
	voting    votingState
	certifier certifier
	transfer  *transfer
	// hasUnextendableLog is set once a transfer has found that the log is no prefix of its target.
	hasUnextendableLog bool
	archiveFetch       fetcher
	snapshots          []retainedSnapshot

	now        time.Duration
	nextTick   time.Duration
	lastStatus time.Duration
	ready      bool
	counters   Counters
	output     Output
	// err is the first storage failure. It is permanent, and suppresses all further output.
	err error
}

// Open loads the replica's last snapshot and blocks from store. Advance replays the blocks.
func Open(config Config, store kv.Store, now time.Duration) (*Replica, error) {
	store = &failStopStore{Store: ledger.ProtectRecords(store)}
	state, err := config.Ledger.Open(config.Cluster, config.Committee, store)
	if err != nil {
		return nil, err
	}
	r := &Replica{
		config: config, self: config.Consensus.Self, store: store, ledger: state,
		now: now, nextTick: now,
	}
	r.archiveFetch.peer = r.self
	r.certifier = certifier{
		self: r.self, key: config.Key, findMembership: r.findMembership, early: make([][]*wire.CheckpointSignature, config.Consensus.ReplicaCount),
	}
	if err := r.loadEpochs(); err != nil {
		return nil, err
	}
	if err := r.openOrdering(); err != nil {
		return nil, err
	}
	if err := errors.Join(r.loadHistory(), r.extendEpochs(config.EpochCertificates)); err != nil {
		return nil, err
	}
	if state.IsImporting() {
		r.startTransfer()
	} else {
		r.adoptSnapshot()
		if certified, isValid := r.verifyNote(r.getValue(keySnapshotNote)); isValid {
			r.certifier.adoptCertified(certified)
		}
	}
	return r, r.err
}

// Advance runs everything that has become possible and returns the resulting work. An error is
// a storage failure or a *Conflict of the replay, after which the host must stop.
func (r *Replica) Advance(now time.Duration) (Output, error) {
	r.now = now
	r.advanceTimers()
	r.certifier.countOwnSignatures()
	r.storeCertified()
	r.enterGeneration()
	r.startEpoch()
	r.advanceTransfer()
	r.advanceHistory()
	hasMoreCommits := r.advanceConsensus()
	if r.core == nil {
		r.advanceRecovery()
	}
	r.storeCertified()
	r.advanceHistory()
	r.signCheckpoints()
	r.advanceCatchUp()
	r.advanceArchiveBackfill()
	if now >= r.nextTick {
		r.nextTick = now + tickInterval
		r.runTick()
	}
	if r.err != nil {
		return Output{}, r.describeFailure()
	}

	output := r.output
	r.output = Output{}
	output.Deadline = min(r.nextTick, r.getOrderingDeadline(), r.getReportDeadline())
	if hasMoreCommits || r.certifier.hasUnsyncedSignature() {
		output.Deadline = now
	}
	return output, nil
}

func (r *Replica) runTick() {
	r.tickOrdering()
	r.tickHistory()
	for _, signature := range r.certifier.advanceTick(r.now) {
		r.broadcastSignature(signature)
	}
	r.requestSnapshotOffers()
}

func (r *Replica) sendMessage(peer int, content *wire.PeerMessage) {
	r.output.Messages = append(r.output.Messages, Message{Peer: peer, Content: content})
}

// checkStorageError records a storage failure and reports whether err is nil.
func (r *Replica) checkStorageError(err error) bool {
	if r.err == nil {
		r.err = err
	}
	return err == nil
}

// getValue returns the row with a one-byte key, or nil if it is absent or the store has failed.
func (r *Replica) getValue(key byte) []byte {
	value, err := r.store.Get([]byte{key})
	r.checkStorageError(err)
	return value
}

func (r *Replica) putValue(key, value []byte) {
	batch := r.store.NewBatch()
	batch.Put(key, value)
	r.checkStorageError(batch.Commit())
}

// isMember reports whether this replica's key is the key of its index in membership.
func (r *Replica) isMember(membership *cluster.Membership) bool {
	return membership.Keys[r.self].Equal(r.config.Key.Public())
}

// IsReady reports whether the ledger is recent enough to answer clients. A replica whose records
// remain uncertified is not ready, because its peers may be on another ledger.
func (r *Replica) IsReady() bool {
	return r.ready && r.GetLogProblem() == nil && !r.certificationProgress.isStalled
}

// GetLedger returns the ledger for queries, which are meaningful only while IsReady.
func (r *Replica) GetLedger() *ledger.Ledger { return r.ledger }

// GetCounters returns the event counts since Open.
func (r *Replica) GetCounters() Counters {
	counters := r.counters
	if r.core != nil {
		counters.LeaderTimeouts += r.core.GetLeaderTimeoutCount()
		counters.SkippedSlots += r.core.GetSkippedSlotCount()
	}
	return counters
}
