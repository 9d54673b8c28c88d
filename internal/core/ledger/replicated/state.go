package replicated

import (
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// State is the replicated state of a ledger, apart from its log, its policy and its admission queue.
type State struct {
	*wire.LedgerState
	// Config and Committee never change.
	Config      *cluster.Config
	Committee   int
	Calibration *calibration.State
	// Membership, its Rule and RulesByEpoch follow from LedgerState.
	Membership   *cluster.Membership
	Rule         *decision.Rule
	RulesByEpoch MembershipRules
	// Conditions and Watermarks are what the open tallies were last evaluated under.
	Conditions Conditions
	Watermarks Watermarks
	// NeedsReevaluation is set by a change to all tallies that Conditions may not show. It lasts for one commit at
	// most, whereas IsReevaluationDue asks the next commit.
	NeedsReevaluation bool

	tallies *tally.Set
}

// NewState returns a state that is usable once the caller has restored a snapshot into it.
func NewState(config *cluster.Config, committee int, genesis *cluster.Membership, tallies *tally.Set) *State {
	return &State{Config: config, Committee: committee, Membership: genesis, tallies: tallies}
}

// GetArchiveURLs returns the buckets of the archive. The caller must not change the slice.
func (s *State) GetArchiveURLs() []string {
	if settings := s.ArchiveSettings; settings != nil {
		return settings.Urls
	}
	return s.Config.Archives
}

// DiscardVotes makes the open tallies neither count nor await a vote of replica, even after a
// reinstatement or replacement.
func (s *State) DiscardVotes(replica int) {
	for open := range s.tallies.Iterate {
		open.DiscardedMask |= 1 << replica
	}
	s.NeedsReevaluation = true
}

// ScheduleReviews makes the next commits review every open commit from firstIndex on.
func (s *State) ScheduleReviews(firstIndex uint64) {
	if cursor := s.ReviewCursor; s.GetRules().Histories.HasFinalization && (cursor == nil || firstIndex < *cursor) {
		s.ReviewCursor = &firstIndex
	}
}

// AdminSequencesPerGeneration separates the admin sequence numbers of two log generations.
const AdminSequencesPerGeneration = 1_000_000_000

// GetGeneration returns the argument of the last EnterGeneration that led to this state, or 0.
func (s *State) GetGeneration() uint32 {
	return uint32(s.AdminSequence / AdminSequencesPerGeneration)
}

// IsExcluded reports whether the payloads of replica are ignored.
func (s *State) IsExcluded(replica int) bool {
	return replica < len(s.Replicas) && s.Replicas[replica].Excluded
}

// ObserveVote notes that replica is responsive.
func (s *State) ObserveVote(replica int) { s.Replicas[replica].MissedExpiryCount = 0 }
