package record

import "github.com/lorvane/quorate/claim"

// UnrecordedDissentRulesVersion is the first rules version whose holds observe Entry.HasUnrecordedDissent.
const UnrecordedDissentRulesVersion = 4

// HistoryState is what the records of a history mean for its next commit.
type HistoryState struct {
	// AwardedCents is the total; see Entry.GetAwardedCents.
	AwardedCents   int64
	HasOpenDissent bool
	HasResolution  bool
	// HasUnrecordedDissent lasts from an Entry.HasUnrecordedDissent until a record that needs no person.
	HasUnrecordedDissent bool
}

// ApplyEntry advances s by the history's next record.
func (s *HistoryState) ApplyEntry(entry Entry) {
	if cents, isSet := entry.GetAwardedCents(); isSet {
		s.AwardedCents = cents
	}
	if isOpen, isKnown := entry.GetOpenDissent(); isKnown {
		s.HasOpenDissent = isOpen
	}
	s.HasUnrecordedDissent = s.HasUnrecordedDissent && entry.NeedsResolution() || entry.HasUnrecordedDissent()
	s.HasResolution = s.HasResolution || entry.Resolution != nil
}

// FindHold returns the hold of decided as the history's next record, or "" if none applies.
func (s *HistoryState) FindHold(decided *claim.Decision) claim.Hold {
	switch cents, isSet := decided.GetProposedCents(); {
	case !decided.IsCommit():
	case s.HasOpenDissent:
		return claim.EarlierDissent
	case s.HasUnrecordedDissent && decided.RulesVersion >= UnrecordedDissentRulesVersion:
		return claim.EarlierDissent
	case !isSet || cents == s.AwardedCents:
	case cents < s.AwardedCents:
		return claim.PayoutDecrease
	case s.HasResolution:
		return claim.FollowsResolution
	case !decided.Submitter.AllowsTotal(cents):
		return claim.PayoutLimit
	}
	return ""
}
