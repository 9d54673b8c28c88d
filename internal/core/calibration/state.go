// Package calibration learns each family's normal divergence from the ordered votes, and marks
// the replicas whose dissent carries no information as abstaining. It runs inside the ledger,
// so it uses integer arithmetic only and is identical on every node.
//
// It can neither lower the support threshold nor widen the tolerance: its only outputs to the
// decision rule are the replica statuses, the correlated pairs and the support margin.
package calibration

import (
	"fmt"
	"math"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const formatVersion = 1

// Observation holds one replica's ballots in a closed tally.
type Observation struct {
	Cast bool
	// IsCanceled is true if the replica abstained because the attempt was decided before its model answered.
	IsCanceled bool
	// AgreesWithCommit is true if the attempt has a semantic commit, and Form agrees with its form.
	AgreesWithCommit bool
	// Form is the first ballot. SecondForm has claim.NoVerdict unless a second ballot answered.
	Form, SecondForm claim.Form
	PromptVersion    string
	// Sequence increases with the order in which one replica's votes were delivered.
	Sequence uint64
}

// Changes holds the records that one closed tally adds to the log.
type Changes struct {
	Recalibrations []Recalibration
	StatusChanges  []StatusChange
}

// State is the calibration of one committee. It is not safe for concurrent use.
type State struct {
	parameters  *rules.Calibration
	families    decision.Families
	familyNames []string
	// familyOf is -1 for a replica that is no voter.
	familyOf   []int
	faultLimit int
	threshold  int
	// temperatureFactors holds each replica's expected rate as a percentage of its family's.
	temperatureFactors []int64

	stored *wire.CalibrationState
	// abstaining holds the replicas that have an AbstainingReason in stored.
	abstaining replicaset.Set
	// frequentBlockers and correlatedPairs follow from stored too.
	frequentBlockers replicaset.Set
	correlatedPairs  *wire.CorrelatedPairs
	// ballots is a buffer for scoreVotes.
	ballots []decision.Ballot
}

// New returns the state before any vote.
func New(membership *cluster.Membership) *State {
	s := &State{
		parameters:  &rules.GetDefinition(rules.InitialVersion).Calibration,
		familyNames: membership.GetFamilyNames(),
		familyOf:    membership.GetFamilyIndexes(),
		faultLimit:  membership.GetFaultLimit(),
		stored:      &wire.CalibrationState{Version: formatVersion},
		ballots:     make([]decision.Ballot, membership.GetSize()),
	}
	s.families = decision.GroupFamilies(s.familyOf)
	s.threshold = decision.ComputeThreshold(s.families)
	for range s.families {
		s.stored.Families = append(s.stored.Families, &wire.FamilyCalibration{
			Baseline: s.parameters.InitialBaseline, ClaimsSinceChange: s.parameters.InitialClaimCount,
		})
	}
	for replica, family := range s.familyOf {
		if s.temperatureFactors = append(s.temperatureFactors, 0); family >= 0 {
			s.temperatureFactors[replica] = computeTemperatureFactor(membership, s.families[family], replica)
		}
		s.stored.Replicas = append(s.stored.Replicas, newReplicaCalibration(s.parameters.InitialBaseline))
	}
	return s
}

func newReplicaCalibration(baseline int64) *wire.ReplicaCalibration {
	return &wire.ReplicaCalibration{Rate: baseline, DetectorSums: make([]int64, detectorCount)}
}

// computeTemperatureFactor returns the replica's temperature as a percentage of its family's
// mean, and at least 100: a low temperature does not protect against a family's shared errors.
func computeTemperatureFactor(membership *cluster.Membership, members replicaset.Set, replica int) int64 {
	getThousandths := func(index int) int64 {
		return int64(math.Round(min(max(membership.Replicas[index].Temperature, 0), 100) * 1000))
	}
	var sum int64
	for member := range members.All() {
		sum += getThousandths(member)
	}
	return max(100, 100*getThousandths(replica)*int64(members.Count())/max(sum, 1))
}

// Restore returns the state that Encode serialized.
func Restore(membership *cluster.Membership, encoded []byte) (*State, error) {
	stored := &wire.CalibrationState{}
	if err := stored.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode calibration state: %w", err)
	}
	if stored.Version != formatVersion {
		return nil, fmt.Errorf("calibration state has version %d, expected %d", stored.Version, formatVersion)
	}
	s := New(membership)
	if len(stored.Families) != len(s.families) || len(stored.Replicas) != len(s.familyOf) {
		return nil, fmt.Errorf("calibration state has %d families and %d replicas, expected %d and %d",
			len(stored.Families), len(stored.Replicas), len(s.families), len(s.familyOf))
	}
	for index, replica := range stored.Replicas {
		if len(replica.DetectorSums) != detectorCount {
			return nil, fmt.Errorf("calibration state of replica %d has %d detector sums, expected %d",
				index, len(replica.DetectorSums), detectorCount)
		}
		if count := len(replica.PartnerSums); count != 0 && count != len(s.familyOf) || replica.FrequentPartnerMask>>count != 0 {
			return nil, fmt.Errorf("calibration state of replica %d has %d partner sums and the partner mask %#x, in a committee of %d",
				index, count, replica.FrequentPartnerMask, len(s.familyOf))
		}
		s.abstaining.SetMember(index, replica.AbstainingReason != "")
		s.frequentBlockers.SetMember(index, replica.FrequentBlocker)
	}
	s.stored = stored
	s.deriveCorrelatedPairs()
	return s, nil
}

// SetParameters selects the parameters for later tallies. New and Restore select those of rules.InitialVersion.
func (s *State) SetParameters(parameters *rules.Calibration) { s.parameters = parameters }

// Encode serializes the state. Equal states give equal bytes.
func (s *State) Encode() []byte { return wire.Encode(s.stored) }

// OpenTallies describes the tallies that have not been observed yet, which may hold the rest of a biased sample.
type OpenTallies interface {
	GetOpenCount() int
	// CountAgreeingVotes counts the votes of replica, from minSequence on, whose form has enough supporters for a commit.
	CountAgreeingVotes(replica int, minSequence uint64) int
}

// Observe scores the votes of one closed tally, indexed by replica. The votes of excluded
// replicas must have Cast false.
func (s *State) Observe(votes []Observation, policy *checker.Policy, open OpenTallies) Changes {
	var changes Changes
	scores := new(s.scoreVotes(votes, policy))
	s.updateCodivergence(votes, scores)
	s.updatePairs(scores)
	s.countMissedTallies(votes, scores)
	for family, members := range s.families {
		if members&scores.firstScored == 0 {
			continue
		}
		if recalibration, changed := s.updateBaseline(family, votes, scores); changed {
			changes.Recalibrations = append(changes.Recalibrations, recalibration)
		}
	}
	for replica := range scores.scored.All() {
		if change, changed := s.updateReplicaStatus(replica, &votes[replica], scores, open); changed {
			changes.StatusChanges = append(changes.StatusChanges, change)
		}
	}
	s.deriveCorrelatedPairs()
	return changes
}

// IsAbstaining reports whether the decision rule must discount the replica's dissent.
func (s *State) IsAbstaining(replica int) bool { return s.abstaining.Contains(replica) }

// ResetReplica discards the history of a replica that was replaced or reinstated.
func (s *State) ResetReplica(replica int) {
	baseline := s.parameters.InitialBaseline
	if family := s.familyOf[replica]; family >= 0 {
		baseline = s.stored.Families[family].Baseline
	}
	s.stored.Replicas[replica] = newReplicaCalibration(baseline)
	s.abstaining.Remove(replica)
	s.frequentBlockers.Remove(replica)
	for _, other := range s.stored.Replicas {
		if other.PartnerSums != nil {
			other.PartnerSums[replica] = 0
			other.FrequentPartnerMask &^= 1 << replica
		}
	}
	s.deriveCorrelatedPairs()
}
