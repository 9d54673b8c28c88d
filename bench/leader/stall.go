package leader

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

// The values of Settings.StallMode. Quorate's stall adversary delays and omits at once. Here an
// omission ends in a view change, which would also end the delay, so each has its own mode.
const (
	// StallDelay holds each proposal as long as it can without a complaint.
	StallDelay = "delay"
	// StallOmit discards the blocks of the first f/2 honest replicas, at least one.
	StallOmit = "omit"
)

// Stall is the stall adversary of one node. A nil Stall is an honest node.
type Stall struct {
	isActive        func() bool
	omittedReplicas []int
}

// NewStall returns the stall adversary that s assigns to replica, or nil.
func NewStall(s *scenario.Scenario, replica int, clock simmodel.Clock) *Stall {
	index := slices.IndexFunc(s.Adversaries, func(adversary scenario.Adversary) bool {
		return adversary.Behavior == "stall" && slices.Contains(adversary.Replicas, replica)
	})
	if index < 0 {
		return nil
	}
	adversary, replicaCount := s.Adversaries[index], len(s.ListReplicas())
	stall := &Stall{isActive: func() bool { return adversary.IsActive(clock()) }}
	for peer := range replicaCount {
		if !slices.Contains(adversary.Replicas, peer) && len(stall.omittedReplicas) < max(cluster.ComputeFaultLimit(replicaCount)/2, 1) {
			stall.omittedReplicas = append(stall.omittedReplicas, peer)
		}
	}
	return stall
}

// getProposalDelay allows for a request that just misses one proposal and so waits for two: it is
// delivered just after 80% of the leader timeout.
func (s *Stall) getProposalDelay(settings Settings) time.Duration {
	if s == nil || settings.StallMode != StallDelay || !s.isActive() {
		return 0
	}
	return settings.LeaderTimeout * 2 / 5
}

func (s *Stall) isOmitted(settings Settings, request []byte) bool {
	if s == nil || settings.StallMode != StallOmit || !s.isActive() {
		return false
	}
	var message wire.Block
	return message.UnmarshalVTUnsafe(request) == nil && slices.Contains(s.omittedReplicas, int(message.Header.GetAuthor()))
}
