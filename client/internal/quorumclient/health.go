package quorumclient

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	// NotificationTimeout is the silence after which a node, which sends several notifications a second, is unresponsive.
	NotificationTimeout = 1500 * time.Millisecond
	// StallTimeout is how long a node's certified size may stay unchanged below that of its committee.
	StallTimeout = 3 * time.Second
	// modelReportTimeout is how long the model of an unresponsive node still counts as available. A
	// node that is connecting or briefly delayed thus causes no refusal.
	modelReportTimeout = 4 * time.Second
)

// nodeReport is the newest notification of a node, without its receipts. It is immutable.
type nodeReport struct {
	*wire.Notification
	receiveTime time.Time
	// progressTime is when the node's certified size last grew or was not behind the committee's.
	progressTime time.Time
}

// NodeHealth is what one node last told this client about itself. Nobody else confirms it.
type NodeHealth struct {
	Index int `json:"index"`
	// Reachable is false if the node does not serve this client. Problem then gives the cause, and
	// the other fields are zero.
	Reachable     bool   `json:"reachable"`
	Problem       string `json:"problem,omitzero"`
	CertifiedSize uint64 `json:"certified_size"`
	// Stalled means that CertifiedSize does not advance although the committee's log is longer.
	Stalled        bool `json:"stalled"`
	ModelAvailable bool `json:"model_available"`
	// ShardRebuildProgress runs from 0 to 1 until the node has verified and rebuilt its rationale shards.
	// It is nil otherwise.
	ShardRebuildProgress *float32 `json:"shard_rebuild_progress,omitzero"`
	// LostSegments counts the rationale segments of which too few shards remain, and AtRiskSegments those
	// of which the reachable nodes hold no spare shard. A node counts those whose shards it lacks.
	LostSegments   uint64 `json:"lost_segments,omitzero"`
	AtRiskSegments uint64 `json:"at_risk_segments,omitzero"`
	// EvictedTimeMs is the Unix time before which the node has left claims, votes and rationales to the archive.
	EvictedTimeMs int64 `json:"-"`
	// HasAuditGap means that the node lacks claims and votes that a state transfer or a restore has skipped.
	HasAuditGap bool `json:"-"`
	// EvictionBlockedIndex is the record whose copy in a bucket keeps the node from evicting, or nil.
	EvictionBlockedIndex *uint64 `json:"-"`
	// StoreID tells the node's data directory from its copies and replacements.
	StoreID uint64 `json:"-"`
	// StartTimeNs tells the node's process from earlier ones, and from that of a clone of its machine.
	StartTimeNs uint64 `json:"-"`
}

func (n *Node) storeReport(notification *wire.Notification) {
	previous, now := n.report.Load(), time.Now()
	report := &nodeReport{Notification: notification, receiveTime: now, progressTime: now}
	if size := notification.CertifiedLogSize; previous != nil && size <= previous.CertifiedLogSize && size < n.Committee.GetCertifiedSize() {
		report.progressTime = previous.progressTime
	}
	if !notification.ModelUnavailable {
		n.modelAvailableTime.Store(&now)
	}
	n.report.Store(report)
	n.failureCode.Store(uint32(codes.OK))
	n.Committee.expirePaymentsCursor()
}

// storeFailure records the error that ended a Watch stream.
func (n *Node) storeFailure(err error) {
	n.report.Store(nil)
	code := status.Code(err)
	// A node refuses an unknown key in the handshake, and gRPC passes the TLS alert on only as text.
	if strings.Contains(err.Error(), "tls: bad certificate") {
		code = codes.PermissionDenied
	}
	// A refusal stands until the node serves this client, because the alert can be lost in the reset
	// of the connection that follows it.
	if code != codes.Unavailable {
		n.failureCode.Store(uint32(code))
	}
}

// getReport returns nil if the node is unresponsive.
func (n *Node) getReport() *nodeReport {
	if report := n.report.Load(); report != nil && time.Since(report.receiveTime) < NotificationTimeout {
		return report
	}
	return nil
}

// IsResponsive reports whether the node has sent a notification within NotificationTimeout.
func (n *Node) IsResponsive() bool { return n.getReport() != nil }

func (n *Node) getFailureCode() codes.Code { return codes.Code(n.failureCode.Load()) }

// describeFailure says why the node is unresponsive. It quotes nothing that the node has sent.
func (n *Node) describeFailure() string {
	if n.isHalted.Load() {
		return "has halted, because its log lacks or contradicts certified records; its /readyz names the repair"
	}
	switch n.getFailureCode() {
	case codes.PermissionDenied:
		return "refuses the client key"
	case transport.GenesisMismatchCode:
		return "has another cluster.json; restore the file that quorate init wrote"
	case codes.ResourceExhausted:
		return "has too many sessions of this client key"
	default:
		return "is unreachable or recovering"
	}
}

// GetHealth returns what the node last reported about itself.
func (n *Node) GetHealth() NodeHealth {
	report := n.getReport()
	if report == nil {
		return NodeHealth{Index: n.Index, Problem: n.describeFailure()}
	}
	health := NodeHealth{
		Index: n.Index, Reachable: true, CertifiedSize: report.CertifiedLogSize, HasAuditGap: report.HasAuditGap,
		EvictedTimeMs: report.EvictedTimeMs, EvictionBlockedIndex: report.EvictionBlockedIndex, StoreID: report.StoreId, StartTimeNs: report.StartTimeNs,
		LostSegments: report.LostSegmentCount, AtRiskSegments: report.AtRiskSegmentCount,
		Stalled: report.receiveTime.Sub(report.progressTime) >= StallTimeout, ModelAvailable: !report.ModelUnavailable,
	}
	// The comparison also drops NaN, which JSON cannot hold.
	if progress := report.ShardRebuildProgress; progress != nil && *progress >= 0 && *progress <= 1 {
		health.ShardRebuildProgress = progress
	}
	return health
}

// CheckAccess returns the error of a condition that no retry can end. It takes a quorum of refusals
// to prove a revocation, because an honest node that lags refuses a key that was just added.
func (c *Committee) CheckAccess() error {
	if c.HoldsForQuorum(func(n *Node) bool { return n.getFailureCode() == codes.PermissionDenied }) {
		return ErrKeyRevoked
	}
	if c.HoldsForQuorum(func(n *Node) bool { return n.getFailureCode() == transport.GenesisMismatchCode }) {
		return ErrGenesisMismatch
	}
	return c.getCheckpointError()
}

// findStalledNodes returns the responsive nodes that have completed no recent round, and the number of the other responsive nodes.
func (v *Voters) findStalledNodes() (stalled replicaset.Set, orderingCount int) {
	for _, n := range v.Nodes {
		if report := n.getReport(); report != nil && report.OrderingStalled {
			stalled.Add(n.Index)
		} else if report != nil {
			orderingCount++
		}
	}
	return stalled, orderingCount
}

// CheckOrdering returns ErrUnavailable if stalled nodes leave less than a quorum.
func (c *Committee) CheckOrdering() error {
	voters := c.GetVoters()
	stalled, orderingCount := voters.findStalledNodes()
	if stalled == 0 || orderingCount >= voters.Quorum {
		return nil
	}
	return NewUnavailableError(fmt.Errorf("%d of the %d nodes of committee %d complete no rounds; check the links between the nodes",
		stalled.Count(), len(voters.Nodes), c.Index))
}

// CheckModels returns ErrModelsUnavailable if a quorum responds and fewer have a model that answers.
// The model of a replica that f+1 nodes report as excluded does not count, because its votes do not.
func (c *Committee) CheckModels() error {
	var (
		voters              = c.GetVoters()
		responsiveCount     int
		available, excluded replicaset.Set
		exclusionCounts     [64]int
	)
	for _, n := range voters.Nodes {
		if report := n.getReport(); report != nil {
			responsiveCount++
			available.SetMember(n.Index, !report.ModelUnavailable)
			for replica := range replicaset.Set(report.ExcludedReplicas).All() {
				exclusionCounts[replica]++
				excluded.SetMember(replica, exclusionCounts[replica] >= voters.WeakQuorumSize)
			}
		} else {
			available.SetMember(n.Index, time.Since(*n.modelAvailableTime.Load()) < modelReportTimeout)
		}
	}
	// The votes of a node that is cut off from an ordering quorum reach no tally. Without such a quorum nothing
	// is admitted, so a submission can wait for the end of the partition.
	if stalled, orderingCount := voters.findStalledNodes(); orderingCount >= voters.Quorum {
		available &^= stalled
	}
	if availableCount := (available &^ excluded).Count(); responsiveCount >= voters.Quorum && availableCount < voters.Quorum {
		return fmt.Errorf("%w; %d of the %d replicas of committee %d can answer and are not excluded, and %d are required",
			ErrModelsUnavailable, availableCount, len(voters.Nodes), c.Index, voters.Quorum)
	}
	return nil
}

// ExplainFailure returns the error of CheckAccess, or else ErrUnavailable with cause and the state
// of the connections.
func (c *Committee) ExplainFailure(cause error) error {
	if err := c.CheckAccess(); err != nil {
		return err
	}
	voters := c.GetVoters()
	err := fmt.Errorf("%w; %d of the %d nodes of committee %d respond, and %d are required",
		NewUnavailableError(cause), voters.SelectNodes((*Node).IsResponsive).Count(), len(voters.Nodes), c.Index, voters.Quorum)
	for _, n := range voters.Nodes {
		if !n.IsResponsive() {
			return fmt.Errorf("%w; replica %d %s", err, n.Index, n.describeFailure())
		}
	}
	return err
}

// GetHeadroom returns the number of further live claims that a responsive node accepts, if it has reported one.
func (n *Node) GetHeadroom() (headroom int64, isReported bool) {
	if report := n.getReport(); report != nil && report.Headroom != nil {
		return int64(*report.Headroom), true
	}
	return 0, false
}

// AcceptsSubmissionOptions reports whether f+1 nodes, and so an honest one, have activated rules version 5.
func (c *Committee) AcceptsSubmissionOptions() bool {
	return c.HoldsForWeakQuorum(func(n *Node) bool {
		report := n.report.Load()
		return report != nil && report.AcceptsSubmissionOptions
	})
}
