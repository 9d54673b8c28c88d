package ledger

import (
	"bytes"
	"crypto/ed25519"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// executeSubmissions judges each submission of a batch, and reports whether any was admitted.
// A batch without a valid signature gets no receipt: otherwise any replica could make every
// node send a refusal for a client's pending batch number.
func (e *execution) executeSubmissions(itemIndex int, batch *wire.SubmissionBatch) (bool, error) {
	if len(batch.GetSubmissions()) == 0 || len(batch.ClientKey) != ed25519.PublicKeySize {
		return false, nil
	}
	e.state.ReplayMicroseconds += signatureMicroseconds
	digest := signing.HashSubmissionBatch(batch)
	if !signing.Verify(batch.ClientKey, signing.DomainSubmission, e.membership.Origin, digest, batch.Signature) {
		e.wastedCheckCount++
		return false, nil
	}
	admissionCount := e.state.AdmissionCount
	receipts := make([]*wire.Receipt, len(batch.Submissions))
	unauthorized := &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_UNAUTHORIZED}
	isAuthorized := e.GetClients().ContainsKey(batch.ClientKey)
	for index, submission := range batch.Submissions {
		receipts[index] = unauthorized
		if isAuthorized {
			var err error
			if receipts[index], err = e.executeSubmission(submission, itemIndex, index); err != nil {
				return false, err
			}
		}
	}
	e.effects.Receipts = append(e.effects.Receipts, ClientReceipt{
		ClientKey: bytes.Clone(batch.ClientKey),
		BatchReceipt: &wire.BatchReceipt{
			Session: batch.Session, BatchNumber: batch.BatchNumber, CommitIndex: e.state.CommitIndex, Receipts: receipts,
		},
	})
	if e.state.AdmissionCount == admissionCount {
		e.wastedCheckCount++
		return false, nil
	}
	return true, nil
}

func (e *execution) executeSubmission(submission *wire.Submission, itemIndex, submissionIndex int) (*wire.Receipt, error) {
	e.state.ReplayMicroseconds += submissionMicroseconds
	submitted, err := claim.Parse(submission.GetClaim())
	if err != nil {
		return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM}, nil //nolint:nilerr // The receipt reports it.
	}
	if e.config.FindCommittee(submitted.ID) != e.committee {
		return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_WRONG_COMMITTEE}, nil
	}
	state, lastClaimDigest, err := e.readClaimState(submitted.ID)
	if err != nil {
		return nil, err
	}
	candidate := newTally(&wire.Tally{
		AdmissionIndex:  e.state.AdmissionCount,
		ClaimLocation:   &wire.ItemLocation{ArchiveIndex: e.state.ArchiveSize, ItemIndex: uint32(itemIndex)},
		SubmissionIndex: uint32(submissionIndex),
	}, submitted.GetFacts(), e.policy)
	receipt := e.judgeAdmission(candidate, submission.Predecessor, state, lastClaimDigest)
	if receipt.Status == wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED {
		head := signing.AdvanceHistoryHead(state.HeadDigest, candidate.claimDigest)
		candidate.HistoryHead = head[:]
		candidate.isFirstInHistory = state.AdmittedCount == 0
		e.state.AdmissionCount++
		e.addTally(candidate)
		e.effects.Admitted = append(e.effects.Admitted, candidate.buildAttempt(submitted))
	}
	return receipt, nil
}

// judgeAdmission applies the admission rules. Permanent refusals come before the predecessor, so
// a client that repeats a submission needs no current head to learn its result.
func (l *Ledger) judgeAdmission(candidate *tally, predecessor []byte, state *wire.ClaimState, lastClaimDigest []byte) *wire.Receipt {
	attempt, attemptCount := candidate.facts.Attempt, len(state.Attempts)
	receipt := &wire.Receipt{}
	var last *wire.AttemptState
	if attemptCount > 0 {
		if last = state.Attempts[attemptCount-1]; last.Committed {
			receipt.RecordIndex = last.RecordIndex
		}
	}
	switch {
	case attempt <= attemptCount && bytes.Equal(state.Attempts[attempt-1].ClaimDigest, candidate.claimDigest[:]):
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE
		receipt.RecordIndex = state.Attempts[attempt-1].RecordIndex
	case attempt <= attemptCount:
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_CONTENT_CONFLICT
	case last.GetCommitted():
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_ALREADY_COMMITTED
	case state.AdmittedCount == 0 && candidate.getOriginalID() != candidate.facts.ID:
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_UNKNOWN_ORIGINAL
	case attempt > l.policy.GetMaxAttempts():
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_ATTEMPT_LIMIT
	case attempt > attemptCount+1 || last != nil && last.RecordIndex == nil:
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_PREVIOUS_ATTEMPT_NOT_ABORTED
	case last != nil && !bytes.Equal(last.ClaimDigest, lastClaimDigest):
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_SUPERSEDED
	case !bytes.Equal(predecessor, state.HeadDigest):
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_PREDECESSOR_MISMATCH
		receipt.HeadDigest = state.HeadDigest
	case l.openTallies.Len() >= l.options.MaxOpenTallies:
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_LEDGER_FULL
	default:
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED
	}
	return receipt
}
