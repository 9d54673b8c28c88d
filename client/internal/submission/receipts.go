package submission

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ledgerFullDelay is the first wait before a submission that the ledger has deferred is sent again.
const ledgerFullDelay = 250 * time.Millisecond

var conflictCodes = map[wire.AdmissionStatus]string{
	wire.AdmissionStatus_ADMISSION_STATUS_CONTENT_CONFLICT:             CodeContentConflict,
	wire.AdmissionStatus_ADMISSION_STATUS_ALREADY_COMMITTED:            CodeAlreadyCommitted,
	wire.AdmissionStatus_ADMISSION_STATUS_PREVIOUS_ATTEMPT_NOT_ABORTED: CodePreviousAttemptNotAborted,
	wire.AdmissionStatus_ADMISSION_STATUS_ATTEMPT_LIMIT:                CodeAttemptLimit,
	wire.AdmissionStatus_ADMISSION_STATUS_SUPERSEDED:                   CodeSuperseded,
	wire.AdmissionStatus_ADMISSION_STATUS_UNKNOWN_ORIGINAL:             CodeUnknownOriginal,
	wire.AdmissionStatus_ADMISSION_STATUS_UNKNOWN_PREDECESSOR:          CodeUnknownPredecessor,
	wire.AdmissionStatus_ADMISSION_STATUS_RESOLVED:                     CodeResolved,
	wire.AdmissionStatus_ADMISSION_STATUS_STALE_SEQUENCE:               CodeStaleSequence,
	wire.AdmissionStatus_ADMISSION_STATUS_PAYOUT_DECREASE:              CodePayoutDecrease,
}

// receiptTally counts the receipts for one link, over all executions of its batch.
//
// A refusal is proven by f+1 equal receipts. An admission needs a quorum, so that no later read
// can find a quorum to which the claim is unknown.
type receiptTally struct {
	// admitted holds the nodes that report an admission or a duplicate. undecided holds those of
	// them that report no decision.
	admitted, undecided replicaset.Set
	// admissionTime is when admitted first included f+1 nodes, or zero.
	admissionTime time.Time
	// waiting holds the nodes that report the claim in the admission queue, and accepted all that have
	// reported either state.
	waiting, accepted replicaset.Set
	// answers holds, by replica, each node's last receipt of the kinds that f+1 nodes prove.
	answers map[int]*wire.Receipt
}

// CountReceipt applies an untrusted receipt of n to the submissions of its batch.
func (b *Submitter) CountReceipt(n *quorumclient.Node, receipt *wire.BatchReceipt) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	sent := cmp.Or(b.batches[receipt.BatchNumber], b.abandoned[receipt.BatchNumber])
	if sent == nil || receipt.Session != b.committee.Session {
		return
	}
	links := sent.selectLinks(receipt.SubmissionIndexes)
	if len(receipt.Receipts) != len(links) {
		return
	}
	if sent.executors.Add(n.Index); b.committee.GetVoters().HasWeakQuorum(sent.executors) {
		b.releaseAbandonedLocked(sent)
	}
	for position, l := range links {
		switch current := receipt.Receipts[position]; {
		case l.isResolved:
		case current.Status == wire.AdmissionStatus_ADMISSION_STATUS_WAITING || current.Status == wire.AdmissionStatus_ADMISSION_STATUS_STILL_WAITING:
			b.addAcceptanceLocked(n, l)
			if l.tally.waiting.Add(n.Index); b.committee.GetVoters().HasWeakQuorum(l.tally.waiting) {
				b.markOrderedLocked(l)
			}
		case current.Status != wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED && current.Status != wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE:
			if b.addEqualReceiptLocked(n, l, current) {
				b.applyRefusalLocked(l, current)
			}
		case l.submission.resolution != nil:
			b.countResolutionLocked(n, l, current)
		default:
			b.countAdmissionLocked(n, l, current)
		}
	}
}

// selectLinks returns the links at the valid ones of indexes, or all links if indexes is empty.
func (sent *batch) selectLinks(indexes []uint32) (links []*link) {
	if len(indexes) == 0 {
		return sent.links
	}
	for _, index := range indexes {
		if int(index) < len(sent.links) {
			links = append(links, sent.links[index])
		}
	}
	return links
}

// addAcceptanceLocked ignores a bulk submission, because the headroom of n covers only live ones.
func (b *Submitter) addAcceptanceLocked(n *quorumclient.Node, l *link) {
	if !l.submission.isBulk && !l.tally.accepted.Contains(n.Index) {
		l.tally.accepted.Add(n.Index)
		b.nodeLoads[n.Index].unprovenCount.Add(1)
	}
}

func (b *Submitter) countAdmissionLocked(n *quorumclient.Node, l *link, receipt *wire.Receipt) {
	b.addAcceptanceLocked(n, l)
	l.tally.admitted.Add(n.Index)
	if receipt.RecordIndex == nil {
		l.tally.undecided.Add(n.Index)
	}
	voters := b.committee.GetVoters()
	if l.tally.admissionTime.IsZero() && voters.HasWeakQuorum(l.tally.admitted) {
		l.tally.admissionTime = time.Now()
	}
	if !voters.HasQuorum(l.tally.admitted) {
		return
	}
	if l.options.IsBulk {
		b.bulk.admissions.addOne(time.Now())
	}
	s := l.submission
	isUndecided := voters.HasWeakQuorum(l.tally.undecided)
	l.provenHead, l.hasProvenHead = l.successor, isUndecided && l.successor != nil
	s.isAttemptTaken, s.earlier = true, nil
	b.finishLocked(s, true)
	if isUndecided {
		b.committee.Follower.MarkAdmitted(s.pending.waiter, s.tokenName)
		s.pending.resolveAdmission(nil)
	} else {
		go resolveDuplicate(b.committee, s)
	}
}

// countResolutionLocked finishes a resolution once f+1 nodes name the same record. Its caller then
// waits for the record's certificate, so no quorum of receipts is needed.
func (b *Submitter) countResolutionLocked(n *quorumclient.Node, l *link, receipt *wire.Receipt) {
	if s := l.submission; b.addEqualReceiptLocked(n, l, &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED, RecordIndex: receipt.RecordIndex}) {
		s.resolutionIndex = receipt.GetRecordIndex()
		b.finishLocked(s, true)
		s.pending.resolveAdmission(nil)
	}
}

// addEqualReceiptLocked stores the receipt of n, and reports whether f+1 nodes have sent an equal one.
func (b *Submitter) addEqualReceiptLocked(n *quorumclient.Node, l *link, receipt *wire.Receipt) bool {
	if l.tally.answers == nil {
		l.tally.answers = map[int]*wire.Receipt{}
	}
	l.tally.answers[n.Index] = receipt
	var equal replicaset.Set
	for replica, other := range l.tally.answers {
		equal.SetMember(replica, areReceiptsEqual(receipt, other))
	}
	return b.committee.GetVoters().HasWeakQuorum(equal)
}

func areReceiptsEqual(first, second *wire.Receipt) bool {
	return first.Status == second.Status && bytes.Equal(first.HeadDigest, second.HeadDigest) &&
		first.Field == second.Field && first.Detail == second.Detail &&
		(first.RecordIndex == nil) == (second.RecordIndex == nil) && first.GetRecordIndex() == second.GetRecordIndex()
}

func (b *Submitter) applyRefusalLocked(l *link, receipt *wire.Receipt) {
	s := l.submission
	code, isConflict := conflictCodes[receipt.Status]
	switch {
	case receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_REJECTED && l.options.IsBulk && !s.isBulkWaitOver:
		s.wasSigned = false // The rejection voids every signed copy.
		b.signAgainLocked(l)
	case receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_REJECTED:
		b.rejectSubmissionLocked(s)
	case code == CodeUnknownOriginal && s.resolution != nil && !s.wasChained:
		b.failLocked(s, quorumclient.ErrNotFound)
	case receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_PREDECESSOR_MISMATCH,
		code == CodeUnknownOriginal && len(l.predecessor) > 0:
		// In the second case a node may have dropped the batch that holds the original.
		l.provenHead, l.hasProvenHead = receipt.HeadDigest, true
		b.signAgainLocked(l)
	case receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_LEDGER_FULL:
		b.delayLocked(s)
		b.signAgainLocked(l)
	case code == CodeUnknownOriginal && s.wasChained:
		b.failLocked(s, quorumclient.NewUnavailableError(errors.New("the original claim is not admitted, and its signed submission may still be")))
	case code == CodeUnknownPredecessor && s.hasOtherChainedHead:
		b.failLocked(s, quorumclient.NewUnavailableError(errors.New("the named predecessor is not admitted, and a signed copy of this submission may still follow it")))
	case code == CodeUnknownOriginal && s.predecessorID != "":
		b.failLocked(s, &ConflictError{Code: CodeUnknownPredecessor})
	case receipt.Field == "token_name", receipt.Field == "resolution":
		// The client has validated both, so only a committee under rules version 2 fails to parse them.
		b.failLocked(s, &ConflictError{Code: CodeRulesInactive})
	case receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_FORBIDDEN:
		b.failLocked(s, fmt.Errorf("%w: %s", ErrForbidden, receipt.Detail))
	case receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM && receipt.Detail == "" && len(s.encoded) > claim.MaxBytes:
		b.failLocked(s, fmt.Errorf(`%w, which includes the member "attempt" before rules version 4`, claim.ErrTooLarge))
	case receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM, receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_INVALID_RESOLUTION:
		b.failLocked(s, &claim.FieldError{Field: receipt.Field, Problem: receipt.Detail})
	case receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_FAILED_CHECK:
		b.failLocked(s, fmt.Errorf("%w: %s", ErrFailedCheck, receipt.Detail))
	case receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_CLAIM_REQUIRED && s.encoded == nil:
		s.isPrepared = false
		go b.attachClaim(s, receipt.GetRecordIndex())
		b.signAgainLocked(l)
	case receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_UNAUTHORIZED:
		// An execution before the revocation may have accepted the submission.
		b.interruptLocked(s, quorumclient.ErrKeyRevoked)
	case !isConflict:
		// An earlier execution of the same claim may have admitted it.
		b.failLocked(s, quorumclient.NewUnavailableError(fmt.Errorf("the committee answered %s", receipt.Status)))
	case receipt.RecordIndex == nil:
		b.failLocked(s, &ConflictError{Code: code, Detail: receipt.Detail})
	default:
		b.finishLocked(s, false)
		go func() { s.pending.resolveAdmission(buildConflictError(s.ctx, b.committee, code, *receipt.RecordIndex)) }()
	}
}

// rejectSubmissionLocked refuses s. The later submissions of its history are not signed any more, so that
// none overtakes s. Those that are signed already get their own receipts.
func (b *Submitter) rejectSubmissionLocked(s *submission) {
	if queue := s.history.queue; !s.followsRejection {
		for _, later := range queue[slices.Index(queue, s)+1:] {
			if later.followsRejection = true; later.link == nil || later.link.isResolved {
				b.failSuccessorLocked(later)
			}
		}
	}
	b.failLocked(s, ErrOverloaded)
}

// failSuccessorLocked ends a submission that has followsRejection set, and no receipt that voids it.
func (b *Submitter) failSuccessorLocked(s *submission) {
	if s.wasSigned || s.isAttemptTaken || s.resolution != nil {
		b.failLocked(s, quorumclient.NewUnavailableError(errors.New("an earlier submission of this history was refused because of overload")))
	} else {
		b.failLocked(s, ErrOverloaded)
	}
}

// signAgainLocked puts the submission of l in a later run.
func (b *Submitter) signAgainLocked(l *link) {
	if l.submission.followsRejection {
		b.failSuccessorLocked(l.submission)
	}
	b.resolveLinkLocked(l)
}

// delayLocked keeps s, and with it the rest of its history, out of runs for a back-off.
func (b *Submitter) delayLocked(s *submission) {
	s.isPrepared = false
	hint := historyHint{isAttemptTaken: s.isAttemptTaken}
	time.AfterFunc(computeBackOff(ledgerFullDelay, s.deferralCount), func() { b.finishPreparation(s, hint, nil) })
	s.deferralCount++
}

// attachClaim gives the resolution s the claim of the decision at recordIndex, while s keeps its position in its history.
// The checker needs that claim if the policy declares facts or the decision predates format 2. It sets no terms,
// so the token of s stays as it is.
func (b *Submitter) attachClaim(s *submission, recordIndex uint64) {
	subject, err := b.fetchClaim(s.ctx, recordIndex)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err != nil {
		b.failLocked(s, err)
	} else if !s.isFinished {
		s.encoded, s.isPrepared = subject.Encode(), true
		b.getUnadmitted(s).byteCount += len(s.encoded)
		b.scheduleLocked(s.history)
	}
}
