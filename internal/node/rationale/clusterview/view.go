// Package clusterview holds what all rationale packages know of the committee and the ledger.
package clusterview

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

// LedgerState is what the service needs to know of the node's ledger.
type LedgerState struct {
	// AdmissionCount is the number of attempts that were admitted in all. It sets each author's quota.
	AdmissionCount uint64
	// OwedCounts holds the result of ledger.Ledger.EstimateOwedBallots for each replica.
	OwedCounts [cluster.MaxReplicaCount]uint64
	// Time is the ledger's current time.
	Time time.Time
	// RetentionHorizon is not after the admission of any attempt whose rationales are kept. The segments
	// that were sealed before it are deleted. The zero value keeps all.
	RetentionHorizon time.Time
	Excluded         replicaset.Set
	// IsBusy is true while the node catches up or its votes queue. Repair then yields.
	IsBusy bool
	// TagsReplies is true once every holder accepts the shards of a segment with tags.
	TagsReplies bool
}

// Config configures New.
type Config struct {
	Self int
	// Relay and SentBytes may be nil.
	Relay     *transport.Relay
	SentBytes prometheus.Counter
	Logger    *slog.Logger
	ReadClock func() time.Time
}

// View is one replica's knowledge of its committee. It is safe for concurrent use.
type View struct {
	Config
	StartTime   time.Time
	holders     atomic.Pointer[Holders]
	ledgerState atomic.Pointer[LedgerState]
}

// New returns a view with an empty LedgerState.
func New(config Config, membership *cluster.Membership) *View {
	v := &View{Config: config, StartTime: config.ReadClock()}
	v.ledgerState.Store(&LedgerState{})
	v.holders.Store(newHolders(membership, v.StartTime))
	return v
}

// SetMembership follows a change of the voters. Calls must not overlap.
func (v *View) SetMembership(membership *cluster.Membership) {
	if next, previous := newHolders(membership, v.ReadClock()), v.GetHolders(); next.Voters != previous.Voters || next.Coder.LayoutEpoch != previous.Coder.LayoutEpoch {
		v.holders.Store(next)
		close(previous.Replaced)
	}
}

// GetHolders returns the current voters.
func (v *View) GetHolders() *Holders { return v.holders.Load() }

// GetCoder returns the coder of new segments.
func (v *View) GetCoder() *codec.Coder { return v.GetHolders().Coder }

// IsVoter reports whether replica disperses and holds shards.
func (v *View) IsVoter(replica int) bool { return v.GetHolders().Voters.Contains(replica) }

// SwapLedgerState stores state and returns the previous one.
func (v *View) SwapLedgerState(state LedgerState) *LedgerState { return v.ledgerState.Swap(&state) }

// GetLedgerState returns the latest state, which the caller must not modify.
func (v *View) GetLedgerState() *LedgerState { return v.ledgerState.Load() }

// GetQuorum returns n-f.
func (v *View) GetQuorum() int { return v.GetHolders().Quorum }

// GetFaultLimit returns f.
func (v *View) GetFaultLimit() int { return v.GetHolders().FaultLimit }

// IsExcluded reports whether the ledger has excluded replica, or it is no voter.
func (v *View) IsExcluded(replica int) bool {
	return !v.IsVoter(replica) || v.GetLedgerState().Excluded.Contains(replica)
}

// IsRelayed reports whether the traffic to peer passes through other nodes.
func (v *View) IsRelayed(peer int) bool { return v.Relay.GetRoute(peer).IsRelayed() }

// GetRetentionCutoff returns the lowest segment number that is kept.
func (v *View) GetRetentionCutoff() uint64 {
	return codec.ConvertToSegmentNumber(v.GetLedgerState().RetentionHorizon)
}

// CountSentBytes omits a relayed batch, which the relay counts.
func (v *View) CountSentBytes(receiver int, batch *wire.ShardBatch) {
	if v.SentBytes != nil && !v.IsRelayed(receiver) {
		v.SentBytes.Add(float64(batch.SizeVT()))
	}
}

// ErrCallerExcluded answers each call of an excluded replica.
var ErrCallerExcluded = status.Error(codes.PermissionDenied, "the caller is an excluded replica, or no voter")
