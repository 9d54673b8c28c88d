package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"
)

// The values of Change.Action.
const (
	// AddLearner needs the next unused index, Family, Address and VerifierKey.
	AddLearner = "add"
	// PromoteLearner makes a learner a voter.
	PromoteLearner = "promote"
	// RemoveReplica removes a voter or a learner for good.
	RemoveReplica = "remove"
	// SetFamily needs Family.
	SetFamily = "set_family"
)

// Change is one step of a membership change. All steps of one command form one epoch.
type Change struct {
	Action  string `json:"action"`
	Replica int    `json:"replica"`
	Family  string `json:"family,omitzero"`
	// Temperature is optional for AddLearner and SetFamily.
	Temperature *float64 `json:"temperature,omitzero"`
	Address     string   `json:"address,omitzero"`
	VerifierKey string   `json:"verifier_key,omitzero"`
}

var familyPattern = regexp.MustCompile(`^[\pL\pN][\pL\pN ._/:+-]{0,63}$`)

// ApplyChanges returns the next epoch after changes. The text of an error enters the log.
//
// One epoch removes at most n-2f-1 voters. The quorum that certifies its start then includes an honest voter that
// stays, from which the other voters can fetch the last commits of the old epoch.
func (m *Membership) ApplyChanges(changes []Change) (*Membership, error) {
	if len(changes) == 0 {
		return nil, errors.New("changes is empty")
	}
	replicas := slices.Clone(m.Replicas)
	for _, change := range changes {
		var err error
		if replicas, err = m.applyChange(replicas, change); err != nil {
			return nil, fmt.Errorf("%.32s replica %d: %w", change.Action, change.Replica, err)
		}
	}
	next, err := m.WithReplicas(replicas)
	if err != nil {
		return nil, err
	}
	if count, limit := (m.voters &^ next.voters).Count(), m.GetQuorum()-m.GetFaultLimit()-1; count > limit {
		return nil, fmt.Errorf("the change removes %d voters; one epoch can remove at most %d of %d", count, limit, m.GetVoterCount())
	}
	return next, nil
}

func (m *Membership) applyChange(replicas []Replica, change Change) ([]Replica, error) {
	isAddition := change.Action == AddLearner
	setsFamily := isAddition || change.Action == SetFamily
	switch {
	case !setsFamily && (change.Family != "" || change.Temperature != nil), !isAddition && (change.Address != "" || change.VerifierKey != ""):
		return nil, errors.New("the change has a member that its action does not allow")
	case setsFamily && !familyPattern.MatchString(change.Family):
		return nil, errors.New("family must be 1 to 64 letters, digits, spaces or the characters ._/:+-, and begin with a letter or a digit")
	case change.Temperature != nil && (*change.Temperature < 0 || math.IsNaN(*change.Temperature) || math.IsInf(*change.Temperature, 0)):
		return nil, errors.New("temperature is negative or not finite")
	case isAddition:
		return appendLearner(replicas, change)
	}
	// A learner must have followed the log before its promotion, so only the members of m can be changed.
	if err := m.CheckMember(change.Replica); err != nil {
		return nil, err
	}
	replica := &replicas[change.Replica]
	switch {
	case change.Action == PromoteLearner && replica.Role == Learner:
		replica.Role = Voter
	case change.Action == PromoteLearner:
		return nil, errors.New("it is not a learner")
	case change.Action == RemoveReplica:
		replica.Role = Removed
	case change.Action == SetFamily:
		replica.Family, replica.Temperature = change.Family, *cmp.Or(change.Temperature, &replica.Temperature)
	default:
		return nil, errors.New("action is unknown")
	}
	return replicas, nil
}

func appendLearner(replicas []Replica, change Change) ([]Replica, error) {
	host, port, addressErr := net.SplitHostPort(change.Address)
	portNumber, portErr := strconv.ParseUint(port, 10, 16)
	_, keyErr := ParseVerifierKey(change.VerifierKey)
	switch {
	case len(replicas) == MaxReplicaCount:
		return nil, fmt.Errorf("all %d replica indexes have been used; give an existing replica a new key and family instead", MaxReplicaCount)
	case change.Replica != len(replicas):
		return nil, fmt.Errorf("the next unused index is %d", len(replicas))
	case addressErr != nil || host == "" || portErr != nil || portNumber == 0:
		return nil, errors.New("address is not HOST:PORT with a port from 1 to 65535")
	case keyErr != nil:
		return nil, errors.New("verifier_key is malformed")
	}
	return append(replicas, Replica{
		Index: change.Replica, Family: change.Family, Temperature: *cmp.Or(change.Temperature, new(float64)),
		Address: change.Address, VerifierKey: change.VerifierKey, Role: Learner,
	}), nil
}

// WithReplicas returns the next epoch, given the replicas of its epoch record. An empty address keeps the current one.
func (m *Membership) WithReplicas(replicas []Replica) (*Membership, error) {
	if len(replicas) < m.GetSize() {
		return nil, fmt.Errorf("replicas has %d elements, and the previous epoch has %d", len(replicas), m.GetSize())
	}
	replicas = slices.Clone(replicas)
	for index, previous := range m.Replicas {
		if previous.Role == Removed && replicas[index].Role != Removed {
			return nil, fmt.Errorf("replica %d has been removed, and cannot return", index)
		}
		replicas[index].Address = cmp.Or(replicas[index].Address, previous.Address)
	}
	next, err := m.deriveEpoch(replicas)
	if err != nil {
		return nil, err
	}
	next.MembershipEpoch = next.Epoch
	return next, nil
}
