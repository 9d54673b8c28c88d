package legacy

import (
	"cmp"

	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Under rules versions 3 and 4, a replica is slow while its own votes show that it misses the answer window. No replica's opinion enters.
// Byzantine replicas cannot make a timely replica slow, because they cannot make it miss one window.

// RecordTimelyVote notes that the first ballot of replica on open precedes the end of the window, if it does.
func (e *Executor) RecordTimelyVote(open *tally.Tally, replica int) {
	state, limit := e.state.Replicas[replica].Timeliness, e.state.GetRules().Voting.SlowWindowCount
	if state == nil || open.AdmissionIndex < e.state.Watermarks.Window {
		return
	}
	switch state.ClearedByRestart = false; {
	case state.Slow && state.MissCount == 0:
		// A returning replica starts its calls for all claims in flight together, and its first ballot is only the fastest.
		state.ResumptionIndex = cmp.Or(state.ResumptionIndex, e.state.AdmissionCount)
		state.Slow = open.AdmissionIndex < state.ResumptionIndex
	case !state.Slow || state.HasTimelyBallot:
		// Timely ballots show a recovery only if the replica had none.
		state.HasTimelyBallot = true
	case state.MissCount > limit && open.AdmissionIndex+1 < e.state.AdmissionCount:
		// Among many open attempts, a single one can be an outlier.
		state.MissCount -= limit
	default:
		e.clearMisses(e.state.Replicas[replica], false)
	}
}

// clearMisses makes replica accountable only for later admissions.
func (e *Executor) clearMisses(replica *wire.ReplicaState, isSlow bool) {
	if e.state.GetRules().Voting.SlowWindowCount > 0 {
		replica.Timeliness = &wire.Timeliness{FirstMissableIndex: e.state.AdmissionCount, Slow: isSlow}
	}
}

// recordEndedWindow makes a replica slow once its misses exceed its ballots by SlowWindowCount over at
// least half a window. That ends once its ballots have offset the excess, of which at most twice that number counts.
func (e *Executor) recordEndedWindow(state *wire.Timeliness, admissionIndex uint64, isMissed bool) {
	limit := e.state.GetRules().Voting.SlowWindowCount
	switch {
	case state == nil || admissionIndex < state.FirstMissableIndex:
	case isMissed && state.MissCount == 0:
		// The revote watermark measures the time between misses, which the wall clocks could not.
		state.MissCount, state.ProbeIndex, state.HasTimelyBallot = 1, max(e.state.Watermarks.Revote, e.state.Watermarks.CountEndedWindows()), false
	case isMissed && state.MissCount+1 >= limit && admissionIndex >= state.ProbeIndex:
		state.MissCount, state.Slow = min(state.MissCount+1, 2*limit), true
	case isMissed:
		state.MissCount = min(state.MissCount+1, limit)
	case state.MissCount > 0:
		state.MissCount--
		state.Slow = state.Slow && state.MissCount > 0
	}
}

// UpdateTimeliness counts the windows that have ended since the watermarks were previous.
func (e *Executor) UpdateTimeliness(previous replicated.Watermarks) {
	if e.state.GetRules().Voting.SlowWindowCount == 0 {
		return
	}
	open := e.tallies.GetOldest()
	for admissionIndex := previous.CountEndedWindows(); admissionIndex < e.state.Watermarks.CountEndedWindows(); admissionIndex++ {
		// A tally that has closed lacks only the ballots of absent replicas.
		var missingMask uint64
		for ; open != nil && open.AdmissionIndex <= admissionIndex; open = open.GetNext() {
			if open.AdmissionIndex == admissionIndex {
				missingMask = open.GetMissingMask()
			}
		}
		for index, replica := range e.state.Replicas {
			e.recordEndedWindow(replica.Timeliness, admissionIndex, replicaset.Set(missingMask).Contains(index))
		}
	}
	current := e.state.ComputeConditions()
	var missing replicaset.Set
	for index, replica := range e.state.Replicas {
		switch state, isAbsent := replica.Timeliness, !replicaset.Set(current.GetPresentMask()).Contains(index); {
		case state == nil || isAbsent:
			// An absent replica returns as a slow one, because it must first catch up and ask its model.
			e.clearMisses(replica, isAbsent && !replica.Excluded)
		case state.MissCount > 0 && state.HasTimelyBallot && e.tallies.GetOpenCount() == 0:
			// No further window would offset the misses.
			e.clearMisses(replica, false)
		case state.MissCount > 0:
			missing.SetMember(index, state.Slow)
		case !e.tallies.HasUndecided():
			// A replica that has returned to an idle committee delays nothing.
			state.Slow = false
		}
	}
	// Windows that more than f replicas miss say nothing about any one of them.
	if missing.Count() > e.state.Membership.GetFaultLimit() {
		for index := range missing.All() {
			e.clearMisses(e.state.Replicas[index], false)
		}
	}
}

// RecordRestart clears the misses of a replica that reports a new incarnation.
func (e *Executor) RecordRestart(author *wire.ReplicaState) {
	e.clearMisses(author, author.Timeliness.GetSlow())
	if e.state.GetRules().Voting.ClearsMissesOnce && author.Report != nil {
		author.Timeliness.ClearedByRestart = true
	}
}
