package ledger

import (
	"math"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// executeRoomReport stores the room that author reports. Unlike a watermark, the limit may decrease.
func (e *execution) executeRoomReport(author *wire.ReplicaState, report *wire.Report) {
	if e.GetRules().Ledger.HasWaitingLine && report.AdmissionLimit != nil {
		author.Room = &wire.ReplicaRoom{
			AdmissionLimit:   *report.AdmissionLimit,
			WaitWatermark:    max(author.Room.GetWaitWatermark(), min(report.WaitWatermark, e.state.LineCount)),
			UnsupportedCount: author.Room.GetUnsupportedCount(),
		}
	}
}

// computeAdmissionLimit returns the admission count up to which a quorum has room. More than f members of a
// quorum are honest, so Byzantine replicas cannot raise it, and the honest replicas reach it without them.
//
// There is no limit until a quorum has reported one, which takes a commit after the genesis or the
// activation of the rules. A replica cannot withdraw its first report.
func (l *Ledger) computeAdmissionLimit() uint64 {
	reportCount := 0
	for _, replica := range l.state.Replicas {
		if replica.Room != nil {
			reportCount++
		}
	}
	if reportCount < l.membership.GetQuorum() {
		return math.MaxUint64
	}
	ignoredMask, trialMask := l.classifyRooms()
	trialLimit := l.state.AdmissionCount + uint64(max(0, l.GetRules().Ledger.TrialAttemptCount-l.GetUndecidedCount()))
	return l.findQuorumWatermark(func(author *wire.ReplicaState) uint64 {
		switch replica := slices.Index(l.state.Replicas, author); {
		case hasReplica(ignoredMask, replica):
			return 0
		case hasReplica(trialMask, replica):
			return min(author.Room.GetAdmissionLimit(), trialLimit)
		}
		return author.Room.GetAdmissionLimit()
	})
}
