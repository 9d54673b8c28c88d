package client

import (
	"cmp"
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
	// A node sends several notifications a second, and is unresponsive after notificationTimeout
	// without one.
	notificationTimeout = 1500 * time.Millisecond
	// stallTimeout is how long a node's certified size may stay unchanged below that of its committee.
	stallTimeout = 3 * time.Second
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
}

func (n *node) storeReport(notification *wire.Notification) {
	previous, now := n.report.Load(), time.Now()
	report := &nodeReport{Notification: notification, receiveTime: now, progressTime: now}
	if size := notification.CertifiedLogSize; previous != nil && size <= previous.CertifiedLogSize && size < n.committee.getCertifiedSize() {
		report.progressTime = previous.progressTime
	}
	if !notification.ModelUnavailable {
		n.modelAvailableTime.Store(&now)
	}
	n.report.Store(report)
	n.failureCode.Store(uint32(codes.OK))
}

// storeFailure records the error that ended a Watch stream.
func (n *node) storeFailure(err error) {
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
func (n *node) getReport() *nodeReport {
	if report := n.report.Load(); report != nil && time.Since(report.receiveTime) < notificationTimeout {
		return report
	}
	return nil
}

func (n *node) isResponsive() bool { return n.getReport() != nil }

func (n *node) getFailureCode() codes.Code { return codes.Code(n.failureCode.Load()) }

// describeFailure says why the node is unresponsive. It quotes nothing that the node has sent.
func (n *node) describeFailure() string {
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

func (n *node) getHealth() NodeHealth {
	report := n.getReport()
	if report == nil {
		return NodeHealth{Index: n.index, Problem: n.describeFailure()}
	}
	health := NodeHealth{
		Index: n.index, Reachable: true, CertifiedSize: report.CertifiedLogSize,
		LostSegments: report.LostSegmentCount, AtRiskSegments: report.AtRiskSegmentCount,
		Stalled: report.receiveTime.Sub(report.progressTime) >= stallTimeout, ModelAvailable: !report.ModelUnavailable,
	}
	// The comparison also drops NaN, which JSON cannot hold.
	if progress := report.ShardRebuildProgress; progress != nil && *progress >= 0 && *progress <= 1 {
		health.ShardRebuildProgress = progress
	}
	return health
}

// ListNodeHealth returns, for each committee, the health of each node. It makes no call.
func (c *Client) ListNodeHealth() [][]NodeHealth {
	health := make([][]NodeHealth, len(c.committees))
	for index, committee := range c.committees {
		for _, n := range committee.nodes {
			health[index] = append(health[index], n.getHealth())
		}
	}
	return health
}

// CheckReady returns nil if every committee can decide a new claim, and otherwise the error that
// such a claim would get. Unlike IsReady, it also requires a quorum of available models, and that ordering advances.
func (c *Client) CheckReady() error {
	err := c.CheckReadable()
	for _, committee := range c.committees {
		err = cmp.Or(err, committee.checkModels(), committee.checkOrdering())
	}
	return err
}

// CheckReadable is CheckReady for reads, payments and resolutions, which need no model.
func (c *Client) CheckReadable() error {
	for _, committee := range c.committees {
		if !committee.hasResponsiveQuorum() {
			return committee.explainFailure(ErrUnavailable)
		}
		if err := committee.checkAccess(); err != nil {
			return err
		}
	}
	return nil
}

// IsDeciding reports whether a quorum of committee serves this client and completes rounds. It ignores the models.
func (c *Client) IsDeciding(committee int) bool {
	return c.checkCommittee(committee) == nil && c.committees[committee].hasResponsiveQuorum() && c.committees[committee].checkOrdering() == nil
}

// checkAccess returns the error of a condition that no retry can end. It takes a quorum of refusals
// to prove a revocation, because an honest node that lags refuses a key that was just added.
func (c *committee) checkAccess() error {
	if c.countNodes(func(n *node) bool { return n.getFailureCode() == codes.PermissionDenied }) >= c.quorum {
		return ErrKeyRevoked
	}
	if c.countNodes(func(n *node) bool { return n.getFailureCode() == transport.GenesisMismatchCode }) >= c.quorum {
		return ErrGenesisMismatch
	}
	return c.getCheckpointError()
}

// findStalledNodes returns the responsive nodes that have completed no recent round, and the number of the other responsive nodes.
func (c *committee) findStalledNodes() (stalled replicaset.Set, orderingCount int) {
	for _, n := range c.nodes {
		if report := n.getReport(); report != nil && report.OrderingStalled {
			stalled.Add(n.index)
		} else if report != nil {
			orderingCount++
		}
	}
	return stalled, orderingCount
}

// checkOrdering returns ErrUnavailable if stalled nodes leave less than a quorum.
func (c *committee) checkOrdering() error {
	stalled, orderingCount := c.findStalledNodes()
	if stalled == 0 || orderingCount >= c.quorum {
		return nil
	}
	return newUnavailableError(fmt.Errorf("%d of the %d nodes of committee %d complete no rounds; check the links between the nodes",
		stalled.Count(), len(c.nodes), c.index))
}

// checkModels returns ErrModelsUnavailable if a quorum responds and fewer have a model that answers.
// The model of a replica that f+1 nodes report as excluded does not count, because its votes do not.
func (c *committee) checkModels() error {
	var (
		responsiveCount     int
		available, excluded replicaset.Set
		exclusionCounts     [64]int
	)
	for _, n := range c.nodes {
		if report := n.getReport(); report != nil {
			responsiveCount++
			available.SetMember(n.index, !report.ModelUnavailable)
			for replica := range replicaset.Set(report.ExcludedReplicas).All() {
				exclusionCounts[replica]++
				excluded.SetMember(replica, exclusionCounts[replica] >= c.weakQuorumSize)
			}
		} else {
			available.SetMember(n.index, time.Since(*cmp.Or(n.modelAvailableTime.Load(), &n.creationTime)) < modelReportTimeout)
		}
	}
	// The votes of a node that is cut off from an ordering quorum reach no tally. Without such a quorum nothing
	// is admitted, so a submission can wait for the end of the partition.
	if stalled, orderingCount := c.findStalledNodes(); orderingCount >= c.quorum {
		available &^= stalled
	}
	if availableCount := (available &^ excluded).Count(); responsiveCount >= c.quorum && availableCount < c.quorum {
		return fmt.Errorf("%w; %d of the %d replicas of committee %d can answer and are not excluded, and %d are required",
			ErrModelsUnavailable, availableCount, len(c.nodes), c.index, c.quorum)
	}
	return nil
}

// explainFailure returns the error of checkAccess, or else ErrUnavailable with cause and the state
// of the connections.
func (c *committee) explainFailure(cause error) error {
	if err := c.checkAccess(); err != nil {
		return err
	}
	err := fmt.Errorf("%w; %d of the %d nodes of committee %d respond, and %d are required",
		newUnavailableError(cause), c.countNodes((*node).isResponsive), len(c.nodes), c.index, c.quorum)
	for _, n := range c.nodes {
		if !n.isResponsive() {
			return fmt.Errorf("%w; replica %d %s", err, n.index, n.describeFailure())
		}
	}
	return err
}

// getHeadroom returns the number of further live claims that a responsive node accepts, if it has reported one.
func (n *node) getHeadroom() (headroom int64, isReported bool) {
	if report := n.getReport(); report != nil && report.Headroom != nil {
		return int64(*report.Headroom), true
	}
	return 0, false
}
