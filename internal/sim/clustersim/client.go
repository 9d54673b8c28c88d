package clustersim

import (
	"cmp"
	"fmt"
	"math/bits"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const maxSubmissionsPerHistory = 5

// client models the gateway: it chains amendments to the head that a quorum read returns, resends
// after a timeout, and sometimes abandons a submission that a replica still holds.
type client struct {
	histories   []*history
	submissions map[claim.Digest]*submission
	// batches is indexed by batch number.
	batches []*batch
	// activeCount is the number of histories that are being extended.
	activeCount int
	isStopping  bool
	// narrative, unless empty, replaces the narrative of new claims.
	narrative string
}

type history struct {
	originalID string
	// submissions is in signing order.
	submissions []*submission
	// decidedCount and lastDecided follow the canonical log, certifiedCount its certified prefix.
	decidedCount, certifiedCount uint64
	lastDecided                  *submission
	totalCents                   int64
}

type submission struct {
	history *history
	claim   *claim.Claim
	// order is the index in history.submissions.
	order   int
	subject claim.Digest
	facts   *claim.Facts
	// membershipEpoch was in force when the client created the submission.
	membershipEpoch uint32
	// replies and requestTimes are indexed by replica and ballot.
	replies      []ballotReplies
	requestTimes [productionReplicaCount + maxAddedCount][2]time.Duration
	// isOrdered is set by the first receipt of an honest replica, and isAdmitted by a quorum of receipts.
	isOrdered   bool
	isAdmitted  bool
	decision    *claim.Decision
	isCertified bool
	// effective is decision as its newest finalization has left it, or zero.
	effective claim.Decision
	// tally is set from rules version 5.
	tally *attemptTally
	// precedesLateDissent is set if a record of late dissent follows decision directly.
	precedesLateDissent bool
}

type batch struct {
	submission *submission
	item       *wire.Item
	// reporters holds a mask of replicas for each distinct receipt.
	reporters map[receiptKey]uint64
	isRefused bool
	// rejectionCommitIndex is that of the batch's rejection by the admission queue, or 0.
	rejectionCommitIndex uint64
}

type receiptKey struct {
	commitIndex uint64
	status      wire.AdmissionStatus
}

func (s *simulation) startClient() {
	s.client.submissions = map[claim.Digest]*submission{}
	for range s.parameters.historyCount {
		s.startHistory()
	}
	if s.parameters.historyCount > 0 {
		s.scheduleReads()
	}
}

func (s *simulation) startHistory() {
	h := &history{originalID: fmt.Sprintf("claim-%d", len(s.client.histories))}
	s.client.histories = append(s.client.histories, h)
	s.client.activeCount++
	s.deliverBatch(s.signBatch(s.addSubmission(h, h.originalID, 1), nil))
}

func (s *simulation) addSubmission(h *history, claimID string, attempt int) *submission {
	added := &submission{history: h, order: len(h.submissions), replies: s.drawReplies(), claim: &claim.Claim{
		Terms: claim.Terms{
			ID: claimID, Attempt: attempt, LossDate: "2026-03-01", ClaimedCents: initialMaxPayoutCents,
			Coverage: claim.Coverage{Type: "property", LimitCents: initialMaxPayoutCents, EffectiveFrom: "2026-01-01", EffectiveTo: "2026-12-31"},
		},
		// A long narrative makes its block large enough for the ledger to share it.
		Narrative: cmp.Or(s.client.narrative, strings.Repeat("Water damage.", 1+len(s.client.submissions)%2*400)),
	}}
	if s.options.HasDisputes {
		s.prepareDispute(added)
	}
	added.membershipEpoch = s.log.memberships[s.log.certifiedEpoch].MembershipEpoch
	facts := added.claim.GetFacts()
	h.submissions, s.client.submissions[facts.ComputeDigest()] = append(h.submissions, added), added
	return added
}

func (s *simulation) signBatch(signed *submission, predecessor []byte) *batch {
	content := &wire.SubmissionBatch{
		ClientKey: signing.GetPublicKey(s.clientKey), BatchNumber: uint64(len(s.client.batches)), LogSize: s.log.certifiedSize,
		Submissions: []*wire.Submission{{Claim: signed.claim.Encode(), Predecessor: predecessor}},
	}
	content.Signature = signing.Sign(s.clientKey, signing.DomainSubmission, s.config.GetOrigin(0), signing.HashSubmissionBatch(content))
	b := &batch{submission: signed, item: &wire.Item{Kind: &wire.Item_Submissions{Submissions: content}}, reporters: map[receiptKey]uint64{}}
	s.client.batches = append(s.client.batches, b)
	return b
}

// submitAtHead signs the submission after the head that a quorum read returns.
func (s *simulation) submitAtHead(next *submission) {
	s.readHistory(next.history, func(state *wire.ClaimState) { s.deliverBatch(s.signBatch(next, state.HeadDigest)) })
}

func (s *simulation) deliverBatch(b *batch) {
	s.submitItem(b.item)
	s.scheduleAfter(s.drawDuration(4, 12)*s.parameters.minRoundInterval, func() { s.reviewBatch(b) })
}

// reviewBatch chooses the next step of a history, a timeout after its latest batch was sent.
func (s *simulation) reviewBatch(b *batch) {
	current := b.submission
	switch {
	case current.isCertified || current.isAdmitted && !s.options.HasDisputes && s.drawChance(0.3):
		s.extendHistory(current)
	case current.isAdmitted:
		s.scheduleAfter(4*s.parameters.minRoundInterval, func() { s.reviewBatch(b) })
	case b.isRefused:
		s.submitAtHead(current)
	case current.order > 0 && !s.isHealed && s.drawChance(0.5):
		s.extendHistory(current)
	default:
		s.deliverBatch(b)
	}
}

func (s *simulation) extendHistory(previous *submission) {
	h := previous.history
	switch {
	case s.client.isStopping:
		s.client.activeCount--
	case len(h.submissions) >= maxSubmissionsPerHistory || s.options.HasDisputes && previous.isCertified && previous.decision.IsCommit() && s.drawChance(0.8):
		s.client.activeCount--
		s.startHistory()
	case previous.isCertified && !previous.decision.IsCommit() && previous.claim.Attempt < 3:
		s.submitAtHead(s.addSubmission(h, previous.claim.ID, previous.claim.Attempt+1))
	default:
		s.submitAtHead(s.addSubmission(h, fmt.Sprintf("%s~%d", h.originalID, len(h.submissions)), 1))
	}
}

// submitItem sends item to a random member. A replica that withholds it, or a slow network,
// submits it long after the client's timeout; an adversary also replays it.
func (s *simulation) submitItem(item *wire.Item) {
	m := s.drawMachine(func(m *machine) bool { return !m.isRetired && isRunning(m) })
	if m == nil {
		return
	}
	submitAfter := func(delay time.Duration) {
		s.scheduleAfter(delay, func() {
			p := m.process
			s.runOnProcess(p, func() {
				if p.Submit(item) == nil {
					s.notifyInput(p)
				}
			})
		})
	}
	if m.adversary != nil && m.adversary.withholdsSubmissions || !s.isHealed && s.drawChance(0.1) {
		s.countCoverage(CoverageReplayedSubmission, 1)
		submitAfter(s.drawDuration(time.Second, 4*time.Second))
		submitAfter(s.drawDuration(time.Second, 10*time.Second))
		return
	}
	submitAfter(s.drawNetworkDelay())
}

func (s *simulation) receiveReceipt(sender *machine, receipt ledger.ClientReceipt) {
	b := s.client.batches[receipt.BatchNumber]
	b.submission.isOrdered = b.submission.isOrdered || sender.adversary == nil
	key := receiptKey{receipt.CommitIndex, receipt.Receipts[0].Status}
	voters := uint64(s.getVoters(s.log.certifiedEpoch))
	previousCount := bits.OnesCount64(b.reporters[key])
	b.reporters[key] |= 1 << sender.index & voters
	if previousCount >= s.getQuorum() || bits.OnesCount64(b.reporters[key]) < s.getQuorum() {
		return
	}
	switch key.status {
	case wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED, wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE:
		b.submission.isAdmitted = true
		if key.status == wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED && b.rejectionCommitIndex != 0 && key.commitIndex > b.rejectionCommitIndex {
			s.failCheck(CheckDecision, "batch %d was rejected in commit %d and admitted in commit %d", receipt.BatchNumber, b.rejectionCommitIndex, key.commitIndex)
		}
	case wire.AdmissionStatus_ADMISSION_STATUS_REJECTED:
		s.countCoverage(CoverageRejectedClaim, 1)
		b.rejectionCommitIndex = key.commitIndex
	case wire.AdmissionStatus_ADMISSION_STATUS_PREDECESSOR_MISMATCH:
		s.countCoverage(CoveragePredecessorMismatch, 1)
		b.isRefused = true
	}
}
