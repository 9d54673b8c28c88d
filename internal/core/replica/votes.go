package replica

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Every vote enters a block through AddVote or requeueVote, and both consult votingState.ballots. An
// incarnation therefore never signs two different votes of one subject and ordinal, which would be evidence.

// abstentionStateLost is the reason given for a ballot that the replica lacks the state to cast.
const abstentionStateLost = "state_lost"

// ownBallots holds this incarnation's first and second ballot on one subject.
type ownBallots struct{ first, second ownBallot }

type ownBallot struct {
	// request is the attempt, without its claim, while the host owes the ballot.
	request     *ledger.Attempt
	requestedAt time.Duration
	// item is the encoded vote, once there is one.
	item []byte
}

func (b *ownBallots) getBallot(ordinal uint32) *ownBallot {
	if ordinal == decision.SecondOrdinal {
		return &b.second
	}
	return &b.first
}

func (v *votingState) getOrAddBallots(subject claim.Digest) *ownBallots {
	if v.ballots == nil {
		v.ballots = map[claim.Digest]*ownBallots{}
	}
	ballots := v.ballots[subject]
	if ballots == nil {
		ballots = &ownBallots{}
		v.ballots[subject] = ballots
	}
	return ballots
}

// findOldestUnansweredIndex returns the lowest admission index on which the host owes a first ballot.
func (v *votingState) findOldestUnansweredIndex() uint64 {
	for len(v.unanswered) > 0 {
		if request := v.unanswered[0].first.request; request != nil {
			return request.AdmissionIndex
		}
		v.unanswered[0], v.unanswered = nil, v.unanswered[1:]
	}
	return math.MaxUint64
}

// AddVote queues the ballot for an attempt from Output.Attempts, and sets the fields of vote that the
// attempt determines. It ignores a ballot that is not requested, or no longer is.
func (r *Replica) AddVote(vote *wire.Vote) {
	ballots := r.voting.ballots[claim.Digest(vote.Subject)]
	if ballots == nil || ballots.getBallot(vote.Ordinal).request == nil {
		return
	}
	ballot := ballots.getBallot(vote.Ordinal)
	vote.Ordinal, vote.RulesVersion, vote.FirstBallotDigest = ballot.request.Ordinal, ballot.request.RulesVersion, ballot.request.FirstBallotDigest
	// An abstention after a timeout says nothing about the time that an answer takes.
	if vote.Verdict != uint32(claim.NoVerdict) {
		r.voting.answerDelays.addSample(r.voting.clock.elapsed - ballot.requestedAt)
	}
	r.queueVote(ballot, wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: vote}}))
}

// requeueVote queues a vote from an undelivered block of this or an earlier incarnation.
func (r *Replica) requeueVote(vote *wire.Vote, item []byte) {
	if len(vote.GetSubject()) != len(claim.Digest{}) || vote.Ordinal == 0 {
		return
	}
	subject := claim.Digest(vote.Subject)
	if r.ledger.GetNeededOrdinal(subject, r.self) != vote.Ordinal {
		return
	}
	if ballot := r.voting.getOrAddBallots(subject).getBallot(vote.Ordinal); ballot.item == nil || bytes.Equal(ballot.item, item) {
		r.queueVote(ballot, item)
	}
}

func (r *Replica) queueVote(ballot *ownBallot, item []byte) {
	ballot.request, ballot.item = nil, item
	r.mempool.urgent.pushItem(item)
}

// requestBallot asks the host for the ballot that attempt needs, at most once. The replica abstains by
// itself if it cannot answer, so that the tally need not wait for it: it lacks the claim, or the first
// ballot is that of an earlier incarnation, or it may have answered before it lost its state.
func (r *Replica) requestBallot(attempt *ledger.Attempt) {
	if r.ledger.GetNeededOrdinal(attempt.Subject, r.self) != attempt.Ordinal {
		return
	}
	ballots := r.voting.getOrAddBallots(attempt.Subject)
	ballot := ballots.getBallot(attempt.Ordinal)
	if ballot.request != nil || ballot.item != nil {
		return
	}
	request := *attempt
	request.Claim = nil
	ballot.request, ballot.requestedAt = &request, r.voting.clock.elapsed

	isSecond := attempt.Ordinal == decision.SecondOrdinal
	if attempt.Claim == nil || r.recovery.mayHaveLostVotes || isSecond && attempt.FirstBallotIncarnation != r.config.Incarnation {
		r.AddVote(&wire.Vote{Subject: attempt.Subject[:], Ordinal: attempt.Ordinal, AbstentionReason: abstentionStateLost})
		return
	}
	if !isSecond {
		r.voting.unanswered = append(r.voting.unanswered, ballots)
	}
	r.output.Attempts = append(r.output.Attempts, attempt)
}

// applyVotingEffects starts the timers of one commit's admissions, and requests or cancels ballots.
func (r *Replica) applyVotingEffects(effects ledger.Effects) {
	if r.ready {
		r.requestBallots(effects)
	}
	for _, subject := range effects.Decided {
		if ballots := r.voting.ballots[subject]; ballots != nil && (ballots.first.request != nil || ballots.second.request != nil) {
			ballots.second.request = nil
			r.output.Decided = append(r.output.Decided, subject)
		}
	}
	for _, subject := range effects.Closed {
		r.closeSubject(subject)
	}
}

func (r *Replica) requestBallots(effects ledger.Effects) {
	var window time.Duration
	for _, attempt := range effects.Admitted {
		window = max(window, attempt.Policy.GetAnswerWindow())
		r.requestBallot(attempt)
	}
	r.voting.addAdmissions(r.ledger.GetAdmissionCount(), window)
	for _, subject := range effects.Revotes {
		if attempt, err := r.ledger.FindRevote(subject, r.self); r.checkStorageError(err) && attempt != nil {
			r.requestBallot(attempt)
		}
	}
}

func (r *Replica) closeSubject(subject claim.Digest) {
	ballots := r.voting.ballots[subject]
	delete(r.voting.ballots, subject)
	if ballots != nil && (ballots.first.request != nil || ballots.second.request != nil) {
		*ballots = ownBallots{}
		r.output.Closed = append(r.output.Closed, subject)
	}
}

// closeSkippedSubjects closes the subjects whose tallies ended in commits that a snapshot skipped.
func (r *Replica) closeSkippedSubjects() {
	compareSubjects := func(left, right claim.Digest) int { return bytes.Compare(left[:], right[:]) }
	for _, subject := range slices.SortedFunc(maps.Keys(r.voting.ballots), compareSubjects) {
		if !r.ledger.IsOpen(subject) {
			r.closeSubject(subject)
		}
	}
}

// becomeReady starts the timers of the attempts that were admitted while the replica was not ready,
// and requests the ballots that they need.
func (r *Replica) becomeReady() {
	r.ready = true
	attempts, err := r.ledger.ListUnvoted(r.self)
	if !r.checkStorageError(err) {
		return
	}
	r.voting.addAdmissions(r.ledger.GetAdmissionCount(), r.ledger.GetPolicy().GetAnswerWindow())
	for _, attempt := range attempts {
		r.requestBallot(attempt)
	}
	r.recovery.mayHaveLostVotes = false
}
