package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// submissionSource is a submission with its authenticated batch and its position in the audit log.
type submissionSource struct {
	*wire.Submission
	batch    *wire.SubmissionBatch
	location *wire.ItemLocation
	index    uint32
	parsed   *parsedClaim
	options  wire.SubmissionOptions
}

// executeSubmissions judges each submission of a batch, and reports whether any was accepted.
// A batch without a valid signature gets no receipt: otherwise any replica could make every
// node send a refusal for a client's pending batch number.
func (e *execution) executeSubmissions(position itemPosition, batch *wire.SubmissionBatch) (bool, error) {
	if !isVerifiable(batch) {
		return false, nil
	}
	e.state.ReplayMicroseconds += e.GetRules().Ledger.SignatureMicroseconds
	verified := e.getVerifiedBatch(position, batch)
	if !verified.hasValidSignature {
		return false, nil
	}
	// The decoded key aliases the block, which an open tally must not keep in memory.
	batch.ClientKey = bytes.Clone(batch.ClientKey)
	location := &wire.ItemLocation{ArchiveIndex: e.state.ArchiveSize, ItemIndex: uint32(position.index)}
	hasAdmission, contentBytes, cost := false, 0, 0
	receipts := make([]*wire.Receipt, len(batch.Submissions))
	unauthorized := &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_UNAUTHORIZED}
	isAuthorized := e.GetClients().ContainsKey(batch.ClientKey)
	for index, submission := range batch.Submissions {
		receipts[index], contentBytes = unauthorized, contentBytes+len(submission.Claim)+len(submission.Resolution)
		if isAuthorized {
			source := submissionSource{Submission: submission, batch: batch, location: location, index: uint32(index), parsed: &verified.claims[index]}
			var err error
			if receipts[index], err = e.executeSubmission(source); err != nil {
				return false, err
			}
			hasAdmission = hasAdmission || IsAccepted(receipts[index])
		}
	}
	if isAuthorized {
		cost = e.GetRules().Ordering.ComputeRefundableCost(position.block.Items[position.index], len(receipts), contentBytes)
	}
	e.effects.Receipts = append(e.effects.Receipts, ClientReceipt{
		ClientKey: batch.ClientKey, Author: position.block.Author, Cost: cost, SignedLogSize: batch.LogSize,
		BatchReceipt: &wire.BatchReceipt{
			Session: batch.Session, BatchNumber: batch.BatchNumber, CommitIndex: e.state.CommitIndex, Receipts: receipts,
		},
	})
	return hasAdmission, nil
}

func (e *execution) executeSubmission(source submissionSource) (*wire.Receipt, error) {
	e.state.ReplayMicroseconds += e.GetRules().Ledger.SubmissionMicroseconds
	token := source.TokenName
	if e.GetRules().Ledger.HasSubmissionOptions {
		token, source.options = wire.CutSubmissionOptions(token)
	}
	submitter, err := e.parseSubmitter(source.batch.ClientKey, token)
	if err != nil {
		return newFieldRefusal(wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM, err), nil
	}
	if record.IsReviewRequest(source.Resolution) && e.GetRules().Histories.HasBlindReviews {
		return e.executeBlindReview(source.Resolution, submitter)
	}
	if len(source.Resolution) > 0 {
		return e.executeResolution(source, submitter)
	}
	submitted, facts := source.parsed.claim, source.parsed.facts
	if submitted == nil || e.exceedsClaimSize(source.Claim) {
		return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM}, nil
	}
	if refusal := e.checkClaimID(submitted.ID); refusal != nil {
		return refusal, nil
	}
	state, err := e.readClaimStateWithHint(submitted.ID, source.parsed.isHistoryUnstored)
	if err != nil {
		return nil, err
	}
	e.chargePackRead(state.history)
	lastWaiting := e.admissionQueue.extendClaimState(submitted.ID, &state)
	if refusal := e.judgeAdmission(&facts, source, state); refusal != nil {
		return e.admissionQueue.deferRefusal(refusal, &facts, source), nil
	}
	if refusal, err := e.checkNamedPredecessor(submitted.ID, source.options.PredecessorID); refusal != nil || err != nil {
		return refusal, err
	}
	if refusal, err := e.checkTerms(submitter.Authority, &facts, state.history); refusal != nil || err != nil {
		if e.GetRules().Histories.DefersTermsRefusal && state.AdmittedCount > state.DecidedCount {
			refusal = &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_LEDGER_FULL}
		}
		return refusal, err
	}
	if lastWaiting != nil {
		facts.History = deriveHistoryContext(lastWaiting, state)
	} else if facts.History, err = e.readHistoryContext(submitted.ID, state); err != nil {
		return nil, err
	}
	submitted.History = facts.History
	opened := newTally(&wire.Tally{
		ClaimLocation: source.location, SubmissionIndex: source.index, ClaimBytes: uint32(len(source.Claim)),
		RulesVersion: e.GetRules().Version, ClientKey: source.batch.ClientKey, TokenName: strings.Clone(token), IsBulk: source.options.IsBulk,
		Timing: e.newTallyTiming(),
	}, facts, e.policy)
	head := signing.AdvanceHistoryHead(state.HeadDigest, opened.claimDigest)
	opened.HistoryHead = head[:]
	opened.claim, opened.isFirstInHistory = submitted, state.AdmittedCount == 0
	e.state.OpenClaimBytes += uint64(opened.ClaimBytes)
	e.auditLog.RetainClaim(opened.ClaimLocation)
	e.auditLog.AddSubmission(source.location, source.index, submitted.ID, &wire.SubmissionText{Claim: source.Claim})
	if e.mustWait(opened) {
		if opened.Timing != nil {
			opened.Timing.AdmissionQueueTimeMs = e.state.TimeMs
		}
		e.enqueueClaim(opened, source.batch)
		return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_WAITING}, nil
	}
	return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED}, e.startAttempt(opened, nil)
}

// startAttempt admits a claim for which there is capacity. reader is needed only for one that has waited across a restart.
func (e *execution) startAttempt(opened *tally, reader *auditlog.ClaimReader) error {
	opened.AdmissionIndex = e.state.AdmissionCount
	e.state.AdmissionCount++
	e.addTally(opened)
	attempt, err := readAttempt(reader, opened, 0)
	e.effects.Admitted = append(e.effects.Admitted, attempt)
	return err
}

// IsAccepted reports whether the execution that produced receipt has added its submission to the ledger.
func IsAccepted(receipt *wire.Receipt) bool {
	return receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED || receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_WAITING
}

// checkClaimID returns nil if this committee takes the valid claimID under the active rules.
func (l *Ledger) checkClaimID(claimID string) *wire.Receipt {
	switch maxLength := l.GetRules().Histories.MaxClaimIDLength; {
	case len(claimID) > maxLength:
		return newFieldRefusal(wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM, &claim.FieldError{
			Field: "claim_id", Problem: fmt.Sprintf("must have at most %d characters under rules version %d, has %d", maxLength, l.GetRules().Version, len(claimID)),
		})
	case l.config.FindCommittee(claimID) != l.committee:
		return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_WRONG_COMMITTEE}
	}
	return nil
}

// judgeAdmission returns nil if the attempt is admissible. Permanent refusals come before the
// predecessor, so a client that repeats a submission needs no current head to learn its result.
func (l *Ledger) judgeAdmission(facts *claim.Facts, source submissionSource, state claimState) *wire.Receipt {
	attempt, attemptCount := facts.Attempt, len(state.Attempts)
	receipt := wire.Receipt{}
	var last *wire.AttemptState
	if attemptCount > 0 {
		if last = state.Attempts[attemptCount-1]; last.Committed {
			receipt.RecordIndex = last.RecordIndex
		}
	}
	switch {
	case attempt <= attemptCount && claim.Digest(state.Attempts[attempt-1].ClaimDigest) == facts.ComputeDigest():
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE
		receipt.RecordIndex = state.Attempts[attempt-1].RecordIndex
	case state.ErasureRecordIndex != nil:
		return newErasedRefusal(wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM)
	case attempt <= attemptCount:
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_CONTENT_CONFLICT
	case state.ResolutionRecordIndex != nil:
		receipt.Status, receipt.RecordIndex = wire.AdmissionStatus_ADMISSION_STATUS_RESOLVED, state.ResolutionRecordIndex
	case last.GetCommitted():
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_ALREADY_COMMITTED
	case state.AdmittedCount == 0 && facts.IsAmendment():
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_UNKNOWN_ORIGINAL
	case l.hasReachedAttemptLimit(state):
		// claim.MaxAttempt bounds the other aborts, and with them the size of the row.
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_ATTEMPT_LIMIT
	case attempt > attemptCount+1 || last != nil && last.RecordIndex == nil:
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_PREVIOUS_ATTEMPT_NOT_ABORTED
	case last != nil && !bytes.Equal(last.ClaimDigest, state.lastClaimDigest):
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_SUPERSEDED
	default:
		if err := l.policy.ValidateFacts(facts.DeclaredFacts); err != nil {
			return newFieldRefusal(wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM, err)
		}
		if refusal := l.checkPredecessor(source, state, 0); refusal != nil || !l.isFull(source.batch.ClientKey, source.options.IsBulk) {
			return refusal
		}
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_LEDGER_FULL
	}
	return &receipt
}

func (l *Ledger) hasReachedAttemptLimit(state claimState) bool {
	return int(state.row.GetDisagreementCount()) >= l.policy.GetMaxAttempts()
}

// isFull bounds a node's memory even if a client and a Byzantine node bypass the overload refusals. The
// waiting claims of one key may use a quarter of each bound, so that they cannot keep other keys out.
// Bulk claims have half of the bounds, so that they cannot keep live ones out.
func (l *Ledger) isFull(clientKey []byte, isBulk bool) bool {
	maxCount := cmp.Or(l.options.MaxOpenTallies, l.GetRules().Ledger.MaxOpenTallies)
	maxBytes := cmp.Or(l.options.MaxOpenClaimBytes, l.GetRules().Ledger.MaxOpenClaimBytes)
	if isBulk {
		maxCount, maxBytes = maxCount/2, maxBytes/2
	}
	own := l.admissionQueue.getQueues(isBulk)[string(clientKey)]
	return l.openTallies.Len()+l.GetWaitingCount() >= maxCount || l.state.OpenClaimBytes >= maxBytes ||
		own != nil && (own.waitingCount >= maxCount/4 || own.claimBytes >= maxBytes/4)
}

// checkPredecessor returns nil if the client signed with the current head of the history, and knew a
// log of minLogSize records that holds the current policy. A client signs again after this refusal,
// but a node that has kept a submission that an earlier policy refused, or that was rejected, cannot.
func (l *Ledger) checkPredecessor(source submissionSource, state claimState, minLogSize uint64) *wire.Receipt {
	if bytes.Equal(source.Predecessor, state.HeadDigest) && source.batch.LogSize >= max(minLogSize, l.state.PolicyLogSize) && !l.isVoid(source.batch) {
		return nil
	}
	return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_PREDECESSOR_MISMATCH, HeadDigest: state.HeadDigest}
}

// checkNamedPredecessor returns nil if predecessorID is empty or precedes claimID in its history. A waiting predecessor
// suffices, because its rejection also rejects its successors. The refusal is final for the signed submission, because
// checkPredecessor has accepted its head, which the admission of predecessorID changes.
func (l *Ledger) checkNamedPredecessor(claimID, predecessorID string) (*wire.Receipt, error) {
	if predecessorID == "" {
		return nil, nil
	}
	if claim.GetOriginalID(predecessorID) == claim.GetOriginalID(claimID) {
		state, err := l.readClaimState(predecessorID)
		if err != nil || len(state.Attempts) > 0 || state.ResolutionRecordIndex != nil || l.admissionQueue.byClaimID[predecessorID] != nil {
			return nil, err
		}
	}
	return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_UNKNOWN_PREDECESSOR}, nil
}

// newFieldRefusal requires an error whose text is the same on every node.
func newFieldRefusal(status wire.AdmissionStatus, err error) *wire.Receipt {
	if invalid, isFieldError := errors.AsType[*claim.FieldError](err); isFieldError {
		return &wire.Receipt{Status: status, Field: invalid.Field, Detail: invalid.Problem}
	}
	return &wire.Receipt{Status: status, Detail: err.Error()}
}
