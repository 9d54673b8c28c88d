package node

import (
	"time"

	"github.com/lorvane/quorate/internal/config/buildinfo"
	"github.com/lorvane/quorate/internal/core/replica"
)

// getHostState returns what the replica's reports and timers need to know about this process.
func (n *node) getHostState() replica.HostState {
	modelState := n.voter.getModelState()
	return replica.HostState{
		WallClock: time.Now(), SoftwareVersion: buildinfo.GetVersion(), IsDispersalStalled: !n.rationales.CanDisperse(),
		IsModelUnavailable: !modelState.IsAvailable, IsHoldingBallots: modelState.IsHoldingBallots, IsModelQueuing: modelState.IsQueuing,
	}
}
