package clustersim

import (
	"math/bits"
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

const readTimeout = time.Second

// scheduleReads reads recent histories, so that reads overlap every fault.
func (s *simulation) scheduleReads() {
	s.scheduleAfter(s.drawDuration(0, 200*time.Millisecond), func() {
		recent := s.client.histories[max(0, len(s.client.histories)-2*s.parameters.historyCount):]
		s.attemptRead(drawElement(s.random, recent), func(*wire.ClaimState) {})
		s.scheduleReads()
	})
}

// readHistory repeats a quorum read until one succeeds.
func (s *simulation) readHistory(h *history, handle func(*wire.ClaimState)) {
	isDone := false
	s.attemptRead(h, func(state *wire.ClaimState) {
		isDone = true
		handle(state)
	})
	s.scheduleAfter(readTimeout, func() {
		if !isDone {
			s.readHistory(h, handle)
		}
	})
}

// attemptRead asks every voter of a membership, which may be outdated, and passes the newest of the first quorum of replies to handle
// unless the read times out. Byzantine replicas reply first, and deny that the history exists.
func (s *simulation) attemptRead(h *history, handle func(*wire.ClaimState)) {
	expectedCount, endTime := h.certifiedCount, s.now+readTimeout
	newest := &wire.ClaimState{}
	var decidedCount, repliers uint64
	membership := s.log.memberships[s.log.certifiedEpoch]
	if s.options.ChangesMembership && s.drawChance(0.2) {
		membership = drawElement(s.random, s.log.memberships[:membership.Epoch+1])
	}
	quorum := computeQuorum(listVoters(membership))
	addReply := func(m *machine, state *wire.ClaimState) {
		if bits.OnesCount64(repliers) >= quorum || s.now >= endTime {
			return
		}
		repliers |= 1 << m.index
		if decidedCount = max(decidedCount, state.DecidedCount); state.AdmittedCount > newest.AdmittedCount {
			newest = state
		}
		if bits.OnesCount64(repliers) < quorum {
			return
		}
		s.countCoverage(CoverageQuorumRead, 1)
		if decidedCount < expectedCount {
			s.failCheck(CheckRead, "replicas %b report %d decisions of %s; %d were certified", repliers, decidedCount, h.originalID, expectedCount)
		}
		handle(newest)
	}
	for _, m := range s.listMachines(func(m *machine) bool { return membership.GetVoterKey(m.index).Equal(m.key.Public()) }) {
		if m.adversary != nil {
			addReply(m, &wire.ClaimState{})
			continue
		}
		p := m.process
		s.scheduleOnProcess(p, s.drawNetworkDelay(), func() {
			if p.IsReady() && !p.hasFailedWrite && p.GetLedger().GetMembership().MembershipEpoch == membership.MembershipEpoch {
				addReply(m, requireValue(p.GetLedger().GetView().Lookup(h.originalID)))
			}
		})
	}
}
