package client

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ledgerFullDelay is the wait before a submission that found the ledger full is sent again.
const ledgerFullDelay = 250 * time.Millisecond

var conflictCodes = map[wire.AdmissionStatus]string{
	wire.AdmissionStatus_ADMISSION_STATUS_CONTENT_CONFLICT:             CodeContentConflict,
	wire.AdmissionStatus_ADMISSION_STATUS_ALREADY_COMMITTED:            CodeAlreadyCommitted,
	wire.AdmissionStatus_ADMISSION_STATUS_PREVIOUS_ATTEMPT_NOT_ABORTED: CodePreviousAttemptNotAborted,
	wire.AdmissionStatus_ADMISSION_STATUS_ATTEMPT_LIMIT:                CodeAttemptLimit,
	wire.AdmissionStatus_ADMISSION_STATUS_SUPERSEDED:                   CodeSuperseded,
	wire.AdmissionStatus_ADMISSION_STATUS_UNKNOWN_ORIGINAL:             CodeUnknownOriginal,
}

// receiptTally counts the receipts for one link, over all executions of its batch.
//
// A refusal is proven by f+1 equal receipts. An admission needs a quorum, so that no later read
// can find a quorum to which the claim is unknown.
type receiptTally struct {
	// admitted holds the nodes that report an admission or a duplicate. undecided holds those of
	// them that report no decision.
	admitted, undecided replicaset.Set
	// refusals holds each node's last refusal, by replica.
	refusals []*wire.Receipt
}

func (b *submitter) countReceipt(n *node, receipt *wire.BatchReceipt) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	sent := b.batches[receipt.BatchNumber]
	if sent == nil || receipt.Session != b.committee.session || len(receipt.Receipts) != len(sent.links) {
		return
	}
	sent.executors.Add(n.index)
	for position, l := range sent.links {
		switch current := receipt.Receipts[position]; {
		case l.isResolved:
		case current.Status == wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED, current.Status == wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE:
			b.countAdmissionLocked(n, l, current)
		default:
			b.countRefusalLocked(n, l, current)
		}
	}
}

func (b *submitter) countAdmissionLocked(n *node, l *link, receipt *wire.Receipt) {
	if !l.tally.admitted.Contains(n.index) {
		n.unprovenCount.Add(1)
	}
	l.tally.admitted.Add(n.index)
	if receipt.RecordIndex == nil {
		l.tally.undecided.Add(n.index)
	}
	if l.tally.admitted.Count() < b.committee.quorum {
		return
	}
	s := l.submission
	isUndecided := l.tally.undecided.Count() >= b.committee.witnessCount
	l.provenHead, l.hasProvenHead = l.successor, isUndecided && l.successor != nil
	s.isAttemptTaken, s.earlier = true, nil
	b.finishLocked(s, true)
	if isUndecided {
		s.pending.resolveAdmission(nil)
	} else {
		go b.committee.resolveDuplicate(s)
	}
}

func (b *submitter) countRefusalLocked(n *node, l *link, receipt *wire.Receipt) {
	if l.tally.refusals == nil {
		l.tally.refusals = make([]*wire.Receipt, len(b.committee.nodes))
	}
	l.tally.refusals[n.index] = receipt
	equalCount := 0
	for _, other := range l.tally.refusals {
		if other != nil && areReceiptsEqual(receipt, other) {
			equalCount++
		}
	}
	if equalCount >= b.committee.witnessCount {
		b.applyRefusalLocked(l, receipt)
	}
}

func areReceiptsEqual(first, second *wire.Receipt) bool {
	return first.Status == second.Status && bytes.Equal(first.HeadDigest, second.HeadDigest) &&
		(first.RecordIndex == nil) == (second.RecordIndex == nil) && first.GetRecordIndex() == second.GetRecordIndex()
}

func (b *submitter) applyRefusalLocked(l *link, receipt *wire.Receipt) {
	s := l.submission
	code, isConflict := conflictCodes[receipt.Status]
	switch {
	case receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_PREDECESSOR_MISMATCH,
		code == CodeUnknownOriginal && len(l.predecessor) > 0:
		// In the second case a node may have dropped the batch that holds the original.
		l.provenHead, l.hasProvenHead = receipt.HeadDigest, true
		b.resolveLinkLocked(l)
	case receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_LEDGER_FULL:
		b.delayLocked(s)
		b.resolveLinkLocked(l)
	case code == CodeUnknownOriginal && s.wasChained:
		b.failLocked(s, newUnavailableError(errors.New("the original claim is not admitted, and its signed submission may still be")))
	case !isConflict:
		// An earlier execution of the same claim may have admitted it.
		b.failLocked(s, newUnavailableError(fmt.Errorf("the committee answered %s", receipt.Status)))
	case receipt.RecordIndex == nil:
		b.failLocked(s, &ConflictError{Code: code})
	default:
		b.finishLocked(s, false)
		go func() { s.pending.resolveAdmission(b.committee.buildConflictError(s.ctx, code, *receipt.RecordIndex)) }()
	}
}

// delayLocked keeps s, and with it the rest of its history, out of runs for ledgerFullDelay.
func (b *submitter) delayLocked(s *submission) {
	s.isPrepared = false
	hint := historyHint{isAttemptTaken: s.isAttemptTaken}
	time.AfterFunc(ledgerFullDelay, func() { b.finishPreparation(s, hint, nil) })
}
