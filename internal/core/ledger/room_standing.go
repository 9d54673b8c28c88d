package ledger

import (
	"math/bits"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// classifyRooms returns the replicas whose room does not count, and those whose room covers only trial attempts,
// on which they can show a recovery. Room whose ballots support no commit would stand in for that of a replica which the commits need.
func (l *Ledger) classifyRooms() (ignoredMask, trialMask uint64) {
	maxCount := l.GetRules().Ledger.MaxUnsupportedCount
	for replica, author := range l.state.Replicas {
		// The last limit of a stopped replica can be thousands of admissions ahead.
		isStopped := l.GetRules().Voting.IgnoresUnreachableRoom && l.isReportedByQuorum(replica, (*wire.Report).GetUnreachableMask)
		// The votes of an excluded replica do not count, and a replacement has no room before its own report.
		if isStopped || author.Excluded || author.Report == nil {
			ignoredMask |= 1 << replica
		}
		if author.Room.GetUnsupportedCount() == maxCount {
			trialMask |= 1 << replica
		}
	}
	// Without a quorum of other replicas, the commits need those of trialMask too.
	if trialMask |= l.computeConditions().slowMask; maxCount == 0 || bits.OnesCount64(ignoredMask|trialMask) > l.membership.GetFaultLimit() {
		return ignoredMask, 0
	}
	return ignoredMask, trialMask
}

// recordSupport updates the unsupported counts if a quorum of the first ballots of closing agree. That
// resets the counts of a quorum, so at most f replicas have one.
func (l *Ledger) recordSupport(closing *tally) {
	maxCount := l.GetRules().Ledger.MaxUnsupportedCount
	if maxCount == 0 {
		return
	}
	for index := range closing.votes {
		supporterMask := closing.findFirstSupporters(closing.votes[index].getForm())
		if bits.OnesCount64(supporterMask) < l.membership.GetQuorum() {
			continue
		}
		for replica, author := range l.state.Replicas {
			if author.Room != nil && hasReplica(supporterMask, replica) {
				author.Room.UnsupportedCount = 0
			} else if author.Room != nil {
				author.Room.UnsupportedCount = min(author.Room.UnsupportedCount+1, maxCount)
			}
		}
		return
	}
}

func (t *tally) findFirstSupporters(form claim.Form) (supporterMask uint64) {
	for index := range t.votes {
		if vote := &t.votes[index]; form.Verdict != claim.NoVerdict && !vote.isSecond && decision.Agree(new(vote.getForm()), &form, t.policy) {
			supporterMask |= 1 << vote.replica
		}
	}
	return supporterMask & t.getCastMask()
}

// hasReservedRoom reports whether clientKey may exceed the admission limit. Slow claims of one key can
// hold all room for longer than a claim may wait, so the other keys together may add a share of that key's attempts.
func (l *Ledger) hasReservedRoom(clientKey string) bool {
	divisor, maxCount := l.GetRules().Ledger.ReservedRoomDivisor, 0
	for _, count := range l.undecidedCountsByKey {
		maxCount = max(maxCount, count)
	}
	return divisor > 0 && l.undecidedCountsByKey[clientKey] < maxCount && l.GetUndecidedCount()-maxCount < maxCount/divisor && l.HasModelQuorum()
}

// admitToReservedRoom lets clientKeys take turns at the room beyond the admission limit.
func (e *execution) admitToReservedRoom(clientKeys []string, reader *claimReader, receipts map[batchID]*wire.BatchReceipt) error {
	for turn, skippedCount := e.state.AdmissionCount, 0; skippedCount < len(clientKeys); turn++ {
		clientKey := clientKeys[turn%uint64(len(clientKeys))]
		skippedCount++
		if next := e.getAdmissibleClaim(clientKey); next != nil && e.hasReservedRoom(string(next.ClientKey)) {
			if err := e.admitWaitingClaim(next, reader, receipts); err != nil {
				return err
			}
			skippedCount = 0
		}
	}
	return nil
}

func (l *Ledger) addUndecidedCount(clientKey []byte, change int) {
	key := string(clientKey)
	if l.undecidedCountsByKey[key] += change; l.undecidedCountsByKey[key] == 0 {
		delete(l.undecidedCountsByKey, key)
	}
}
