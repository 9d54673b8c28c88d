package admission

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/histories"
	"github.com/lorvane/quorate/internal/core/ledger/policystore"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/repeats"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Bounds replace the limits of the active rules at which admission stops, unless they are zero.
type Bounds struct {
	MaxOpenTallies    int
	MaxOpenClaimBytes uint64
}

// Admitter judges the claims of one commit.
type Admitter struct {
	bounds    Bounds
	state     *replicated.State
	tallies   *tally.Set
	queue     *Queue
	policies  *policystore.Store
	histories *histories.Reader
	rows      *rowstore.Store
	log       *recordlog.Log
	index     *claimindex.Index
	auditLog  *auditlog.Log

	// limits are those of the reports before this commit.
	limits Limits
	// Admitted lists the attempts that have started, and Receipts the final receipts of the claims that have left the queue.
	Admitted []*tally.Attempt
	Receipts []ClientReceipt
}

// NewAdmitter returns an Admitter that works on the given parts of a ledger.
func NewAdmitter(
	bounds Bounds, state *replicated.State, tallies *tally.Set, queue *Queue, policies *policystore.Store,
	histories *histories.Reader, rows *rowstore.Store, log *recordlog.Log, index *claimindex.Index, auditLog *auditlog.Log,
) *Admitter {
	return &Admitter{
		bounds: bounds, state: state, tallies: tallies, queue: queue, policies: policies, histories: histories, rows: rows,
		log: log, index: index, auditLog: auditLog,
	}
}

// Source is a submission with its authenticated batch and its position in the audit log.
type Source struct {
	*wire.Submission
	Batch    *wire.SubmissionBatch
	Location *wire.ItemLocation
	Index    uint32
	Parsed   *ParsedClaim
	Options  wire.SubmissionOptions
}

// AdmitClaim starts an attempt for the claim of source, enqueues the claim, or refuses it. token is that of submitter.
func (a *Admitter) AdmitClaim(source Source, token string, submitter claim.Submitter) (*wire.Receipt, error) {
	submitted, facts := source.Parsed.Claim, source.Parsed.Facts
	if submitted == nil || a.ExceedsClaimSize(source.Claim) {
		return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM}, nil
	}
	if refusal := a.CheckClaimID(submitted.ID); refusal != nil {
		return refusal, nil
	}
	state, err := a.histories.ReadClaimStateWithHint(submitted.ID, source.Parsed.IsHistoryUnstored)
	if err != nil {
		return nil, err
	}
	a.histories.ChargePackRead(state.History)
	lastWaiting := a.queue.extendClaimState(submitted.ID, &state)
	if refusal := a.judgeAdmission(&facts, source, state); refusal != nil {
		return a.queue.deferRefusal(refusal, &facts, source), nil
	}
	if refusal, err := a.checkNamedPredecessor(submitted.ID, source.Options.PredecessorID); refusal != nil || err != nil {
		return refusal, err
	}
	if refusal, err := a.CheckTerms(submitter.Authority, &facts, state.History); refusal != nil || err != nil {
		if a.state.GetRules().Histories.DefersTermsRefusal && state.AdmittedCount > state.DecidedCount {
			refusal = &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_LEDGER_FULL}
		}
		return refusal, err
	}
	if lastWaiting != nil {
		facts.History = deriveHistoryContext(lastWaiting, state)
	} else if facts.History, err = a.histories.ReadHistoryContext(submitted.ID, state); err != nil {
		return nil, err
	}
	submitted.History = facts.History
	opened := tally.New(&wire.Tally{
		ClaimLocation: source.Location, SubmissionIndex: source.Index, ClaimBytes: uint32(len(source.Claim)),
		RulesVersion: a.state.GetRules().Version, ClientKey: source.Batch.ClientKey, TokenName: strings.Clone(token), IsBulk: source.Options.IsBulk,
		Timing: a.newTallyTiming(),
	}, facts, a.policies.Current)
	head := signing.AdvanceHistoryHead(state.HeadDigest, opened.ClaimDigest)
	opened.HistoryHead = head[:]
	opened.Claim, opened.IsFirstInHistory = submitted, state.AdmittedCount == 0
	a.state.OpenClaimBytes += uint64(opened.ClaimBytes)
	a.auditLog.RetainClaim(opened.ClaimLocation)
	a.auditLog.AddSubmission(source.Location, source.Index, submitted.ID, &wire.SubmissionText{Claim: source.Claim})
	if a.mustWait(opened) {
		if opened.Timing != nil {
			opened.Timing.AdmissionQueueTimeMs = a.state.TimeMs
		}
		a.enqueueClaim(opened, source.Batch)
		return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_WAITING}, nil
	}
	return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED}, a.startAttempt(opened, nil)
}

// startAttempt admits a claim for which there is capacity. reader is needed only for one that has waited across a restart.
func (a *Admitter) startAttempt(opened *tally.Tally, reader *auditlog.ClaimReader) error {
	opened.AdmissionIndex = a.state.AdmissionCount
	a.state.AdmissionCount++
	a.tallies.Add(opened)
	attempt, err := tally.ReadAttempt(reader, opened, 0)
	a.Admitted = append(a.Admitted, attempt)
	return err
}

// CheckClaimID returns nil if this committee takes the valid claimID under the active rules.
func (a *Admitter) CheckClaimID(claimID string) *wire.Receipt {
	switch maxLength := a.state.GetRules().Histories.MaxClaimIDLength; {
	case len(claimID) > maxLength:
		return NewFieldRefusal(wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM, &claim.FieldError{
			Field: "claim_id", Problem: fmt.Sprintf("must have at most %d characters under rules version %d, has %d", maxLength, a.state.GetRules().Version, len(claimID)),
		})
	case a.state.Config.FindCommittee(claimID) != a.state.Committee:
		return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_WRONG_COMMITTEE}
	}
	return nil
}

// judgeAdmission returns nil if the attempt is admissible. Permanent refusals come before the
// predecessor, so a client that repeats a submission needs no current head to learn its result.
func (a *Admitter) judgeAdmission(facts *claim.Facts, source Source, state histories.ClaimState) *wire.Receipt {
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
		return NewErasedRefusal(wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM)
	case attempt <= attemptCount:
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_CONTENT_CONFLICT
	case state.ResolutionRecordIndex != nil:
		receipt.Status, receipt.RecordIndex = wire.AdmissionStatus_ADMISSION_STATUS_RESOLVED, state.ResolutionRecordIndex
	case last.GetCommitted():
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_ALREADY_COMMITTED
	case state.AdmittedCount == 0 && facts.IsAmendment():
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_UNKNOWN_ORIGINAL
	case a.hasReachedAttemptLimit(state):
		// claim.MaxAttempt bounds the other aborts, and with them the size of the row.
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_ATTEMPT_LIMIT
	case attempt > attemptCount+1 || last != nil && last.RecordIndex == nil:
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_PREVIOUS_ATTEMPT_NOT_ABORTED
	case last != nil && !bytes.Equal(last.ClaimDigest, state.LastClaimDigest):
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_SUPERSEDED
	default:
		if err := a.policies.Current.ValidateFacts(facts.DeclaredFacts); err != nil {
			return NewFieldRefusal(wire.AdmissionStatus_ADMISSION_STATUS_INVALID_CLAIM, err)
		}
		if refusal := a.CheckPredecessor(source, state, 0); refusal != nil || !a.isFull(source.Batch.ClientKey, source.Options.IsBulk) {
			return refusal
		}
		receipt.Status = wire.AdmissionStatus_ADMISSION_STATUS_LEDGER_FULL
	}
	return &receipt
}

func (a *Admitter) hasReachedAttemptLimit(state histories.ClaimState) bool {
	return int(state.Row.GetDisagreementCount()) >= a.policies.Current.GetMaxAttempts()
}

// isFull bounds a node's memory even if a client and a Byzantine node bypass the overload refusals. The
// waiting claims of one key may use a quarter of each bound, so that they cannot keep other keys out.
// Bulk claims have half of the bounds, so that they cannot keep live ones out.
func (a *Admitter) isFull(clientKey []byte, isBulk bool) bool {
	maxCount := cmp.Or(a.bounds.MaxOpenTallies, a.state.GetRules().Ledger.MaxOpenTallies)
	maxBytes := cmp.Or(a.bounds.MaxOpenClaimBytes, a.state.GetRules().Ledger.MaxOpenClaimBytes)
	if isBulk {
		maxCount, maxBytes = maxCount/2, maxBytes/2
	}
	own := a.queue.getQueues(isBulk)[string(clientKey)]
	return a.tallies.GetOpenCount()+a.queue.GetWaitingCount() >= maxCount || a.state.OpenClaimBytes >= maxBytes ||
		own != nil && (own.waitingCount >= maxCount/4 || own.claimBytes >= maxBytes/4)
}

// CheckPredecessor returns nil if the client signed with the current head of the history, and knew a
// log of minLogSize records that holds the current policy. A client signs again after this refusal,
// but a node that has kept a submission that an earlier policy refused, or that was rejected, cannot.
func (a *Admitter) CheckPredecessor(source Source, state histories.ClaimState, minLogSize uint64) *wire.Receipt {
	if bytes.Equal(source.Predecessor, state.HeadDigest) && source.Batch.LogSize >= max(minLogSize, a.state.PolicyLogSize) && !a.isVoid(source.Batch) {
		return nil
	}
	return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_PREDECESSOR_MISMATCH, HeadDigest: state.HeadDigest}
}

// checkNamedPredecessor returns nil if predecessorID is empty or precedes claimID in its history. A waiting predecessor
// suffices, because its rejection also rejects its successors. The refusal is final for the signed submission, because
// CheckPredecessor has accepted its head, which the admission of predecessorID changes.
func (a *Admitter) checkNamedPredecessor(claimID, predecessorID string) (*wire.Receipt, error) {
	if predecessorID == "" {
		return nil, nil
	}
	if claim.GetOriginalID(predecessorID) == claim.GetOriginalID(claimID) {
		state, err := a.histories.ReadClaimState(predecessorID)
		if err != nil || len(state.Attempts) > 0 || state.ResolutionRecordIndex != nil || a.queue.ByClaimID[predecessorID] != nil {
			return nil, err
		}
	}
	return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_UNKNOWN_PREDECESSOR}, nil
}

// newTallyTiming returns nil if the active rules record no timing.
func (a *Admitter) newTallyTiming() *wire.TallyTiming {
	if !a.state.GetRules().Ledger.RecordsTiming {
		return nil
	}
	return &wire.TallyTiming{}
}

// ParsedClaim is the zero value if the submission holds no valid claim.
type ParsedClaim struct {
	Claim *claim.Claim
	Facts claim.Facts
	// IsHistoryUnstored is true if the store is known to have no row of the history. Rows change only between commits.
	IsHistoryUnstored bool
}

// ExceedsClaimSize reports whether the active rules refuse a size that claim.Parse may accept.
func (a *Admitter) ExceedsClaimSize(encoded []byte) bool {
	return len(encoded) > claim.MaxBytes && !a.state.GetRules().Histories.ExemptsAttemptFromSize
}

// NewErasedRefusal refuses a submission to an erased history.
func NewErasedRefusal(status wire.AdmissionStatus) *wire.Receipt {
	return NewFieldRefusal(status, &claim.FieldError{Field: "claim_id", Problem: repeats.ErasedHistoryProblem})
}
