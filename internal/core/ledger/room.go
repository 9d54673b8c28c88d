package ledger

import (
	"math"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// room is what a quorum of replicas allows to start. More than f members of a quorum are honest, so
// Byzantine replicas cannot enlarge it, and the honest replicas provide it without them.
type room struct{ attemptCount, claimBytes uint64 }

func (r room) canStart(next *tally) bool {
	return r.attemptCount > 0 && r.claimBytes >= uint64(next.ClaimBytes)
}

// executeRoomReport stores the room that author reports, and fills its token bucket for the time that
// its clock has advanced since its last report.
func (e *execution) executeRoomReport(author *wire.ReplicaState, report *wire.Report, isSameIncarnation bool) {
	limits := &e.GetRules().Ledger
	if !limits.HasWaitingLine || report.AdmissionLimit == nil {
		return
	}
	allowedBytes := limits.StartBurstBytes
	if previous := author.Room; previous != nil {
		var elapsedMilliseconds uint64
		if isSameIncarnation && report.UptimeMilliseconds > previous.UptimeMilliseconds {
			elapsedMilliseconds = min(report.UptimeMilliseconds-previous.UptimeMilliseconds, math.MaxUint32)
		}
		allowedBytes = min(allowedBytes, previous.AllowedBytes+elapsedMilliseconds*limits.StartBytesPerSecond/1000)
	}
	author.Room = &wire.ReplicaRoom{
		AdmissionLimit: *report.AdmissionLimit, UptimeMilliseconds: report.UptimeMilliseconds, AllowedBytes: allowedBytes,
		WaitWatermark: max(author.Room.GetWaitWatermark(), min(report.WaitWatermark, e.state.LineCount)),
	}
}

// computeRoom returns no limit until a quorum has reported its room, which takes one commit after the
// genesis or the activation of the rules. A replica cannot withdraw that first report.
func (l *Ledger) computeRoom() room {
	reportCount := 0
	for _, replica := range l.state.Replicas {
		if replica.Room != nil {
			reportCount++
		}
	}
	if reportCount < l.membership.GetQuorum() {
		return room{math.MaxUint64, math.MaxUint64}
	}
	limit := l.findQuorumWatermark(func(author *wire.ReplicaState) uint64 { return author.Room.GetAdmissionLimit() })
	return room{
		attemptCount: limit - min(limit, l.state.AdmissionCount),
		claimBytes:   l.findQuorumWatermark(func(author *wire.ReplicaState) uint64 { return author.Room.GetAllowedBytes() }),
	}
}

func (e *execution) spendRoom(started *tally) {
	byteCount := uint64(started.ClaimBytes)
	e.room = room{e.room.attemptCount - 1, e.room.claimBytes - byteCount}
	for _, replica := range e.state.Replicas {
		if replica.Room != nil {
			replica.Room.AllowedBytes -= min(replica.Room.AllowedBytes, byteCount)
		}
	}
}
