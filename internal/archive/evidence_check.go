package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// ErrIncomplete means that a bucket lacks evidence which the log, the nodes or another bucket prove to exist.
var ErrIncomplete = errors.New("the evidence is incomplete")

// ExpectedEvidence holds what is known of a record's votes beyond the record itself. Each field may be zero.
type ExpectedEvidence struct {
	// Ballots and LateVotesDigest describe the closed tally, as an honest node has it.
	Ballots         record.BallotSet
	LateVotesDigest claim.Digest
	// LateBallots holds the ballots on the record that late_ballots records name.
	LateBallots []record.LateBallot
}

// NewExpectedEvidence takes a node's description of a closed tally.
func NewExpectedEvidence(state *wire.EvidenceState) (expected ExpectedEvidence) {
	expected.Ballots = record.BallotSet{First: state.FirstMask, Second: state.SecondMask, AfterClose: state.AfterCloseMask}
	copy(expected.LateVotesDigest[:], state.LateVotesDigest)
	return expected
}

// GetLateVoters returns a mask of the replicas of LateBallots.
func (e ExpectedEvidence) GetLateVoters() (replicaMask uint64) {
	for _, ballot := range e.LateBallots {
		replicaMask |= 1 << uint(ballot.Replica)
	}
	return replicaMask
}

// IsContradictedBy reports whether LateBallots names the author of a first vote, but not with the answer of that vote.
func (e ExpectedEvidence) IsContradictedBy(vote *verify.AuditVote) bool {
	if e.GetLateVoters()>>uint(vote.Replica)&1 == 0 {
		return false
	}
	var item wire.Item
	return item.UnmarshalVT(vote.Proof.Item) != nil || !slices.ContainsFunc(e.LateBallots, func(ballot record.LateBallot) bool {
		return ballot.Replica == vote.Replica && decision.ParseForm(item.GetVote()).Equal(ballot.Answer)
	})
}

// CheckComplete is the definition of complete evidence. It returns ErrIncomplete unless the slot, which may be nil, has
// the claim and a closed tally with every expected vote, other than those that it declares lost. It trusts the slot;
// SealedAudit.CheckEvidence applies it to the content. A rationale is not required, because its author can withhold it.
func (s *Slot) CheckComplete(expected ExpectedEvidence) error {
	switch {
	case s == nil || s.Absence != "":
		return fmt.Errorf("%w: the index lacks the claim", ErrIncomplete)
	case s.IsOpen:
		return fmt.Errorf("%w: the tally was open when it was archived", ErrIncomplete)
	}
	absent := expected.Ballots.Subtract(s.Ballots)
	if absent.First |= expected.GetLateVoters() &^ s.Ballots.First &^ s.LostVoters; absent != (record.BallotSet{}) {
		return fmt.Errorf("%w: the index is stale, because it lacks the ballots %+v", ErrIncomplete, absent)
	}
	if expected.LateVotesDigest != (claim.Digest{}) && expected.LateVotesDigest != s.LateVotesDigest {
		return fmt.Errorf("%w: the late votes differ from those that the nodes have ordered", ErrIncomplete)
	}
	return nil
}

// DescribeBundle returns the slot, without a record hash and extents, that describes bundle. stated supplies what no vote
// shows: whether the tally is open, which ballots followed its close, and which are lost.
func DescribeBundle(bundle *verify.AuditBundle, stated *Slot, expected ExpectedEvidence) *Slot {
	slot := &Slot{IsOpen: stated.IsOpen, LostVoters: stated.GetLostVoters(), MissingRationales: &record.BallotSet{}}
	for position, vote := range bundle.ListBallots() {
		bit, held, missing := uint64(1)<<uint(vote.Replica), &slot.Ballots.First, &slot.MissingRationales.First
		if position >= len(bundle.Votes) {
			held, missing = &slot.Ballots.Second, &slot.MissingRationales.Second
		} else if expected.IsContradictedBy(vote) {
			continue
		}
		if *held |= bit; lacksRationale(vote) {
			if *missing |= bit; vote.RationaleUnreachable {
				slot.UnreachableVoters |= bit
			}
		}
	}
	slot.Ballots.AfterClose = stated.Ballots.AfterClose & slot.Ballots.First
	digest := evidence.HashLateVotes(bundle.Votes, bundle.SecondVotes, expected.Ballots)
	if digest == expected.LateVotesDigest {
		slot.LateVotesDigest = digest
	}
	return slot
}

// IsOverstated reports whether the slot lists a vote or a rationale that bundle, its content, lacks.
func (s *Slot) IsOverstated(bundle *verify.AuditBundle) bool {
	stated := *s
	stated.LostVoters, stated.MissingRationales = s.GetLostVoters(), cmp.Or(s.MissingRationales, &s.Ballots)
	return DescribeBundle(bundle, s, ExpectedEvidence{}).LacksEvidenceOf(&stated)
}

func lacksRationale(vote *verify.AuditVote) bool {
	return vote.Rationale == nil && vote.RationaleBytes == nil && evidence.NewRationaleRequest(vote) != nil
}

// CheckEvidence returns the verified bundle of event with its rationales. It fails with ErrCorrupt if the content is
// invalid or lacks something that the slot states, and with ErrIncomplete if the content fails Slot.CheckComplete.
func (s *SealedAudit) CheckEvidence(verifier *verify.Verifier, event *verify.Event, expected ExpectedEvidence) (*verify.AuditBundle, error) {
	return (&CopyChecker{Verifier: verifier, Event: event, Expected: expected}).CheckCopy(s)
}

// CopyChecker checks the copies of one record in several buckets. It decodes and verifies identical content only once.
type CopyChecker struct {
	Verifier *verify.Verifier
	Event    *verify.Event
	Expected ExpectedEvidence
	// Texts is optional. With it, the rationales of a bundle are valid only until the next check that uses it.
	Texts *TextBuffer

	// bundle is the verified content of opened.
	opened *SealedAudit
	bundle *verify.AuditBundle
}

// CheckCopy is SealedAudit.CheckEvidence. The bundle is valid until the next call, and s must stay valid until then.
func (c *CopyChecker) CheckCopy(s *SealedAudit) (*verify.AuditBundle, error) {
	if c.opened == nil || !s.hasSameContent(c.opened) {
		c.Texts.resetContent()
		c.opened, s.texts = nil, c.Texts
		bundle, err := s.OpenVerifiedBundle(c.Verifier, c.Event, WithRationales)
		if err != nil {
			return nil, err
		}
		c.opened, c.bundle = s, bundle
	}
	bundle, expected := c.bundle, c.Expected
	s.slot.markUnreachable(bundle)
	if s.slot.IsOverstated(bundle) {
		return nil, newCorruptError(s.pack.GetIndexKey(), fmt.Errorf("the extents of record %d lack a vote or a rationale that its slot lists", s.recordIndex))
	}
	if err := DescribeBundle(bundle, s.slot, expected).CheckComplete(expected); err != nil {
		return bundle, fmt.Errorf("%s: record %d: %w", s.pack.GetIndexKey(), s.recordIndex, err)
	}
	return bundle, nil
}

// OpenVerifiedBundle is OpenBundle, and fails with ErrCorrupt unless the bundle belongs to event.
func (s *SealedAudit) OpenVerifiedBundle(verifier *verify.Verifier, event *verify.Event, selection Selection) (*verify.AuditBundle, error) {
	bundle, err := s.OpenBundle(selection)
	if err != nil {
		return nil, err
	}
	if err := verifier.VerifyRecordAudit(event, bundle); err != nil {
		return nil, newCorruptError(s.pack.GetIndexKey(), fmt.Errorf("record %d: %w", s.recordIndex, err))
	}
	return bundle, nil
}
