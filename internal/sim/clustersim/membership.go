package clustersim

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

// This file is the operator of Options.ChangesMembership, and restates who counts in an epoch.

const (
	// maxAddedCount bounds the learners that one run adds.
	maxAddedCount = 8
	// membershipFaultFactor lengthens the faults of a run, so that several changes overlap them.
	membershipFaultFactor = 2
)

// membershipChange is a command from its issue until its record is certified.
type membershipChange struct {
	// voters are those of the next epoch, if the command is applied.
	voters replicaset.Set
	keys   map[int]ed25519.PrivateKey
}

// listVoters, computeFaultLimit and computeQuorum do not call the production formulas, which they check.
func listVoters(membership *cluster.Membership) (voters replicaset.Set) {
	for index, replica := range membership.Replicas {
		voters.SetMember(index, replica.Role == cluster.Voter)
	}
	return voters
}

func computeFaultLimit(voters replicaset.Set) int { return (voters.Count() - 1) / 3 }

func computeQuorum(voters replicaset.Set) int { return voters.Count() - computeFaultLimit(voters) }

// getMembership returns that of the last epoch in the canonical log.
func (s *simulation) getMembership() *cluster.Membership {
	return s.log.memberships[len(s.log.memberships)-1]
}

func (s *simulation) getVoters(epoch uint32) replicaset.Set {
	return listVoters(s.log.memberships[epoch])
}

// getIndexCount bounds the replica indexes of the run.
func (s *simulation) getIndexCount() int {
	if s.options.ChangesMembership {
		return s.parameters.replicaCount + maxAddedCount
	}
	return s.parameters.replicaCount
}

// isByzantine reports whether the first machine of index was.
func (s *simulation) isByzantine(index int) bool {
	first := slices.IndexFunc(s.machines, func(m *machine) bool { return m.index == index })
	return s.machines[first].adversary != nil
}

func (s *simulation) isHonestVoter(m *machine) bool {
	return isHonestMember(m) && listVoters(s.getMembership()).Contains(m.index)
}

// toleratesFaults reports whether every epoch that may still run has at most f faulty voters, with the further ones of added.
func (s *simulation) toleratesFaults(added replicaset.Set, next *membershipChange) bool {
	faulty := added
	for _, m := range s.machines {
		if m.adversary != nil || m.isUnrecovered && !m.isRetired || s.admin.replacement != nil && s.admin.replacement.index == m.index {
			faulty.Add(m.index)
		}
	}
	isTolerated := func(voters replicaset.Set) bool { return (faulty & voters).Count() <= computeFaultLimit(voters) }
	return isTolerated(s.getVoters(s.log.certifiedEpoch)) && (next == nil || isTolerated(next.voters))
}

// countOriginalKeys counts the honest keys of epoch 0 outside retired that are still in use. A replica that knows the key of no
// honest peer needs the operator's epoch certificates.
func (s *simulation) countOriginalKeys(retired replicaset.Set) int {
	return len(s.listMachines(func(m *machine) bool {
		return m.id < s.parameters.replicaCount && isHonestMember(m) && !retired.Contains(m.index)
	}))
}

func (s *simulation) scheduleMembershipChanges() {
	s.scheduleAfter(s.drawDuration(0, 2*time.Second), func() {
		if !s.isHealed {
			s.requestMembershipChange()
			s.scheduleMembershipChanges()
		}
	})
}

// requestMembershipChange draws a command of several changes, some of which the ledger must reject. Like the admin
// commands, it promotes only a learner that has caught up, although that may fail at once.
func (s *simulation) requestMembershipChange() {
	current := s.getMembership()
	if s.admin.isOutstanding || current.Epoch != s.log.certifiedEpoch {
		return
	}
	next := &membershipChange{voters: listVoters(current), keys: map[int]ed25519.PrivateKey{}}
	var changes []cluster.Change
	var removed replicaset.Set
	for _, m := range s.listMachines(func(m *machine) bool { return current.GetLearners().Contains(m.index) && isFollowing(m) }) {
		if !next.voters.Contains(m.index) && s.drawChance(0.7) {
			changes, next.voters = append(changes, cluster.Change{Action: cluster.PromoteLearner, Replica: m.index}), next.voters.With(m.index)
		}
	}
	for range drawElement(s.random, []int{0, 0, 1, len(changes), computeFaultLimit(listVoters(current)) + 1}) {
		index := drawElement(s.random, cmp.Or(s.findRecentDeniers()&current.GetMembers()&^removed, current.GetMembers()).ListReplicas())
		changes, removed = append(changes, cluster.Change{Action: cluster.RemoveReplica, Replica: index}), removed.With(index)
	}
	if s.drawChance(0.25) {
		changes = append(changes, cluster.Change{Action: cluster.SetFamily, Replica: drawElement(s.random, current.GetMembers().ListReplicas()), Family: s.drawFamily()})
	}
	for offset := range min(s.random.IntN(4), s.getIndexCount()-current.GetSize(), 4-current.GetLearners().Count()) {
		index := current.GetSize() + offset
		next.keys[index] = s.generateKey()
		changes = append(changes, cluster.Change{
			Action: cluster.AddLearner, Replica: index, Family: s.drawFamily(), Address: "learner:1", VerifierKey: simkeys.FormatVerifierKey(index, next.keys[index]),
		})
	}
	if next.voters &^= removed; len(changes) > 0 && s.toleratesFaults(0, next) && s.countOriginalKeys(removed) >= 2 && s.keepsAuditLog(next.voters) {
		s.admin.change = next
		s.traceEvent("membership change to the voters %v", next.voters.ListReplicas())
		s.issueCommand(record.AdminCommand{Action: record.ActionChangeMembership, Changes: changes})
	}
}

func (s *simulation) drawFamily() string { return string(rune('a' + s.random.IntN(2*familyCount))) }

func isFollowing(m *machine) bool {
	return isRunning(m) && m.process.IsFollowing() && m.process.GetLedger().GetAuditLog().GetNextRequest() == nil
}

// keepsAuditLog reports whether an honest one of voters holds the whole audit log.
func (s *simulation) keepsAuditLog(voters replicaset.Set) bool {
	return s.drawMachine(func(m *machine) bool {
		return voters.Contains(m.index) && isHonestMember(m) && isReady(m) && !m.isUnrecovered && m.process.GetLedger().GetAuditLog().GetNextRequest() == nil
	}) != nil
}

// handleCertifiedMembership starts the new learners, of which any number may be Byzantine. Half of the removed machines keep running.
func (s *simulation) handleCertifiedMembership(source *process, epoch uint32) {
	previous, next := s.log.memberships[epoch-1], s.log.memberships[epoch]
	previousVoters, voters := listVoters(previous), listVoters(next)
	s.countReached(map[CoveragePoint]bool{
		CoveragePromotion: voters&^previousVoters != 0, CoverageRemoval: previousVoters&^voters != 0, CoverageSwap: voters&^previousVoters != 0 && previousVoters&^voters != 0,
		CoverageHigherFaultLimit: computeFaultLimit(voters) > computeFaultLimit(previousVoters), CoverageLowerFaultLimit: computeFaultLimit(voters) < computeFaultLimit(previousVoters),
		CoverageChangeWithOpenCommit: len(s.log.openCommits) > 0 && voters != previousVoters,
	})
	for _, old := range s.listMachines(func(m *machine) bool { return !m.isRetired && next.Replicas[m.index].Role == cluster.Removed }) {
		if old.isRetired = true; s.drawChance(0.5) {
			s.scheduleAfter(s.drawOutage()/4, func() { s.crashMachine(old) })
		}
	}
	for index := previous.GetSize(); index < next.GetSize(); index++ {
		added := []*machine{s.addMachine(index, s.admin.change.keys[index])}
		if s.drawChance(0.3) {
			s.countCoverage(CoverageByzantineLearner, 1)
			if added[0].adversary = s.drawAdversary(); added[0].adversary.hasTwin {
				added = append(added, s.addMachine(index, added[0].key))
				added[1].adversary = added[0].adversary
			}
			s.traceEvent("replica %d is Byzantine: %+v", index, *added[0].adversary)
		}
		for _, m := range added {
			if s.drawChance(0.5) {
				m.epochCertificates = source.GetEpochCertificates()
			}
			s.scheduleAfter(s.drawOutage()/4, func() { s.startMachine(m) })
		}
	}
	s.admin.change = nil
}

// checkSigners fails unless note has the signature lines of a quorum of the voters of epoch.
func (s *simulation) checkSigners(note []byte, epoch uint32) {
	var signers replicaset.Set
	for voter := range s.getVoters(epoch).All() {
		signers.SetMember(voter, strings.Contains(string(note), fmt.Sprintf(" replica-%d ", voter)))
	}
	if signers.Count() < computeQuorum(s.getVoters(epoch)) {
		s.failCheck(CheckCertificate, "a checkpoint of epoch %d has the signatures of the voters %v only", epoch, signers.ListReplicas())
	}
}

func (s *simulation) computeThreshold(epoch uint32) int {
	voters, largestFamilySize := s.getVoters(epoch), 0
	for voter := range voters.All() {
		largestFamilySize = max(largestFamilySize, listFamily(s.log.memberships[epoch], voter).Count())
	}
	return max((voters.Count()+computeFaultLimit(voters))/2, computeFaultLimit(voters)+largestFamilySize) + 1
}

// checkSupporters fails unless a commit has the threshold of the membership that was in force for its commit of consensus or,
// from rules version 6, at its admission.
func (s *simulation) checkSupporters(decided *claim.Decision) {
	last, supporters := s.getMembership(), replicaset.New(decided.Supporters...)
	// The rest of the commit of an epoch record follows that record.
	isCurrent := decided.MembershipEpoch == last.MembershipEpoch || decided.MembershipEpoch == cmp.Or(last.Previous, last).MembershipEpoch
	if decided.RulesVersion >= 6 {
		isCurrent = decided.MembershipEpoch >= s.client.submissions[decided.ClaimDigest].membershipEpoch
	}
	if !isCurrent || supporters&^s.getVoters(decided.MembershipEpoch) != 0 || supporters.Count() < s.computeThreshold(decided.MembershipEpoch) {
		s.failCheck(CheckValidity, "%s commits in epoch %d under that of epoch %d, with the supporters %v", decided.ClaimID, last.Epoch, decided.MembershipEpoch, decided.Supporters)
	}
}

func listFamily(membership *cluster.Membership, replica int) (members replicaset.Set) {
	for voter := range listVoters(membership).All() {
		members.SetMember(voter, membership.Replicas[voter].Family == membership.Replicas[replica].Family)
	}
	return members
}

// spansFamilies reports whether replicas belong to more than one family of the membership of epoch.
func (s *simulation) spansFamilies(epoch uint32, replicas replicaset.Set) bool {
	for replica := range replicas.All() {
		return replicas&^listFamily(s.log.memberships[epoch], replica) != 0
	}
	return false
}
