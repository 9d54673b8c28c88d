package decision

import (
	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Candidate is a verdict or a full form that might commit, with the ballots for and against it.
type Candidate struct {
	// Supporters holds the replicas whose last answer is the candidate, and FirstSupporters holds
	// those of them whose first ballot is the candidate too.
	Supporters, FirstSupporters replicaset.Set

	ballots []Ballot
	// dissenters holds, for first and for second ballots, the replicas that gave another answer.
	dissenters [2]replicaset.Set
	// policy defines agreement between two dissents. It is nil for a verdict, whose dissents all agree.
	policy *checker.Policy
}

// NewVerdictCandidate returns the candidate of verdict among the replicas in answered.
func NewVerdictCandidate(ballots []Ballot, answered replicaset.Set, verdict claim.Verdict) Candidate {
	return NewCandidate(ballots, answered, nil, func(form *claim.Form) bool { return form.Verdict == verdict })
}

// NewFormCandidate returns the candidate of window, which is one of the windows that a Grouping
// has built from ballots and answered.
func NewFormCandidate(ballots []Ballot, answered, window replicaset.Set, policy *checker.Policy) Candidate {
	var lowest *claim.Form
	for replica := range window.All() {
		if form := ballots[replica].GetLastForm(); lowest == nil || form.PayoutCents < lowest.PayoutCents {
			lowest = form
		}
	}
	return NewWindowCandidate(ballots, answered, lowest, policy)
}

// NewWindowCandidate returns the candidate of the window that starts at lowest.
func NewWindowCandidate(ballots []Ballot, answered replicaset.Set, lowest *claim.Form, policy *checker.Policy) Candidate {
	widthCents := policy.GetWindowWidth(lowest.PayoutCents)
	return NewCandidate(ballots, answered, policy, func(form *claim.Form) bool {
		return form.PayoutCents >= lowest.PayoutCents && isInWindow(lowest, widthCents, form)
	})
}

// NewCandidate returns the candidate that the answers with isSupport support. policy is nil for a verdict.
func NewCandidate(ballots []Ballot, answered replicaset.Set, policy *checker.Policy, isSupport func(*claim.Form) bool) Candidate {
	candidate := Candidate{ballots: ballots, policy: policy}
	for replica := range answered.All() {
		for ballotIndex, form := range ballots[replica].GetForms() {
			if form.Verdict == claim.NoVerdict {
				continue
			}
			supports := isSupport(form)
			candidate.Supporters.SetMember(replica, supports)
			candidate.dissenters[ballotIndex].SetMember(replica, !supports)
			if supports && ballotIndex == 0 {
				candidate.FirstSupporters.Add(replica)
			}
		}
	}
	candidate.FirstSupporters &= candidate.Supporters
	return candidate
}

// GetForms returns the first and the second answer.
func (b *Ballot) GetForms() [2]*claim.Form { return [2]*claim.Form{&b.Form, &b.SecondForm} }

// GetDissenters returns the replicas that gave another answer in any ballot.
func (c *Candidate) GetDissenters() replicaset.Set { return c.dissenters[0] | c.dissenters[1] }

// RemoveDissenters makes both ballots of replicas contest nothing. They do not become supporters.
func (c *Candidate) RemoveDissenters(replicas replicaset.Set) {
	c.dissenters[0] &^= replicas
	c.dissenters[1] &^= replicas
}

// RemoveAgreeingDissent makes the ballots that agree with median, the form that c would commit, contest nothing.
// Liars can choose the edges of a window, but honest amounts bracket the median of t supporters.
func (c *Candidate) RemoveAgreeingDissent(median *claim.Form) {
	c.RemoveDissentInRange(*median, median.PayoutCents, median.PayoutCents)
}

// RemoveDissentInRange is RemoveAgreeingDissent for every payout of median from minCents to maxCents.
func (c *Candidate) RemoveDissentInRange(median claim.Form, minCents, maxCents int64) {
	for replica := range c.GetDissenters().All() {
		for ballotIndex, form := range c.ballots[replica].GetForms() {
			median.PayoutCents = min(max(form.PayoutCents, minCents), maxCents)
			if Agree(form, &median, c.policy) {
				c.dissenters[ballotIndex].Remove(replica)
			}
		}
	}
}

// FindRivals returns the replicas whose dissent, in either ballot, agrees with a dissent of an
// active, uncorrelated replica of another family. They contest the candidate, or would if they were active.
func (c *Candidate) FindRivals(families Families, active replicaset.Set) replicaset.Set {
	var rivals replicaset.Set
	for _, members := range families {
		for replica := range (c.GetDissenters() & members).All() {
			for other := range (c.GetDissenters() & active &^ members).All() {
				if !AreCorrelated(c.ballots, replica, other) && c.haveCommonDissent(replica, other) {
					rivals.Add(replica)
				}
			}
		}
	}
	return rivals
}

func (c *Candidate) haveCommonDissent(replica, other int) bool {
	for ballotIndex, form := range c.ballots[replica].GetForms() {
		for otherIndex, otherForm := range c.ballots[other].GetForms() {
			if c.dissenters[ballotIndex].Contains(replica) && c.dissenters[otherIndex].Contains(other) &&
				(c.policy == nil || Agree(form, otherForm, c.policy)) {
				return true
			}
		}
	}
	return false
}
