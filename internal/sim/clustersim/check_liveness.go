package clustersim

import (
	"fmt"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/verify"
)

// livenessTimeout is twice the promised 30 s, because the modelled client fails over slowly and
// a healed replica may need a state transfer past peers that serve false data.
const livenessTimeout = time.Minute

// healAndCheckLiveness ends all faults but the Byzantine ones, and submits one more claim.
func (s *simulation) healAndCheckLiveness() {
	s.traceEvent("the cluster heals")
	s.isHealed, s.client.isStopping = true, true
	s.network.lossRate, s.network.extraDelay, s.network.isReordering = 0, 0, false
	s.healPartition()
	for _, m := range s.machines {
		s.startMachine(m)
	}
	s.startHistory()

	s.scheduleEpochFetches()
	healTime := s.now
	if !s.runUntil(func() bool { return s.findLivenessDefect() == "" }, 200*time.Millisecond, livenessTimeout) {
		s.failCheck(CheckLiveness, "%s\n%s", s.findLivenessDefect(), s.describeMachines())
	}
	s.report.RecoveryTime = s.now - healTime
	s.checkTotals()
	s.checkAudits()
	for _, m := range s.listMachines(isRunning) {
		s.countReplicaEvents(m.process)
	}
}

// findLivenessDefect describes a liveness condition that does not hold yet, or returns "".
func (s *simulation) findLivenessDefect() string {
	if s.client.activeCount > 0 || s.admin.isOutstanding {
		return fmt.Sprintf("%d histories are waiting; admin command outstanding: %v", s.client.activeCount, s.admin.isOutstanding)
	}
	for _, h := range s.client.histories {
		for _, submitted := range h.submissions {
			if submitted.isAdmitted && !submitted.isCertified {
				return fmt.Sprintf("%s is admitted and has no certified decision", submitted.claim.ID)
			}
		}
	}
	for _, m := range s.listMachines(isHonestMember) {
		switch p := m.process; {
		case p == nil || s.isHonestVoter(m) && !p.IsReady() || !s.isHonestVoter(m) && !p.IsFollowing():
			return fmt.Sprintf("%v is not ready", m)
		case p.GetCertified().Size < uint64(len(s.log.records)):
			return fmt.Sprintf("%v has certified %d of %d records", m, p.GetCertified().Size, len(s.log.records))
		case int(p.GetCertified().Epoch) < len(s.log.memberships)-1:
			return fmt.Sprintf("%v has no certificate of the last epoch", m)
		case p.GetLedger().GetUndecidedCount() > 0:
			return fmt.Sprintf("%v has undecided attempts", m)
		case m.isUnrecovered || p.GetLedger().GetAuditLog().GetNextRequest() != nil:
			return fmt.Sprintf("%v has not recovered its state and archive", m)
		}
	}
	return s.findWaitingDefect(s.listMachines(s.isHonestVoter))
}

// checkTotals compares the rows that each honest member has executed, or rebuilt after a state transfer, with the log.
func (s *simulation) checkTotals() {
	for _, m := range s.listMachines(isHonestMember) {
		for _, h := range s.client.histories {
			var totalCents int64
			state := requireValue(m.process.GetLedger().GetView().Lookup(h.originalID))
			if state.LatestCommitRecordIndex != nil {
				totalCents, _ = s.log.entries[*state.LatestCommitRecordIndex].GetAwardedCents()
			}
			if totalCents != h.totalCents || state.DecidedCount != h.decidedCount {
				s.failCheck(CheckAgreement, "%v has %v for %s; expected %d cents after %d records", m, state, h.originalID, h.totalCents, h.decidedCount)
			}
		}
	}
}

func (s *simulation) describeMachines() string {
	var description strings.Builder
	for _, m := range s.listMachines(isRunning) {
		p, state := m.process, m.process.GetLedger()
		fmt.Fprintf(&description, "%v: honest member %v, ready %v, epoch %d of %d, round %d, commit %d, log %d, certified %d, importing %v, %+v\n",
			m, isHonestMember(m), p.IsReady(), state.GetMembership().Epoch, p.GetMembership().Epoch, p.GetRound(), state.GetCommitIndex(),
			state.GetLogSize(), p.GetCertified().Size, state.IsImporting(), p.GetCounters())
	}
	return description.String()
}

// checkAudits verifies the audit bundle of one random decision from each honest member.
func (s *simulation) checkAudits() {
	verifier := requireValue(verify.New(s.config))
	for _, m := range s.listMachines(isHonestMember) {
		index := s.random.Uint64N(uint64(len(s.log.entries)))
		if s.log.entries[index].Decision == nil {
			continue
		}
		audit, err := m.process.GetLedger().GetView().ReadAudit(index)
		if err == nil {
			bundle := verify.NewAuditBundle(audit)
			bundle.Result.Certificate = buildCertificate(m.process, index)
			err = verifier.VerifyAudit(bundle)
		}
		if err != nil {
			s.failCheck(CheckAudit, "record %d of %v: %v", index, m, err)
		}
		s.countCoverage(CoverageAudit, 1)
	}
}

func buildCertificate(p *process, index uint64) verify.Certificate {
	certified := p.GetCertified()
	logRange := requireValue(p.GetLedger().ReadRange(index, 1, certified.Size))
	certificate := verify.Certificate{
		Version: verify.CertificateVersion, Record: logRange.Records[0], Index: index, Checkpoint: string(certified.Note),
		InclusionProof: requireValue(merklelog.VerifyRange(logRange, certified.Size, certified.Root)).ProveInclusion(index),
		Epochs:         make([]verify.Certificate, certified.Epoch),
	}
	for epoch := range certificate.Epochs {
		if err := json.Unmarshal(p.GetEpochCertificates()[epoch], &certificate.Epochs[epoch]); err != nil {
			panic(err)
		}
	}
	return certificate
}
