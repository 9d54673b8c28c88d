package ledger

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// ListUnvoted returns, in admission order, the open attempts that need a first or a second ballot of
// replica. Claim is nil if the node has not back-filled it.
func (l *Ledger) ListUnvoted(replica int) ([]*Attempt, error) {
	var attempts []*Attempt
	reader := l.auditLog.NewClaimReader()
	for open := range l.iterateTallies {
		if l.GetNeededOrdinal(open.subject, replica) == 0 {
			continue
		}
		attempt, err := readAttempt(reader, open, replica)
		if err != nil {
			return nil, err
		}
		attempts = append(attempts, attempt)
	}
	return attempts, nil
}

// FindLongestOpenWindow returns the longest answer window that an open attempt pins.
func (l *Ledger) FindLongestOpenWindow() (window time.Duration) {
	for open := range l.iterateTallies {
		window = max(window, open.policy.GetAnswerWindow())
	}
	return window
}

// IsMinorityAnswer reports whether the attempt of subject is undecided, and so many of its answers differ
// from form that form cannot reach the support threshold.
func (l *Ledger) IsMinorityAnswer(subject claim.Digest, form claim.Form) bool {
	open := l.talliesBySubject[subject]
	if open == nil || open.Input != nil || form.Verdict == claim.NoVerdict {
		return false
	}
	differingCount := bits.OnesCount64(open.approvingMask|open.denyingMask) - open.countAgreeingBallots(form)
	return differingCount > l.membership.GetVoterCount()-l.rule.GetThreshold()
}

// FindRevote returns the attempt of subject if it needs a second ballot of replica, and otherwise
// nil. Claim is nil if the node has not back-filled it.
func (l *Ledger) FindRevote(subject claim.Digest, replica int) (*Attempt, error) {
	if l.GetNeededOrdinal(subject, replica) != decision.SecondOrdinal {
		return nil, nil
	}
	return readAttempt(l.auditLog.NewClaimReader(), l.talliesBySubject[subject], replica)
}

func readAttempt(reader *auditlog.ClaimReader, open *tally, replica int) (*Attempt, error) {
	attempt := open.buildAttempt(open.claim)
	if attempt.Claim == nil {
		archived, err := reader.ReadClaim(open.Tally, open.claimDigest)
		if err == nil {
			archived.History, attempt.Claim = open.facts.History, archived
		} else if !errors.Is(err, auditlog.ErrNotStored) {
			return nil, err
		}
	}
	if first := open.findVote(replica, false); first != nil {
		attempt.Ordinal = decision.SecondOrdinal
		attempt.FirstBallotDigest, attempt.FirstBallotIncarnation = slices.Clone(first.itemDigest[:]), first.incarnation
	}
	return attempt, nil
}
