package voting

import (
	"maps"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Any number of open commits can await the replica. The host holds a bounded part of them, and the rest stay on disk.
// That part covers 1,500 ballots a second that take 5 s from the start of their call to their execution.
const (
	MaxLateBallotCount    = 8192
	MaxLateNarrativeBytes = 64 << 20
)

const (
	// A ballot that keeps failing, or whose claim is missing, is requested again by a search after searchRepeatInterval.
	searchRepeatInterval = 2 * time.Minute
	// searchStepCount is the number of open commits that one RequestLateBallots examines.
	searchStepCount = 256
)

// lateBallots tracks the ballots on open commits whose tallies have left the ledger's memory.
type lateBallots struct {
	// subjects holds, by record index, those that the host owes or whose votes the ledger has not counted yet.
	subjects       map[uint64]claim.Digest
	narrativeBytes int
	// minSegment is at most the ownBallot.lateSegment of each of subjects that has one. It is 0 only if there is none.
	minSegment uint64
	// searchIndex is the record index from which further ones may exist, or nil.
	searchIndex *uint64
	// needsFullSearch starts a search from index 0 after the running one.
	needsFullSearch bool
	// repeatTime is when needsFullSearch is set again, or 0.
	repeatTime time.Duration
	// The search pauses while the host owes missingClaimCount claims. archivedClaims holds those that it has returned.
	missingClaimCount int
	archivedClaims    []ArchivedClaim
	// gapIndexes holds, in ascending order, the first record index without a claim of each step that has met a gap of the
	// audit log. The back-fill supplies the newest entries first, so only the last step is repeated while hasLogGrown.
	gapIndexes  []uint64
	hasLogGrown bool
	// These are the states of the replica at the previous RequestLateBallots.
	wasExcluded, wasBackfilling bool
}

func (l *lateBallots) isFull() bool {
	return len(l.subjects) >= MaxLateBallotCount || l.narrativeBytes >= MaxLateNarrativeBytes
}

func (l *lateBallots) addBallot(ballot *ownBallot, recordIndex uint64) {
	ballot.recordIndex, l.subjects[recordIndex] = &recordIndex, ballot.attempt.Subject
	l.narrativeBytes += ballot.narrativeBytes
}

func (l *lateBallots) addSegment(segment uint64) {
	if segment != 0 && (l.minSegment == 0 || segment < l.minSegment) {
		l.minSegment = segment
	}
}

func (l *lateBallots) removeBallot(ballot *ownBallot) {
	delete(l.subjects, *ballot.recordIndex)
	l.narrativeBytes -= ballot.narrativeBytes
}

func (l *lateBallots) extendSearch(recordIndex uint64) {
	if l.searchIndex == nil || recordIndex < *l.searchIndex {
		l.searchIndex = &recordIndex
	}
}

func (l *lateBallots) addGap(recordIndex uint64) {
	if position, found := slices.BinarySearch(l.gapIndexes, recordIndex); !found {
		l.gapIndexes = slices.Insert(l.gapIndexes, position, recordIndex)
	}
	l.hasLogGrown = false
}

func (p *Participant) scheduleRepeatedSearch() {
	if p.late.repeatTime == 0 {
		p.late.repeatTime = p.clock.GetLastReading() + searchRepeatInterval
	}
}

// AddHostResults takes the released ballots and the archived claims. The next RequestLateBallots acts on them.
func (p *Participant) AddHostResults(results HostResults) {
	p.late.missingClaimCount -= len(results.Claims)
	p.late.archivedClaims = append(p.late.archivedClaims, results.Claims...)
	for _, subject := range results.Released {
		ballot := p.ballots[subject]
		if !ballot.isRequested() {
			continue
		}
		// deferBallot finds a ballot whose tally is still in memory.
		if delete(p.ballots, subject); ballot.recordIndex == nil {
			continue
		}
		if p.late.removeBallot(ballot); ballot.isSurplus {
			p.late.extendSearch(*ballot.recordIndex)
		} else {
			p.scheduleRepeatedSearch()
		}
	}
}

// deferBallot takes a subject whose tally has closed, and whose commit was open. If that commit still needs the
// ballot, a running model call continues, and a vote that missed the tally is repeated as a late vote.
func (p *Participant) deferBallot(subject claim.Digest, recordIndex uint64, requests *Requests) error {
	isNeeded, err := p.ledger.NeedsLateBallot(recordIndex, subject, p.config.Self)
	ballot := p.ballots[subject]
	if !isNeeded || ballot == nil || ballot.attempt == nil || ballot.isAwaitingClaim {
		if isNeeded {
			p.late.extendSearch(recordIndex)
		}
		p.closeSubject(subject, requests)
		return err
	}
	// To cancel a call, or to drop a vote, would replace the model's first answer.
	if ballot.isSurplus = ballot.item == nil && p.late.isFull(); ballot.isSurplus {
		requests.Surplus = append(requests.Surplus, subject)
	}
	if p.late.addBallot(ballot, recordIndex); ballot.item == nil {
		return nil
	}
	var missed wire.Item
	if err := missed.UnmarshalVT(ballot.item); err != nil {
		return err
	}
	p.withdrawVote(ballot)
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
			p.late.removeBallot(p.ballots[subject])
			p.closeSubject(subject, requests)
		}
	}
	return nil
}

// HasLateVote reports whether an open commit whose tally has left memory awaits the requested ballot on subject.
func (p *Participant) HasLateVote(subject claim.Digest) bool {
	ballot := p.ballots[subject]
	return ballot != nil && ballot.recordIndex != nil
}

// HasLateVoteBefore reports whether a late vote that the ledger has not counted names a rationale segment below cutoff.
func (p *Participant) HasLateVoteBefore(cutoff uint64) bool {
	isBelow := func() bool { return p.late.minSegment != 0 && p.late.minSegment < cutoff }
	if isBelow() {
		p.late.minSegment = 0
		for _, subject := range p.late.subjects {
			p.late.addSegment(p.ballots[subject].lateSegment)
		}
	}
	return isBelow()
}

func (p *Participant) requeueLateVotes() {
	for _, recordIndex := range slices.Sorted(maps.Keys(p.late.subjects)) {
		if item := p.ballots[p.late.subjects[recordIndex]].item; item != nil {
			p.config.QueueItem(item)
		}
	}
}

// RequestLateBallots requests the ballots that a replay has postponed, and continues the search for the open commits that await the replica,
// oldest first outside a gap. A replica that is ready calls it regularly, but only once its host has taken every subject of Requests.Closed.
func (p *Participant) RequestLateBallots() (requests Requests, err error) {
	isExcluded := p.ledger.IsExcluded(p.config.Self)
	if p.late.wasExcluded && !isExcluded {
		// The ledger ignores the votes that are delivered during an exclusion.
		p.requeueLateVotes()
	}
	p.late.wasExcluded = isExcluded
	if p.late.repeatTime != 0 && p.clock.GetLastReading() >= p.late.repeatTime {
		p.late.repeatTime, p.late.needsFullSearch = 0, true
	}
	if len(p.replayedSubjects) > 0 && !p.state.IsReplaying {
		if err := p.requestPostponedBallots(&p.replayedSubjects, &requests); err != nil {
			return requests, err
		}
	}
	if err := p.requestArchivedBallots(&requests); err != nil {
		return requests, err
	}
	if p.late.wasBackfilling && !p.state.IsBackfilling && len(p.late.gapIndexes) > 0 {
		p.late.extendSearch(p.late.gapIndexes[0])
		p.late.gapIndexes = nil
	}
	p.late.wasBackfilling = p.state.IsBackfilling
	if p.late.searchIndex == nil && p.late.needsFullSearch {
		p.late.searchIndex, p.late.needsFullSearch, p.late.gapIndexes = new(uint64), false, nil
	}
	switch lastPosition := len(p.late.gapIndexes) - 1; {
	case !p.HasSearchStep():
	case p.late.hasLogGrown && lastPosition >= 0:
		firstIndex := p.late.gapIndexes[lastPosition]
		p.late.gapIndexes = p.late.gapIndexes[:lastPosition]
		_, err = p.runSearchStep(firstIndex, &requests)
	default:
		p.late.searchIndex, err = p.runSearchStep(*p.late.searchIndex, &requests)
	}
	return requests, err
}

// HasSearchStep reports whether RequestLateBallots would examine further open commits.
func (p *Participant) HasSearchStep() bool {
	hasStep := p.late.searchIndex != nil || p.late.hasLogGrown && len(p.late.gapIndexes) > 0
	return hasStep && !p.state.IsReplaying && !p.late.isFull() && p.late.missingClaimCount == 0 && !p.ledger.IsExcluded(p.config.Self)
}

// runSearchStep returns the record index that continues the search, or nil. It leaves a missing claim to a running
// back-fill, which is many times faster than the reads from the archive.
func (p *Participant) runSearchStep(firstIndex uint64, requests *Requests) (nextIndex *uint64, err error) {
	recordIndexes, nextIndex, err := p.ledger.ListOwedBallots(p.config.Self, firstIndex, searchStepCount)
	if err != nil {
		return nil, err
	}
	recordIndexes = slices.DeleteFunc(recordIndexes, func(recordIndex uint64) bool { return p.late.subjects[recordIndex] != claim.Digest{} })
	attempts, isAwaitingClaims, err := p.ledger.ReadLateAttempts(recordIndexes)
	if isAwaitingClaims {
		p.late.addGap(recordIndexes[slices.Index(attempts, nil)])
	}
	for position, attempt := range attempts {
		switch {
		case attempt != nil:
			p.requestLateBallot(attempt, recordIndexes[position], requests)
		case isAwaitingClaims && p.state.IsBackfilling:
		case p.state.HasArchive:
			requests.MissingClaims = append(requests.MissingClaims, recordIndexes[position])
		default:
			p.scheduleRepeatedSearch()
		}
	}
	p.late.missingClaimCount += len(requests.MissingClaims)
	return nextIndex, err
}

func (p *Participant) requestLateBallot(attempt *ledger.Attempt, recordIndex uint64, requests *Requests) {
	ballot := p.getOrAddBallot(attempt.Subject)
	p.askHost(ballot, attempt, requests)
	p.late.addBallot(ballot, recordIndex)
}

// requestArchivedBallots requests the ballots on the claims that the host has read, if they are still owed.
func (p *Participant) requestArchivedBallots(requests *Requests) error {
	archivedClaims := p.late.archivedClaims
	p.late.archivedClaims = nil
	for _, archived := range archivedClaims {
		owedIndexes, _, err := p.ledger.ListOwedBallots(p.config.Self, archived.RecordIndex, 1)
		if err != nil {
			return err
		}
		if _, isRequested := p.late.subjects[archived.RecordIndex]; isRequested || !slices.Contains(owedIndexes, archived.RecordIndex) {
			continue
		}
		var attempt *ledger.Attempt
		if archived.Claim != nil {
			if attempt, err = p.ledger.BuildLateAttempt(archived.RecordIndex, archived.Claim); err != nil {
				return err
			}
		}
		if attempt == nil {
			p.scheduleRepeatedSearch()
		} else {
			p.requestLateBallot(attempt, archived.RecordIndex, requests)
		}
	}
	return nil
}
