package liar

import (
	"time"

	"github.com/lorvane/quorate/claim"
)

// Timing is the moment at which the liars sign their ballots.
type Timing int

const (
	// AfterOwnAnswer is the timing of an honest replica.
	AfterOwnAnswer Timing = iota
	// Immediately does not wait for any model.
	Immediately
	// AfterHonestAnswers waits for the last honest ballot.
	AfterHonestAnswers
	// AfterWindow votes just before the default expiry, so the liar appears responsive.
	AfterWindow
)

// ComputeDelay returns the time from the admission to a liar's ballot.
func (t Timing) ComputeDelay(ownLatency, honestLatency, answerWindow time.Duration) time.Duration {
	switch t {
	case Immediately:
		return 0
	case AfterHonestAnswers:
		return max(ownLatency, honestLatency)
	case AfterWindow:
		return 2*answerWindow + time.Second
	default:
		return ownLatency
	}
}

// voteLate is on time for 1.5 s in every 5 s, so that the status does not show the liars as slow.
func voteLate(s *Observation) {
	if s.Elapsed%(5*time.Second) < 3500*time.Millisecond {
		s.Timing = AfterWindow
	}
}

// voteImmediately abstains on half of the claims, and signs the liars' own answers on the others.
func voteImmediately(s *Observation) {
	s.Timing = Immediately
	if s.Facts.ComputeDigest()[0]%2 == 0 {
		s.assignForm(s.Liars, claim.Form{})
	}
}
