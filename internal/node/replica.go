package node

import (
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// Replica is the state machine that a node hosts. replica.Replica documents each method and the
// calling rules. The module in bench/ implements it over a leader-based protocol.
type Replica interface {
	Decode(content *wire.PeerMessage) (replica.Inbound, bool)
	GetStages() [replica.StageCount]replica.Stage
	Submit(item *wire.Item) error
	AddVote(vote *wire.Vote)
	AddHostResults(results voting.HostResults)
	HasLateVote(subject claim.Digest) bool
	HasForeignRival(subject claim.Digest, form claim.Form, includesAbstentions bool) bool
	HasCurrentLedger() bool
	HasLateVoteBefore(cutoff uint64) bool
	ExchangeHistory(report *wire.HistoryReport) (*wire.HistoryState, error)
	ConfirmClient(clientKey []byte)
	SetShownSize(size uint64)
	EndorseLoss(acceptance *checkpoint.LossAcceptance) []byte
	SetHostState(state replica.HostState)

	IsReady() bool
	IsFollowing() bool
	HasLostState() bool
	IsInColdStartWait() bool
	GetLogProblem() error
	GetStatus() record.Status
	GetLedger() *ledger.Ledger
	GetMembership() *cluster.Membership
	GetCertified() checkpoint.Certified
	GetChain() *epochchain.Chain
	GetLossAcceptance() []byte
	GetRound() uint64
	GetExecutionLag() time.Duration
	GetCounters() replica.Counters
	ListVerifiedRanges() replica.VerifiedRanges
}

// ReplicaOpener opens the Replica of a node.
type ReplicaOpener func(config replica.Config, store kv.LoggedStore) (Replica, error)

func (n *node) openDefaultReplica(config replica.Config, store kv.LoggedStore) (Replica, error) {
	return replica.Open(config, store, n.getTime())
}
