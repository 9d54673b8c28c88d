package attempts

import (
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// ListUnvoted returns, in admission order, the open attempts that need a first or a second ballot of
// replica. Claim is nil if the node has not back-filled it.
func (r *Reader) ListUnvoted(replica int) ([]*tally.Attempt, error) {
	var subjects []claim.Digest
	for open := range r.tallies.Iterate {
		subjects = append(subjects, open.Subject)
	}
	return r.ReadAttempts(subjects, replica)
}

// ReadAttempts is ListUnvoted for subjects, in their order.
func (r *Reader) ReadAttempts(subjects []claim.Digest, replica int) (attempts []*tally.Attempt, _ error) {
	reader := r.auditLog.NewClaimReader()
	for _, subject := range subjects {
		if r.GetNeededOrdinal(subject, replica) == 0 {
			continue
		}
		attempt, err := tally.ReadAttempt(reader, r.tallies.FindBySubject(subject), replica)
		if err != nil {
			return nil, err
		}
		attempts = append(attempts, attempt)
	}
	return attempts, nil
}

// FindLongestOpenWindow returns the longest answer window that an open attempt pins.
func (r *Reader) FindLongestOpenWindow() (window time.Duration) {
	for open := range r.tallies.Iterate {
		window = max(window, open.Policy.GetAnswerWindow())
	}
	return window
}

// FindRevote returns the attempt of subject if it needs a second ballot of replica, and otherwise
// nil. Claim is nil if the node has not back-filled it.
func (r *Reader) FindRevote(subject claim.Digest, replica int) (*tally.Attempt, error) {
	if r.GetNeededOrdinal(subject, replica) != decision.SecondOrdinal {
		return nil, nil
	}
	return tally.ReadAttempt(r.auditLog.NewClaimReader(), r.tallies.FindBySubject(subject), replica)
}
