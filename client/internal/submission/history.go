package submission

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

type attemptKey struct {
	claimID string
	attempt int
}

func (k attemptKey) isFirstOfHistory() bool {
	return k.attempt == 1 && claim.GetOriginalID(k.claimID) == k.claimID
}

// submission is one Enqueue or Resolve call. The submitter's mutex guards its mutable fields.
type submission struct {
	ctx       context.Context
	key       attemptKey
	digest    claim.Digest
	encoded   []byte
	tokenName string
	pending   *Pending
	// predecessorID is the named predecessor, unless the client has checked it in place of the ledger.
	predecessorID string
	// A submission with isBulk is signed again after a rejection, until bulkTimer has set isBulkWaitOver.
	isBulk, isBulkWaitOver bool
	bulkTimer              *time.Timer
	// optionByteCount is the encoded size of the caller's SubmitOptions.
	optionByteCount int
	// authorization is nil without WithAuthorization.
	authorization *authorization
	// resolution is the encoded request of a Resolve call, and nil otherwise. Such a submission has
	// attempt 0 in its key and no digest. resolutionIndex is the index of its record once it is admitted.
	resolution      []byte
	resolutionIndex uint64
	// stopWatchingContext cancels the callback that fails the submission when ctx ends.
	stopWatchingContext func() bool

	history *history
	// earlier is the previous submission of the same attempt in the history's queue.
	earlier *submission
	// needsHint is set if a historyHint must be read before signing.
	needsHint bool
	// isPrepared is set once the authorization and the reads that precede signing are done.
	isPrepared bool
	// isAttemptTaken is set when the attempt is known to be admitted, or impossible, already.
	isAttemptTaken bool
	// wasChained is set once the submission has been signed with a predecessor.
	wasSigned, wasChained bool
	// chainedHead is the last such predecessor, and hasOtherChainedHead is set if an earlier one differs. The history may reach that one later.
	chainedHead         []byte
	hasOtherChainedHead bool
	// isFinished is set once the caller's answer is fixed. The submission is never signed again.
	isFinished bool
	// hasFailed is set if that answer is an error, or that of a direct or indirect dependency is.
	hasFailed bool
	// dependent must not be admitted unless this submission is. It has hasDependency set.
	dependent     *submission
	hasDependency bool
	// followsRejection is set if an earlier submission of the history was rejected while this one was queued.
	followsRejection bool
	// wasWithdrawn is set if the submission has shared a batch with one of an erased history, and is not of one itself.
	wasWithdrawn bool
	// deferralCount is the number of times that the ledger has asked for the submission to be signed again later.
	deferralCount int
	// link is the submission's part in the run that is in flight, or nil.
	link *link
}

func (s *submission) getByteCount() int {
	return len(s.encoded) + len(s.resolution) + len(s.tokenName) + len(emptyAuthority)
}

func (s *submission) getBatchByteCount() int {
	return s.getByteCount() + s.optionByteCount + submissionOverheadBytes
}

// history orders the submissions of one original claim ID.
//
// One run of submissions is in flight at a time. Each member of a run signs the head that the
// history has if all members before it are admitted. That head is a hash chain over submissions
// that were admitted or enqueued earlier, so however long a node withholds a signed submission,
// the ledger never admits it after a later one.
type history struct {
	originalID string
	// queue holds the submissions in call order. Finished ones are removed between runs.
	queue         []*submission
	lastByAttempt map[attemptKey]*submission
	// head is the best known head. isHeadFromReceipt means that a hint must not replace it.
	head              []byte
	isHeadFromReceipt bool
	// run is in flight until unresolvedCount is 0.
	run             []*link
	unresolvedCount int
	// isScheduled is set while the history waits for the dispatcher, which it has done since scheduleTime.
	isScheduled   bool
	scheduleTime  time.Time
	isInBulkQueue bool
}

// link is one signing of a submission.
type link struct {
	submission  *submission
	predecessor []byte
	token       string
	options     wire.SubmissionOptions
	// successor is the head after an admission. It is nil if no admission is expected.
	successor []byte
	batch     *batch
	tally     receiptTally

	// isOrdered is set once the link is resolved or in the admission queue, and so needs no entry node.
	isOrdered, isResolved bool
	// provenHead is the head that the resolution implies, if hasProvenHead is set.
	provenHead    []byte
	hasProvenHead bool
}

func (h *history) appendSubmission(s *submission) {
	s.history = h
	// Most histories only ever hold one submission, and need no map.
	if len(h.queue) > 0 && h.lastByAttempt == nil {
		h.lastByAttempt = map[attemptKey]*submission{h.queue[0].key: h.queue[0]}
	}
	if h.lastByAttempt != nil {
		s.earlier = h.lastByAttempt[s.key]
		h.lastByAttempt[s.key] = s
	}
	h.queue = append(h.queue, s)
}

func (h *history) removeFinished() {
	h.queue = slices.DeleteFunc(h.queue, func(s *submission) bool {
		if s.isFinished && h.lastByAttempt[s.key] == s {
			delete(h.lastByAttempt, s.key)
		}
		return s.isFinished
	})
}

// runLimits holds the priority of a run, and the sizes from which it takes no further submission.
type runLimits struct {
	byteCount, linkCount int
	isBulk               bool
}

var liveRunLimits = runLimits{byteCount: maxRunBytes, linkCount: math.MaxInt}

// startRun chains the prepared submissions at the front of the queue.
func (h *history) startRun(limits runLimits) {
	head, byteCount, isChainComplete := h.head, 0, true
	for _, s := range h.queue {
		if !s.isPrepared || byteCount >= limits.byteCount || len(h.run) >= limits.linkCount {
			break
		}
		// A head proves only the admission of the submissions that it covers, so a dependent waits
		// for the answer to one that was left out.
		expectsAdmission := s.expectsAdmission(head)
		if !s.isAttemptTaken && s.hasDependency && !isChainComplete {
			break
		}
		isChainComplete = isChainComplete && expectsAdmission
		byteCount += s.getByteCount()
		s.link = &link{submission: s, predecessor: head, token: s.getSignedToken(), options: wire.SubmissionOptions{PredecessorID: s.predecessorID, IsBulk: limits.isBulk}}
		s.recordSigning(head)
		if expectsAdmission {
			successor := signing.AdvanceHistoryHead(head, s.digest)
			head = successor[:]
			s.link.successor = head
		}
		h.run = append(h.run, s.link)
		// The next submission would sign the same head, and overtake a resolution that must be signed again.
		if s.resolution != nil {
			break
		}
	}
	h.unresolvedCount = len(h.run)
}

func (s *submission) recordSigning(head []byte) {
	if s.wasSigned = true; len(head) > 0 {
		s.hasOtherChainedHead = s.hasOtherChainedHead || s.wasChained && !bytes.Equal(s.chainedHead, head)
		s.wasChained, s.chainedHead = true, head
	}
}

// expectsAdmission reports whether the ledger can admit s as a new attempt after head. Leaving
// duplicates out of the chain keeps them from causing a mismatch of every submission after them.
// A resolution is left out too, because only the ledger knows the head that follows it.
func (s *submission) expectsAdmission(head []byte) bool {
	for earlier := s.earlier; earlier != nil; earlier = earlier.earlier {
		if earlier.isAttemptTaken || earlier.link != nil {
			s.earlier, s.isAttemptTaken = earlier, s.isAttemptTaken || earlier.isAttemptTaken
			return false
		}
	}
	return s.resolution == nil && !s.isAttemptTaken && s.key.isFirstOfHistory() == (len(head) == 0)
}

func (h *history) endRun() {
	for _, l := range h.run {
		if l.hasProvenHead {
			h.head, h.isHeadFromReceipt = l.provenHead, true
		}
		l.submission.link = nil
	}
	h.run = nil
}
