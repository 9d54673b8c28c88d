package voting

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Every vote enters a block through queueVote, which consults Participant.ballots. An
// incarnation therefore never signs two different votes of one subject and ordinal, which would be evidence.

// abstentionDeclined is the reason of every second ballot, which only rules before version 4 ask for.
const abstentionDeclined = "revote_declined"

// ownBallot is this incarnation's first ballot on one subject.
type ownBallot struct {
	// request is the attempt, without its claim, while the host owes the ballot.
	request        *ledger.Attempt
	requestedAt    time.Duration
	admissionIndex uint64
	// isAwaitingClaim holds while the host lacks the request, because a snapshot has skipped the claim.
	isAwaitingClaim bool
	// item is the encoded vote, once there is one, and secondItem that of a second ballot.
	item, secondItem []byte
}

func (b *ownBallot) isRequested() bool { return b != nil && b.request != nil }

func (p *Participant) getOrAddBallot(subject claim.Digest) *ownBallot {
	ballot := p.ballots[subject]
	if ballot == nil {
		ballot = &ownBallot{}
		p.ballots[subject] = ballot
	}
	return ballot
}

// AddVote queues the ballot for an attempt from Requests.Attempts, and sets the fields of vote that the
// attempt determines. It ignores a ballot that is not requested, or no longer is.
func (p *Participant) AddVote(vote *wire.Vote) {
	ballot := p.ballots[claim.Digest(vote.Subject)]
	if !ballot.isRequested() {
		return
	}
	vote.Ordinal, vote.RulesVersion = decision.FirstOrdinal, ballot.request.RulesVersion
	// An abstention after a timeout says nothing about the time that an answer takes.
	if vote.Verdict != uint32(claim.NoVerdict) {
		p.answers.addAnswer(ballot.admissionIndex, p.clock.elapsed-ballot.requestedAt, ballot.request.Policy.GetAnswerWindow())
	}
	p.queueVote(vote, encodeVote(vote))
}

func encodeVote(vote *wire.Vote) []byte {
	return wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}})
}

// RequeueVote queues a vote from an undelivered block of this or an earlier incarnation.
func (p *Participant) RequeueVote(vote *wire.Vote, item []byte) {
	if len(vote.GetSubject()) != len(claim.Digest{}) || vote.Ordinal == 0 {
		return
	}
	if p.ledger.GetNeededOrdinal(claim.Digest(vote.Subject), p.config.Self) == vote.Ordinal {
		p.queueVote(vote, item)
	}
}

// queueVote queues item, which encodes vote, unless this incarnation has another vote of that subject and ordinal.
func (p *Participant) queueVote(vote *wire.Vote, item []byte) {
	ballot := p.getOrAddBallot(claim.Digest(vote.Subject))
	ownItem := &ballot.item
	if vote.Ordinal == decision.SecondOrdinal {
		ownItem = &ballot.secondItem
	}
	if *ownItem == nil || bytes.Equal(*ownItem, item) {
		ballot.request, *ownItem = nil, item
		p.config.QueueItem(item)
	}
}

// requestBallot asks the host for the ballot that attempt needs, at most once. A replica that has lost
// its data asks again, because the ledger counts one ballot of an ordinal, and a conflict between two
// incarnations is no evidence. It declines a second ballot, so that the first stands and the tally does not wait.
func (p *Participant) requestBallot(attempt *ledger.Attempt, requests *Requests) {
	if p.ledger.GetNeededOrdinal(attempt.Subject, p.config.Self) != attempt.Ordinal {
		return
	}
	if attempt.Ordinal == decision.SecondOrdinal {
		vote := &wire.Vote{
			Subject: attempt.Subject[:], Ordinal: attempt.Ordinal, RulesVersion: attempt.RulesVersion,
			FirstBallotDigest: attempt.FirstBallotDigest, AbstentionReason: abstentionDeclined,
		}
		p.queueVote(vote, encodeVote(vote))
		return
	}
	ballot := p.getOrAddBallot(attempt.Subject)
	if ballot.request != nil && !ballot.isAwaitingClaim || ballot.item != nil {
		return
	}
	if ballot.request == nil {
		p.answers.requests = append(p.answers.requests, ballot)
	}
	request := *attempt
	request.Claim, ballot.admissionIndex = nil, attempt.AdmissionIndex
	ballot.request, ballot.requestedAt, ballot.isAwaitingClaim = &request, p.clock.elapsed, attempt.Claim == nil
	if ballot.isAwaitingClaim {
		p.isAwaitingClaims = true
		return
	}
	requests.Attempts = append(requests.Attempts, attempt)
	p.room.requestCount++
}

// IsAwaitingClaims reports whether a ballot cannot be requested until the archive has its claim.
func (p *Participant) IsAwaitingClaims() bool { return p.isAwaitingClaims }

// ApplyEffects starts the timers of one commit's admissions, and requests or cancels ballots. A replica
// that is not ready only cancels ballots, and calls Resume once it is.
func (p *Participant) ApplyEffects(effects ledger.Effects, isReady bool) (Requests, error) {
	requests := Requests{Returned: effects.Returned, Closed: slices.Clone(effects.Replaced)}
	for _, subject := range effects.Decided {
		if p.ballots[subject].isRequested() {
			requests.Decided = append(requests.Decided, subject)
		}
	}
	for _, subject := range effects.Closed {
		p.closeSubject(subject, &requests)
	}
	if !isReady {
		return requests, nil
	}
	requests.Waiting = effects.Waiting
	var window time.Duration
	for _, attempt := range effects.Admitted {
		window = max(window, attempt.Policy.GetAnswerWindow())
		p.requestBallot(attempt, &requests)
	}
	requests.ExpiryReduction = p.addAdmissions(p.ledger.GetAdmissionCount(), window, p.measureLineWait(effects.OldestLineIndex))
	for _, subject := range effects.Revotes {
		attempt, err := p.ledger.FindRevote(subject, p.config.Self)
		if err != nil {
			return Requests{}, err
		}
		if attempt != nil {
			p.requestBallot(attempt, &requests)
		}
	}
	return requests, nil
}

func (p *Participant) closeSubject(subject claim.Digest, requests *Requests) {
	if ballot := p.ballots[subject]; ballot.isRequested() {
		ballot.request = nil
		requests.Closed = append(requests.Closed, subject)
	}
	delete(p.ballots, subject)
}

// AdoptSnapshot closes the subjects whose tallies ended in commits that a snapshot skipped. It also discards
// the timers, which Resume starts again, because after an accepted loss their indexes can name other claims.
func (p *Participant) AdoptSnapshot() Requests {
	p.revoteTimer, p.expiryTimer, p.room.waitTimer, p.windowTimer = watermarkTimer{}, watermarkTimer{}, watermarkTimer{}, windowTimer{}
	p.observed = observations{health: p.observed.health}
	var requests Requests
	compareSubjects := func(left, right claim.Digest) int { return bytes.Compare(left[:], right[:]) }
	for _, subject := range slices.SortedFunc(maps.Keys(p.ballots), compareSubjects) {
		if !p.ledger.IsOpen(subject) {
			p.closeSubject(subject, &requests)
		}
	}
	return requests
}

// Resume starts the timers of the attempts that were admitted while the replica was not ready, and
// requests the ballots that they need. While IsAwaitingClaims holds, the replica calls it again
// whenever its archive has grown.
func (p *Participant) Resume() (Requests, error) {
	p.isAwaitingClaims = false
	attempts, err := p.ledger.ListUnvoted(p.config.Self)
	if err != nil {
		return Requests{}, err
	}
	p.addAdmissions(p.ledger.GetAdmissionCount(), p.ledger.FindLongestOpenWindow(), 0)
	var requests Requests
	for _, attempt := range attempts {
		p.requestBallot(attempt, &requests)
	}
	return requests, nil
}
