package replica

import (
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/voting"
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
	// ObserveCommit, unless it is nil, receives each commit before its execution.
	ObserveCommit func(consensus.Commit)
}

// isMember reports whether this replica's key is the key of its index in membership.
func (c *Config) isMember(membership *cluster.Membership) bool {
	return membership.Keys[c.Consensus.Self].Equal(c.Key.Public())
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

// Replica is the state machine. See the package documentation for the calling rules. It routes
// inputs to its components and applies their effects; no component refers back to it.
type Replica struct {
	config Config
	self   int

	store  *failStopStore
	ledger *ledger.Ledger
	epochs *epochStore
	blocks *blockStore
	dag    *dag
	peers  peerTable

	history   *history
	recovery  *recovery
	catchUp   *catchUp
	transfer  *transfer
	backfill  *archiveBackfill
	certifier *certifier
	snapshots *snapshotRetention
	server    *server
	mempool   *mempool
	proposer  *proposer
	accuser   *accuser
	voting    *voting.Participant

	hostState      HostState
	now            time.Duration
	nextTick       time.Duration
	lastStatusTime time.Duration
	// isExecutionDeferred is set if the last Advance returned before it executed a commit.
	isExecutionDeferred bool
	// hasExecutionBacklog is set if the last execution stopped at its limit, with commits left.
	hasExecutionBacklog bool
	counters            Counters
	output              Output
}

// Open loads the replica's last snapshot and blocks from store. Advance replays the blocks.
func Open(config Config, store kv.Store, now time.Duration) (*Replica, error) {
	r := &Replica{config: config, self: config.Consensus.Self, store: &failStopStore{Store: ledger.ProtectRecords(store)}, now: now, nextTick: now}
	if err := r.openComponents(); err != nil {
		return nil, err
	}
	if err := errors.Join(r.history.loadState(), r.extendEpochs(config.EpochCertificates)); err != nil {
		return nil, err
	}
	if r.ledger.IsImporting() {
		r.startTransfer()
	} else {
		r.adoptSnapshot()
		if certified, isValid := r.epochs.verifyNote(r.store.getValue(keySnapshotNote)); isValid {
			r.certifier.adoptCertified(certified)
		}
	}
	return r, r.store.err
}

// openComponents creates the components in the order of their dependencies.
func (r *Replica) openComponents() (err error) {
	config, replicaCount := r.config, r.config.Consensus.ReplicaCount
	if r.ledger, err = config.Ledger.Open(config.Cluster, config.Committee, r.store); err != nil {
		return err
	}
	if r.epochs, err = openEpochStore(config, r.store, r.ledger); err != nil {
		return err
	}
	if r.blocks, err = openBlockStore(r.store, r.ledger, replicaCount); err != nil {
		return err
	}
	r.dag = &dag{config: config.Consensus, epochs: r.epochs, blocks: r.blocks}
	r.peers = newPeerTable(r.now, replicaCount, r.self)

	r.history = newHistory(config.ColdStartWait, r.store, r.ledger, r.epochs)
	r.catchUp = newCatchUp(config, r.ledger, r.epochs, r.dag, r.peers)
	r.transfer = &transfer{self: r.self, ledger: r.ledger, peers: r.peers}
	r.backfill = &archiveBackfill{ledger: r.ledger, peers: r.peers, fetch: fetcher{peer: r.self}}
	r.certifier = &certifier{self: r.self, key: config.Key, epochs: r.epochs, early: make([][]*wire.CheckpointSignature, replicaCount)}
	r.snapshots = &snapshotRetention{config: config.Consensus, store: r.store, ledger: r.ledger, epochs: r.epochs, blocks: r.blocks}
	r.server = &server{
		self: r.self, store: r.store, ledger: r.ledger, epochs: r.epochs, blocks: r.blocks, dag: r.dag, peers: r.peers,
		requestedChunks: make([][]*wire.SnapshotChunk, replicaCount),
	}
	r.mempool = &mempool{}
	r.voting = voting.NewParticipant(voting.Config{
		Self: r.self, Incarnation: config.Incarnation, Expiry: config.Expiry, QueueItem: r.mempool.urgent.pushItem,
		GetSilenceDuration: func(peer int) time.Duration { return r.peers.getSilenceDuration(r.now, peer) },
	}, r.ledger)
	r.proposer = &proposer{
		config: config, self: r.self, ledger: r.ledger, epochs: r.epochs, dag: r.dag, mempool: r.mempool, voting: r.voting,
		refunds: newRefundPolicy(config.Consensus.RefundFactor, r.ledger.GetLogSize()),
	}
	r.accuser = &accuser{ledger: r.ledger, accusationTimes: map[int]time.Duration{}}
	r.recovery = &recovery{
		config: config, self: r.self, epochs: r.epochs, peers: r.peers, reports: make([]peerReport, replicaCount),
		ownHighest: getHeaderRound(r.blocks.highest[r.self]),
	}
	return nil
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
	if r.transfer.isRunning() {
		r.applyTransferEffects(r.transfer.advanceState(now, r.isCaughtUp()))
	}
	r.advanceHistory()
	hasMoreCommits := r.advanceConsensus()
	if !r.dag.isRunning() {
		r.advanceRecovery()
	}
	r.storeCertified()
	r.advanceHistory()
	r.signCheckpoints()
	r.advanceCatchUp()
	if r.recovery.isReady() {
		r.sendMessages(r.backfill.advanceFetch(now))
	}
	if now >= r.nextTick {
		r.nextTick = now + tickInterval
		r.runTick()
	}
	if r.store.err != nil {
		return Output{}, r.history.describeFailure()
	}

	output := r.output
	r.output = Output{}
	output.Sync = r.history.takeSyncRequest() || output.Sync
	output.Deadline = min(r.nextTick, r.getOrderingDeadline(), r.voting.GetReportDeadline())
	if hasMoreCommits || r.certifier.hasUnsyncedSignature() {
		output.Deadline = now
	}
	return output, nil
}

func (r *Replica) runTick() {
	r.tickOrdering()
	if r.history.advanceTick(r.now, r.maySign()) {
		r.sendHistoryReport(Broadcast)
	}
	for _, signature := range r.certifier.advanceTick(r.now) {
		r.broadcastSignature(signature)
	}
	r.sendMessages(r.transfer.requestOffers())
}

func (r *Replica) sendMessage(peer int, content *wire.PeerMessage) {
	r.output.Messages = append(r.output.Messages, Message{Peer: peer, Content: content})
}

func (r *Replica) sendMessages(messages []Message) {
	r.output.Messages = append(r.output.Messages, messages...)
}

// sendResponse sends a message that peer has caused, and charges it to the budget of peer.
func (r *Replica) sendResponse(peer int, response *wire.PeerMessage) {
	r.output.Messages = append(r.output.Messages, r.peers.chargeResponse(r.now, peer, response))
}

func (r *Replica) countRejection(isRejected bool) {
	if isRejected {
		r.counters.RejectedResponses++
	}
}
