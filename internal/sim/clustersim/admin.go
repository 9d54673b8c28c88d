package clustersim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

// admin is the operator. It has at most one command outstanding.
type admin struct {
	sequence      uint64
	isOutstanding bool
	// replacement is set from a replace command until its epoch is certified.
	replacement        *replacement
	change             *membershipChange
	policies           map[claim.Digest]*checker.Policy
	maxPayoutsByPolicy map[claim.Digest]int64
	releaseTimeout     time.Duration
}

type replacement struct {
	index int
	key   ed25519.PrivateKey
}

func newAdmin(releaseTimeout time.Duration) admin {
	a := admin{releaseTimeout: releaseTimeout, policies: map[claim.Digest]*checker.Policy{}, maxPayoutsByPolicy: map[claim.Digest]int64{}}
	a.registerPolicy(initialMaxPayoutCents)
	return a
}

func (a *admin) registerPolicy(maxPayoutCents int64) *checker.Policy {
	policy := requireValue(checker.ParsePolicy(buildPolicy(maxPayoutCents, a.releaseTimeout)))
	a.policies[policy.GetDigest()], a.maxPayoutsByPolicy[policy.GetDigest()] = policy, maxPayoutCents
	return policy
}

func (s *simulation) requestPolicyChange() {
	if !s.admin.isOutstanding {
		policy := s.admin.registerPolicy(initialMaxPayoutCents / int64(1+s.random.IntN(4)))
		s.issueCommand(record.AdminCommand{Action: record.ActionSetPolicy, Policy: policy.GetDocument()})
	}
}

func (s *simulation) requestReinstatement() {
	if m := s.drawMachine(func(m *machine) bool { return m.adversary != nil }); m != nil && !s.admin.isOutstanding {
		s.issueCommand(record.AdminCommand{Action: record.ActionReinstateReplica, Replica: m.index})
	}
}

// requestWaiverChange prefers to add a waiver for a replica that an open commit lacks, or that contests one.
func (s *simulation) requestWaiverChange() {
	if s.admin.isOutstanding || !supportsFinalization(s.options.RulesVersion) {
		return
	}
	action, candidates := record.ActionRemoveWaiver, s.log.waivers.byAdmin|s.log.waivers.withDissent
	if s.random.IntN(s.getFaultLimit()+1) >= candidates.Count() {
		action, candidates = record.ActionAddWaiver, replicaset.New(s.random.IntN(s.parameters.replicaCount))
		for _, tally := range s.log.openCommits {
			candidates |= tally.missing | tally.findRivals()
		}
		if s.drawChance(0.4) {
			action = record.ActionAddDissentWaiver
		}
	}
	s.issueCommand(record.AdminCommand{Action: action, Replica: drawElement(s.random, candidates.ListReplicas())})
}

// requestReplacement leaves two honest keys of epoch 0. A replica that knows the key of no honest
// peer needs the operator's epoch certificates.
func (s *simulation) requestReplacement() {
	maxEpoch := s.parameters.replicaCount - s.parameters.byzantineCount - 2
	m := s.drawDiskLossVictim()
	if s.options.ChangesMembership && m != nil && m.adversary == nil && s.countOriginalKeys(1<<m.index) >= 2 {
		maxEpoch = math.MaxInt
	}
	if m != nil && !s.admin.isOutstanding && len(s.log.memberships) <= maxEpoch {
		s.replaceReplica(m.index)
	}
}

func (s *simulation) replaceReplica(index int) {
	s.admin.replacement = &replacement{index: index, key: s.generateKey()}
	s.issueCommand(record.AdminCommand{
		Action: record.ActionReplaceReplica, Replica: index, VerifierKey: simkeys.FormatVerifierKey(index, s.admin.replacement.key),
	})
}

// issueCommand resends the command until its record is certified.
func (s *simulation) issueCommand(command record.AdminCommand) {
	s.admin.sequence++
	command.Sequence, s.admin.isOutstanding = s.admin.sequence, true
	s.traceEvent("admin command %d: %s, replica %d", command.Sequence, command.Action, command.Replica)
	encoded := requireValue(json.Marshal(command))
	item := &wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{
		Command: encoded, Signature: signing.Sign(s.adminKey, signing.DomainAdmin, s.config.GetOrigin(0), sha256.Sum256(encoded)),
	}}}
	var resend func()
	resend = func() {
		if s.admin.isOutstanding && s.admin.sequence == command.Sequence {
			s.submitItem(item)
			s.scheduleAfter(time.Second, resend)
		}
	}
	resend()
}

// handleCertifiedAdminRecord and handleCertifiedEpoch are the operator's reactions to the log.
func (s *simulation) handleCertifiedAdminRecord(result *record.Admin) {
	s.admin.isOutstanding = false
	switch {
	case result.Command.Action == record.ActionChangeMembership && !result.Applied:
		s.traceEvent("the change is rejected: %s", result.Error)
		s.admin.change = nil
	case result.Command.Action == record.ActionSetPolicy && result.Applied:
		s.countCoverage(CoveragePolicyChange, 1)
	case result.Command.Action == record.ActionReinstateReplica && result.Applied:
		s.countCoverage(CoverageReinstatement, 1)
	case result.Command.Action == record.ActionRemoveWaiver && result.Applied:
		s.countCoverage(CoverageWaiverRemoval, 1)
	}
}

// handleCertifiedEpoch starts the new machine. Half of the old ones keep running.
func (s *simulation) handleCertifiedEpoch(source *process, epoch *record.Epoch) {
	s.countCoverage(CoverageEpoch, 1)
	if s.log.certifiedEpoch = epoch.Epoch; epoch.Replicas != nil {
		s.handleCertifiedMembership(source, epoch.Epoch)
		return
	}
	index, key := s.admin.replacement.index, s.admin.replacement.key
	s.admin.replacement = nil
	for _, old := range s.listMachines(func(m *machine) bool { return m.index == index }) {
		old.isRetired = true
		if s.drawChance(0.5) {
			s.scheduleAfter(s.drawOutage(), func() { s.crashMachine(old) })
		}
	}
	added := s.addMachine(index, key)
	added.isUnrecovered = true
	if s.drawChance(0.5) {
		added.epochCertificates = source.GetEpochCertificates()
	}
	s.traceEvent("%v replaces the old key", added)
	s.scheduleAfter(s.drawOutage(), func() { s.startMachine(added) })
}
