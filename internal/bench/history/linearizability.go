package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
)

// checkLinearizability checks promise 3. The certified sequence numbers fix the order of a
// history, so its state is two counters: how many of its decisions have been admitted, and how
// many decisions and finalizations it has. Each response confines a counter to a range.
func (r *Recorder) checkLinearizability(history *claimHistory) {
	var admissions, decisions []increment
	for _, current := range history.records {
		attempt := r.attempts[current.decision.ClaimDigest]
		if attempt == nil {
			return // checkDecision has reported it.
		}
		if finalized := current.finalization; finalized != nil {
			decisions = append(decisions, increment{attempt.SentAt, finalized.ObservedAt, finalized})
			continue
		}
		admissions = append(admissions, increment{attempt.SentAt, min(attempt.AdmittedAt, attempt.DecidedAt), attempt})
		decisions = append(decisions, increment{attempt.SentAt, attempt.DecidedAt, attempt})
	}
	if anomaly := findCounterAnomaly(admissions, nil); anomaly != nil {
		r.addViolation(3, "submission_order", "no order of admission explains: %s", strings.Join(anomaly, "; "))
	}

	index := newHistoryIndex(history)
	var observations []observation
	for _, read := range history.reads {
		if read.Status == ReadRefused {
			continue
		}
		if read.Status == ReadNotFound && index.getAdmissionTime(read) < read.SentAt {
			r.addViolation(3, "stale_read", "%s, although admission was proven at %s", read, index.getAdmissionTime(read))
			continue
		}
		if lowest, highest := index.findRange(read); lowest <= highest {
			observations = append(observations, observation{read.SentAt, read.ReturnedAt, lowest, highest, read})
		} else {
			r.addViolation(3, "wrong_read", "%s, which is the answer in no state of the history", read)
		}
	}
	if anomaly := findCounterAnomaly(decisions, observations); anomaly != nil {
		r.addViolation(3, "stale_read", "no linearization explains: %s", strings.Join(anomaly, "; "))
	}
}

func (a *Attempt) String() string {
	formatTime := func(offset time.Duration) string {
		if offset == Never {
			return "never"
		}
		return offset.String()
	}
	return fmt.Sprintf("submit %s attempt %d (sent %s, admitted %s, decided %s) returned %s",
		a.Facts.ID, a.Facts.Attempt, formatTime(a.SentAt), formatTime(a.AdmittedAt), formatTime(a.DecidedAt), a.Decision)
}

// historyIndex evaluates reads against the records of one history. The ordinal of a record
// is the value of the decided counter that first includes it.
type historyIndex struct {
	recordCount    int
	ordinals       map[*Decision]int
	commitOrdinals []int
	// supersededOrdinals holds the first ordinal at which a later commit is in effect.
	supersededOrdinals map[*Decision]int
	claims             map[string]*claimSummary
	// admittedAt is the first proof of any admission in the history.
	admittedAt time.Duration
}

type claimSummary struct {
	ordinals             []int
	finalizationOrdinals []int
	// effectOrdinal is the first ordinal at which the commit has no hold, or 0.
	effectOrdinal int
	admittedAt    time.Duration
}

func newHistoryIndex(history *claimHistory) *historyIndex {
	index := &historyIndex{
		recordCount: len(history.records), ordinals: map[*Decision]int{}, supersededOrdinals: map[*Decision]int{},
		claims: map[string]*claimSummary{}, admittedAt: Never,
	}
	supersededCount := 0
	for position, current := range history.records {
		decision, ordinal := current.decision, position+1
		summary := index.getSummary(decision.ClaimID)
		if current.finalization != nil {
			summary.finalizationOrdinals = append(summary.finalizationOrdinals, ordinal)
		} else {
			index.ordinals[decision], summary.ordinals = ordinal, append(summary.ordinals, ordinal)
			if decision.IsCommit() {
				index.commitOrdinals = append(index.commitOrdinals, ordinal)
			}
		}
		if decision.IsCommit() && decision.getEffectAt(current.sequence).Hold == "" {
			summary.effectOrdinal = cmp.Or(summary.effectOrdinal, ordinal)
			for ; history.decisions[supersededCount].Sequence < decision.Sequence; supersededCount++ {
				index.supersededOrdinals[history.decisions[supersededCount]] = ordinal
			}
		}
	}
	for _, submission := range history.submissions {
		summary := index.getSummary(submission.Facts.ID)
		summary.admittedAt = min(summary.admittedAt, submission.AdmittedAt)
		index.admittedAt = min(index.admittedAt, submission.AdmittedAt)
	}
	return index
}

func (h *historyIndex) getSummary(claimID string) *claimSummary {
	if h.claims[claimID] == nil {
		h.claims[claimID] = &claimSummary{admittedAt: Never}
	}
	return h.claims[claimID]
}

// getAdmissionTime returns the time from which read must not answer "not found".
func (h *historyIndex) getAdmissionTime(read *Read) time.Duration {
	if read.IsLatest && claim.GetOriginalID(read.ClaimID) == read.ClaimID {
		return h.admittedAt
	}
	return h.getSummary(read.ClaimID).admittedAt
}

// findRange returns the values of the decided counter at which the response to read is
// right. The range is empty if there is none.
func (h *historyIndex) findRange(read *Read) (lowest, highest int) {
	if lowest, highest = h.findDecidedRange(read); read.Status != ReadFound || lowest > highest {
		return lowest, highest
	}
	ordinals, ordinal := h.getSummary(read.Decision.ClaimID).finalizationOrdinals, 0
	if index := slices.IndexFunc(read.Decision.Finalizations, func(f *Finalization) bool { return f.Sequence == read.FinalizationSequence }); index >= 0 {
		ordinal = ordinals[index]
	}
	return max(lowest, ordinal), min(highest, h.findLastBefore(ordinals, ordinal))
}

// findDecidedRange is findRange without regard to the finalization in the response.
func (h *historyIndex) findDecidedRange(read *Read) (lowest, highest int) {
	summary := h.getSummary(read.ClaimID)
	ordinal := h.ordinals[read.Decision]
	switch {
	case read.Status == ReadPending && read.IsLatest:
		return 0, 0
	case read.Status != ReadFound:
		return 0, h.findLastBefore(summary.ordinals, 0)
	case ordinal == 0 || !read.IsLatest && read.Decision.ClaimID != read.ClaimID:
		return 1, 0
	case read.IsLatest && read.Decision.IsCommit():
		return ordinal, h.findLastBefore(h.commitOrdinals, ordinal)
	case read.IsLatest:
		return ordinal, min(ordinal, h.findLastBefore(h.commitOrdinals, 0))
	}
	highest = h.findLastBefore(summary.ordinals, ordinal)
	if read.SupersededBy == "" {
		return ordinal, min(highest, cmp.Or(h.supersededOrdinals[read.Decision], h.recordCount+1)-1)
	}
	successor := h.getSummary(read.SupersededBy)
	if successor.effectOrdinal == 0 || slices.Max(successor.ordinals) < ordinal {
		return 1, 0
	}
	return successor.effectOrdinal, highest
}

// findLastBefore returns the highest counter value that includes none of ordinals above after.
func (h *historyIndex) findLastBefore(ordinals []int, after int) int {
	if next, _ := slices.BinarySearch(ordinals, after+1); next < len(ordinals) {
		return ordinals[next] - 1
	}
	return h.recordCount
}
