package quorumclient

import (
	"errors"
	"fmt"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

var errVotersChanged = errors.New("the voters have changed during the call")

// Voters holds the nodes that count towards a quorum in one membership epoch. It is immutable, and a count of
// replies must use a single value.
type Voters struct {
	MembershipEpoch uint32
	Set             replicaset.Set
	// Nodes is in the order of the replica indexes, which may have gaps.
	Nodes []*Node
	// Quorum is n-f. WeakQuorumSize is f+1, the fewest nodes that include an honest one.
	Quorum, WeakQuorumSize int
	// replaced is closed once GetVoters returns another value.
	replaced chan struct{}
}

// HasQuorum reports whether replicas includes n-f voters.
func (v *Voters) HasQuorum(replicas replicaset.Set) bool {
	return (replicas & v.Set).Count() >= v.Quorum
}

// HasWeakQuorum reports whether replicas includes f+1 voters.
func (v *Voters) HasWeakQuorum(replicas replicaset.Set) bool {
	return (replicas & v.Set).Count() >= v.WeakQuorumSize
}

// SelectNodes returns the voters that satisfy predicate.
func (v *Voters) SelectNodes(predicate func(*Node) bool) (selected replicaset.Set) {
	for _, n := range v.Nodes {
		selected.SetMember(n.Index, predicate(n))
	}
	return selected
}

// GetVoters returns the voters of the newest verified epoch. The pointer changes only with the membership.
func (c *Committee) GetVoters() *Voters { return c.voters.Load() }

// GetNode returns the node of a replica index. Only a voter has a connection.
func (c *Committee) GetNode(index int) *Node { return c.nodes[index] }

// HoldsForQuorum reports whether n-f voters satisfy predicate.
func (c *Committee) HoldsForQuorum(predicate func(*Node) bool) bool {
	voters := c.GetVoters()
	return voters.HasQuorum(voters.SelectNodes(predicate))
}

// HoldsForWeakQuorum reports whether f+1 voters, and so an honest one, satisfy predicate.
func (c *Committee) HoldsForWeakQuorum(predicate func(*Node) bool) bool {
	voters := c.GetVoters()
	return voters.HasWeakQuorum(voters.SelectNodes(predicate))
}

// CheckMembershipEpoch rejects a reply from a ledger in another membership epoch than that of v. Quorums
// of different epochs need not share an honest node, so a linearizable read must not count that reply.
func (v *Voters) CheckMembershipEpoch(replyEpoch uint32) error {
	if replyEpoch != v.MembershipEpoch {
		return fmt.Errorf("the reply is from membership epoch %d, not %d", replyEpoch, v.MembershipEpoch)
	}
	return nil
}

// repeatPerMembership calls read with the current voters, and again after errVotersChanged.
func (c *Committee) repeatPerMembership(read func(*Voters) error) error {
	for {
		if err := c.CheckAccess(); err != nil {
			return err
		}
		if err := read(c.GetVoters()); !errors.Is(err, errVotersChanged) {
			return err
		}
	}
}

func (c *Committee) storeVoters(membership *cluster.Membership) {
	previous := c.GetVoters()
	if previous != nil && previous.MembershipEpoch == membership.MembershipEpoch && previous.Set == membership.GetVoters() {
		return
	}
	voters := &Voters{
		MembershipEpoch: membership.MembershipEpoch, Set: membership.GetVoters(),
		Quorum: membership.GetQuorum(), WeakQuorumSize: membership.GetFaultLimit() + 1, replaced: make(chan struct{}),
	}
	for index := range voters.Set.All() {
		voters.Nodes = append(voters.Nodes, c.nodes[index])
		if previous == nil || !previous.Set.Contains(index) {
			c.nodes[index].modelAvailableTime.Store(new(time.Now()))
		}
	}
	c.voters.Store(voters)
	if previous != nil {
		close(previous.replaced)
	}
}
