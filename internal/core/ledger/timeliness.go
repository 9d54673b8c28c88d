package ledger

import (
	"cmp"
	"math/bits"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Under rules versions 3 and 4, a replica is slow while its own votes show that it misses the answer window. No replica's opinion enters.
// Byzantine replicas cannot make a timely replica slow, because they cannot make it miss one window.

// recordTimelyVote notes that the first ballot of replica on open precedes the end of the window, if it does.
func (l *Ledger) recordTimelyVote(open *tally, replica int) {
	state, limit := l.state.Replicas[replica].Timeliness, l.GetRules().Voting.SlowWindowCount
	if state == nil || open.AdmissionIndex < l.watermarks.window {
		return
	}
	switch state.ClearedByRestart = false; {
	case state.Slow && state.MissCount == 0:
		// A returning replica starts its calls for all claims in flight together, and its first ballot is only the fastest.
		state.ResumptionIndex = cmp.Or(state.ResumptionIndex, l.state.AdmissionCount)
		state.Slow = open.AdmissionIndex < state.ResumptionIndex
	case !state.Slow || state.HasTimelyBallot:
		// Timely ballots show a recovery only if the replica had none.
		state.HasTimelyBallot = true
	case state.MissCount > limit && open.AdmissionIndex+1 < l.state.AdmissionCount:
		// Among many open attempts, a single one can be an outlier.
		state.MissCount -= limit
	default:
		l.clearMisses(l.state.Replicas[replica], false)
	}
}

// clearMisses makes replica accountable only for later admissions.
func (l *Ledger) clearMisses(replica *wire.ReplicaState, isSlow bool) {
	if l.GetRules().Voting.SlowWindowCount > 0 {
		replica.Timeliness = &wire.Timeliness{FirstMissableIndex: l.state.AdmissionCount, Slow: isSlow}
	}
}

// recordEndedWindow makes a replica slow once its misses exceed its ballots by SlowWindowCount over at
// least half a window. That ends once its ballots have offset the excess, of which at most twice that number counts.
func (l *Ledger) recordEndedWindow(state *wire.Timeliness, admissionIndex uint64, isMissed bool) {
	limit := l.GetRules().Voting.SlowWindowCount
	switch {
	case state == nil || admissionIndex < state.FirstMissableIndex:
	case isMissed && state.MissCount == 0:
		// The revote watermark measures the time between misses, which the wall clocks could not.
		state.MissCount, state.ProbeIndex, state.HasTimelyBallot = 1, max(l.watermarks.revote, l.watermarks.countEndedWindows()), false
	case isMissed && state.MissCount+1 >= limit && admissionIndex >= state.ProbeIndex:
		state.MissCount, state.Slow = min(state.MissCount+1, 2*limit), true
	case isMissed:
		state.MissCount = min(state.MissCount+1, limit)
	case state.MissCount > 0:
		state.MissCount--
		state.Slow = state.Slow && state.MissCount > 0
	}
}

// updateTimeliness counts the windows that have ended since the watermarks were previous.
func (l *Ledger) updateTimeliness(previous watermarks) {
	if l.GetRules().Voting.SlowWindowCount == 0 {
		return
	}
	element := l.openTallies.Front()
	for admissionIndex := previous.countEndedWindows(); admissionIndex < l.watermarks.countEndedWindows(); admissionIndex++ {
		// A tally that has closed lacks only the ballots of absent replicas.
		var missingMask uint64
		for ; element != nil && element.Value.(*tally).AdmissionIndex <= admissionIndex; element = element.Next() {
			if open := element.Value.(*tally); open.AdmissionIndex == admissionIndex {
				missingMask = open.getMissingMask()
			}
		}
		for index, replica := range l.state.Replicas {
			l.recordEndedWindow(replica.Timeliness, admissionIndex, hasReplica(missingMask, index))
		}
	}
	current := l.computeConditions()
	var missing replicaset.Set
	for index, replica := range l.state.Replicas {
		switch state, isAbsent := replica.Timeliness, !hasReplica(current.getPresentMask(), index); {
		case state == nil || isAbsent:
			// An absent replica returns as a slow one, because it must first catch up and ask its model.
			l.clearMisses(replica, isAbsent && !replica.Excluded)
		case state.MissCount > 0 && state.HasTimelyBallot && l.openTallies.Len() == 0:
			// No further window would offset the misses.
			l.clearMisses(replica, false)
		case state.MissCount > 0:
			missing.SetMember(index, state.Slow)
		case len(l.undecidedByIndex) == 0:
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
