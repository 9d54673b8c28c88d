package verify

import (
	"fmt"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/record"
)

// Offense is what valid evidence establishes.
type Offense struct {
	Replica int
	// Round is the lowest round of the blocks involved.
	Round uint64
}

// CheckEvidence checks that accusation proves a protocol violation in the epoch of membership.
func CheckEvidence(accusation *record.Evidence, membership *cluster.Membership) (Offense, error) {
	if err := evidence.CheckGenerations(accusation); err != nil {
		return Offense{}, err
	}
	offense, err := evidence.Check(accusation, membership, checker.ParseAdoptedPolicy)
	return Offense(offense), err
}

func checkExclusion(exclusion *record.Exclusion, memberships []*cluster.Membership) error {
	membership, err := selectEpoch(memberships, exclusion.Evidence.GetEpoch())
	if err != nil {
		return fmt.Errorf("evidence: %w", err)
	}
	offense, err := evidence.Check(&exclusion.Evidence, membership, checker.ParseAdoptedPolicy)
	if err == nil && offense.Replica != exclusion.Replica {
		return fmt.Errorf("the exclusion of replica %d holds evidence against replica %d", exclusion.Replica, offense.Replica)
	}
	return err
}

func selectEpoch(memberships []*cluster.Membership, epoch uint32) (*cluster.Membership, error) {
	if uint64(epoch) >= uint64(len(memberships)) {
		return nil, fmt.Errorf("the block is of epoch %d, but the certificate establishes the keys only up to epoch %d", epoch, len(memberships)-1)
	}
	return memberships[epoch], nil
}
