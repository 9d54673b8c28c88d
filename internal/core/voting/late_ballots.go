package voting

import (
	"maps"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Any number of open commits can await the replica. The host holds a bounded part of them, and the rest stay on disk.
const (
	maxLateBallotCount    = 4096
	maxLateNarrativeBytes = 64 << 20
	// searchStepCount is the number of open commits that one RequestLateBallots examines.
	searchStepCount = 256
)

// lateBallots tracks the ballots on open commits whose tallies have left the ledger's memory.
type lateBallots struct {
	// subjects holds, by record index, those that the host owes or whose votes the ledger has not counted yet.
	subjects       map[uint64]claim.Digest
	narrativeBytes int
	// searchIndex is the record index from which further ones may exist, or nil.
	searchIndex *uint64
	// needsFullSearch starts a search from index 0 after the running one.
	needsFullSearch bool
	// wasExcluded is the status of the replica at the previous RequestLateBallots.
	wasExcluded bool
}

func (l *lateBallots) isFull() bool {
	return len(l.subjects) >= maxLateBallotCount || l.narrativeBytes >= maxLateNarrativeBytes
}

func (l *lateBallots) addBallot(ballot *ownBallot, recordIndex uint64) {
	ballot.recordIndex, l.subjects[recordIndex] = &recordIndex, ballot.attempt.Subject
	l.narrativeBytes += ballot.narrativeBytes
}

// deferBallot takes a subject whose tally has closed, and whose commit was open. If that commit still needs the
// ballot, a running model call continues, and a vote that missed the tally is repeated as a late vote.
func (p *Participant) deferBallot(subject claim.Digest, recordIndex uint64, requests *Requests) error {
	isNeeded, err := p.ledger.NeedsLateBallot(recordIndex, subject, p.config.Self)
	ballot := p.ballots[subject]
	if !isNeeded || ballot == nil || ballot.attempt == nil || ballot.isAwaitingClaim || p.late.isFull() {
		if isNeeded && (p.late.searchIndex == nil || recordIndex < *p.late.searchIndex) {
			p.late.searchIndex = &recordIndex
		}
		p.closeSubject(subject, requests)
		return err
	}
	if p.late.addBallot(ballot, recordIndex); ballot.item == nil {
		return nil
	}
	var missed wire.Item
	if err := missed.UnmarshalVT(ballot.item); err != nil {
		return err
	}
	ballot.item = nil
	p.AddVote(missed.GetVote())
	return nil
}

// closeLateBallots ends the late ballots among recordIndexes that the ledger no longer needs.
func (p *Participant) closeLateBallots(recordIndexes []uint64, requests *Requests) error {
	for _, recordIndex := range recordIndexes {
		subject, found := p.late.subjects[recordIndex]
		if !found {
			continue
		}
		if isNeeded, err := p.ledger.NeedsLateBallot(recordIndex, subject, p.config.Self); err != nil {
			return err
		} else if !isNeeded {
			delete(p.late.subjects, recordIndex)
			p.late.narrativeBytes -= p.ballots[subject].narrativeBytes
			p.closeSubject(subject, requests)
		}
	}
	return nil
}

func (p *Participant) requeueLateVotes() {
	for _, recordIndex := range slices.Sorted(maps.Keys(p.late.subjects)) {
		if item := p.ballots[p.late.subjects[recordIndex]].item; item != nil {
			p.config.QueueItem(item)
		}
	}
}

// RequestLateBallots continues the search for the open commits that await the replica, oldest first. A replica
// that is ready calls it regularly, but only once its host has taken every subject of Requests.Closed.
func (p *Participant) RequestLateBallots() (requests Requests, err error) {
	isExcluded := p.ledger.IsExcluded(p.config.Self)
	if p.late.wasExcluded && !isExcluded {
		// The ledger ignores the votes that are delivered during an exclusion.
		p.requeueLateVotes()
	}
	p.late.wasExcluded = isExcluded
	if p.late.searchIndex == nil && p.late.needsFullSearch {
		p.late.searchIndex, p.late.needsFullSearch = new(uint64), false
	}
	if p.late.searchIndex == nil || p.late.isFull() || isExcluded {
		return requests, nil
	}
	recordIndexes, nextIndex, err := p.ledger.ListOwedBallots(p.config.Self, *p.late.searchIndex, searchStepCount)
	if err != nil {
		return requests, err
	}
	recordIndexes = slices.DeleteFunc(recordIndexes, func(recordIndex uint64) bool { return p.late.subjects[recordIndex] != claim.Digest{} })
	attempts, isAwaitingClaims, err := p.ledger.ReadLateAttempts(recordIndexes)
	p.late.searchIndex, p.isAwaitingClaims = nextIndex, p.isAwaitingClaims || isAwaitingClaims
	for position, attempt := range attempts {
		if attempt != nil {
			ballot := p.getOrAddBallot(attempt.Subject)
			p.askHost(ballot, attempt, &requests)
			p.late.addBallot(ballot, recordIndexes[position])
		}
	}
	return requests, err
}
