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

// Every vote enters a block through AddVote or RequeueVote, and both consult Participant.ballots. An
// incarnation therefore never signs two different votes of one subject and ordinal, which would be evidence.

// abstentionStateLost is the reason given for a second ballot whose first is of an earlier incarnation.
const abstentionStateLost = "state_lost"

// ownBallots holds this incarnation's first and second ballot on one subject.
type ownBallots struct {
	first, second ownBallot
	// fallbackVote is the last argument of AddFallbackVote. With isFallbackCast, it has become the first ballot.
	fallbackVote   *wire.Vote
	isFallbackCast bool
	// fallbackTime is the host's time of the first AddFallbackVote.
	fallbackTime time.Duration
	// omittedDuration is that of the Participant at the first request.
	omittedDuration time.Duration
}

type ownBallot struct {
	// request is the attempt, without its claim, while the host owes the ballot.
	request        *ledger.Attempt
	requestedAt    time.Duration
	admissionIndex uint64
	// isAwaitingClaim holds while the host lacks the request, because a snapshot has skipped the claim.
	isAwaitingClaim bool
	// item is the encoded vote, once there is one.
	item []byte
}

func (b *ownBallots) isRequested() bool {
	return b != nil && (b.first.request != nil || b.second.request != nil)
}

func (b *ownBallots) getBallot(ordinal uint32) *ownBallot {
	if ordinal == decision.SecondOrdinal {
		return &b.second
	}
	return &b.first
}

func (p *Participant) getOrAddBallots(subject claim.Digest) *ownBallots {
	ballots := p.ballots[subject]
	if ballots == nil {
		ballots = &ownBallots{omittedDuration: p.omittedDuration}
		p.ballots[subject] = ballots
	}
	return ballots
}

// AddVote queues the ballot for an attempt from Requests.Attempts, and sets the fields of vote that the
// attempt determines. It ignores a ballot that is not requested, or no longer is.
func (p *Participant) AddVote(vote *wire.Vote) {
	ballots := p.ballots[claim.Digest(vote.Subject)]
	if ballots == nil || ballots.getBallot(vote.Ordinal).request == nil {
		return
	}
	ballot := ballots.getBallot(vote.Ordinal)
	vote.Ordinal, vote.RulesVersion, vote.FirstBallotDigest = ballot.request.Ordinal, ballot.request.RulesVersion, ballot.request.FirstBallotDigest
	// An abstention after a timeout says nothing about the time that an answer takes.
	if vote.Verdict != uint32(claim.NoVerdict) {
		p.answers.addAnswer(ballot.admissionIndex, p.clock.elapsed-ballot.requestedAt, ballot.request.Policy.GetAnswerWindow())
	}
	p.queueVote(ballot, wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}}))
}

// RequeueVote queues a vote from an undelivered block of this or an earlier incarnation.
func (p *Participant) RequeueVote(vote *wire.Vote, item []byte) {
	if len(vote.GetSubject()) != len(claim.Digest{}) || vote.Ordinal == 0 {
		return
	}
	subject := claim.Digest(vote.Subject)
	if p.ledger.GetNeededOrdinal(subject, p.config.Self) != vote.Ordinal {
		return
	}
	if ballot := p.getOrAddBallots(subject).getBallot(vote.Ordinal); ballot.item == nil || bytes.Equal(ballot.item, item) {
		p.queueVote(ballot, item)
	}
}

func (p *Participant) queueVote(ballot *ownBallot, item []byte) {
	ballot.request, ballot.item = nil, item
	p.config.QueueItem(item)
}

// requestBallot asks the host for the ballot that attempt needs, at most once. A replica that has lost
// its data asks again, because the ledger counts one ballot of an ordinal, and a conflict between two
// incarnations is no evidence. It declines a second ballot if the first is of an earlier incarnation.
func (p *Participant) requestBallot(attempt *ledger.Attempt, requests *Requests) {
	if p.ledger.GetNeededOrdinal(attempt.Subject, p.config.Self) != attempt.Ordinal {
		return
	}
	ballots := p.getOrAddBallots(attempt.Subject)
	ballot := ballots.getBallot(attempt.Ordinal)
	if ballot.request != nil && !ballot.isAwaitingClaim || ballot.item != nil {
		return
	}
	isSecond := attempt.Ordinal == decision.SecondOrdinal
	if !isSecond && ballot.request == nil {
		p.answers.requests = append(p.answers.requests, ballot)
	}
	request := *attempt
	request.Claim, ballot.admissionIndex = nil, attempt.AdmissionIndex
	ballot.request, ballot.requestedAt, ballot.isAwaitingClaim = &request, p.clock.elapsed, attempt.Claim == nil
	switch {
	case isSecond && attempt.FirstBallotIncarnation != p.config.Incarnation:
		p.AddVote(&wire.Vote{Subject: attempt.Subject[:], Ordinal: attempt.Ordinal, AbstentionReason: abstentionStateLost})
	case ballot.isAwaitingClaim:
		p.isAwaitingClaims = true
	default:
		requests.Attempts = append(requests.Attempts, attempt)
		p.room.requestCount++
	}
}

// IsAwaitingClaims reports whether a ballot cannot be requested until the archive has its claim.
func (p *Participant) IsAwaitingClaims() bool { return p.isAwaitingClaims }

// ApplyEffects starts the timers of one commit's admissions, and requests or cancels ballots. A replica
// that is not ready only cancels ballots, and calls Resume once it is.
func (p *Participant) ApplyEffects(effects ledger.Effects, isReady bool) (Requests, error) {
	requests := Requests{Returned: effects.Returned, Closed: slices.Clone(effects.Replaced)}
	for _, subject := range effects.Decided {
		if ballots := p.ballots[subject]; ballots.isRequested() {
			ballots.second.request = nil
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
	if ballots := p.ballots[subject]; ballots.isRequested() {
		ballots.first.request = nil
		requests.Closed = append(requests.Closed, subject)
	} else if ballots != nil && ballots.isFallbackCast {
		requests.Superseded = append(requests.Superseded, subject)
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
