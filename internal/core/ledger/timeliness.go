package ledger

import (
	"cmp"
	"math/bits"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// A replica is slow while its own votes show that waiting for it is futile. No replica's opinion enters.
// Byzantine replicas cannot make a timely replica slow, because they cannot make it miss one window.

// recordTimelyVote ends the misses of replica if its first ballot on open precedes the end of the window.
func (l *Ledger) recordTimelyVote(open *tally, replica int) {
	if state := l.state.Replicas[replica].Timeliness; state != nil && open.AdmissionIndex >= l.watermarks.window {
		state.FirstMissableIndex = max(state.FirstMissableIndex, open.AdmissionIndex+1)
		// A returning replica starts its calls for all claims in flight together, and its first ballot is only the fastest.
		if state.Slow = state.Slow && state.ProbeIndex == 0; state.Slow {
			state.ResumptionIndex = cmp.Or(state.ResumptionIndex, l.state.AdmissionCount)
			state.Slow = open.AdmissionIndex < state.ResumptionIndex
		}
		state.ProbeIndex = 0
	}
}

// clearMisses makes replica accountable only for later admissions.
func (l *Ledger) clearMisses(replica *wire.ReplicaState, isSlow bool) {
	if l.GetRules().Voting.SlowWindowCount > 0 {
		replica.Timeliness = &wire.Timeliness{FirstMissableIndex: l.state.AdmissionCount, Slow: isSlow}
	}
}

// updateTimeliness counts the windows that have ended since the watermarks were previous.
func (l *Ledger) updateTimeliness(previous watermarks) {
	endedCount, current := l.watermarks.countEndedWindows(), l.computeConditions()
	var missing replicaset.Set
	for index, replica := range l.state.Replicas {
		switch state, isAbsent := replica.Timeliness, !hasReplica(current.recentMask|current.slowMask, index); {
		case state == nil || isAbsent:
			// An absent replica returns as a slow one, because it must first catch up and ask its model.
			l.clearMisses(replica, isAbsent && !replica.Excluded)
		case endedCount > max(previous.countEndedWindows(), state.FirstMissableIndex):
			// The revote watermark measures the time between misses, which the wall clocks could not.
			state.ProbeIndex = cmp.Or(state.ProbeIndex, max(l.watermarks.revote, endedCount))
			if endedCount-state.FirstMissableIndex >= l.GetRules().Voting.SlowWindowCount && endedCount > state.ProbeIndex {
				state.Slow = true
				missing.Add(index)
			}
		case state.ProbeIndex == 0 && len(l.undecidedByIndex) == 0:
			// A replica that has returned to an idle committee delays nothing.
			state.Slow = false
		}
	}
	// Windows that more than f replicas miss say nothing about any one of them.
	if missing.Count() > l.membership.GetFaultLimit() {
		for index := range missing.All() {
			l.clearMisses(l.state.Replicas[index], false)
		}
	}
}

// selectSlowReplicas returns the slow replicas of current.recentMask, or none unless a quorum of the others
// is reachable and has a model.
func (l *Ledger) selectSlowReplicas(current conditions) (slowMask uint64) {
	answeringMask := current.reachableMask
	for index, replica := range l.state.Replicas {
		if replica.Timeliness.GetSlow() {
			slowMask |= 1 << index
		}
		if replica.Report.GetModelUnavailable() {
			answeringMask &^= 1 << index
		}
	}
	if bits.OnesCount64(answeringMask&^slowMask) < l.membership.GetQuorum() {
		return 0
	}
	return slowMask & current.recentMask
}
