package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// Finalization is a finalization whose certificate the recorder has verified.
type Finalization struct {
	*record.Finalization
	Position Position
	// ObservedAt is when a client first read it in the feed, or Never.
	ObservedAt time.Duration
	isInFeed   bool
}

func (f *Finalization) String() string {
	return fmt.Sprintf("the finalization of %s (sequence %d, record %d)", f.ClaimID, f.Sequence, f.Position.Index)
}

// RecordFinalizationTime records that a client has read event, a finalization that it has verified, at observedAt.
func (r *Recorder) RecordFinalizationTime(event *verify.Event, observedAt time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	finalized := r.internFinalization(event)
	finalized.ObservedAt = min(finalized.ObservedAt, observedAt)
}

// internFinalization requires the mutex.
func (r *Recorder) internFinalization(event *verify.Event) *Finalization {
	key := newRecordKey(&event.Certificate)
	if r.finalizations[key] == nil {
		r.finalizations[key] = &Finalization{Finalization: event.Record.Finalization, Position: r.getPosition(&event.Certificate), ObservedAt: Never}
	}
	return r.finalizations[key]
}

// linkFinalizations sets Decision.Finalizations.
func (r *Recorder) linkFinalizations() {
	openCommits := map[string]*Decision{}
	for _, decision := range r.decisions {
		if decision.Finalizations = nil; decision.IsOpen() {
			openCommits[decision.ClaimID] = decision
		}
	}
	for _, finalized := range r.finalizations {
		switch commit := openCommits[finalized.ClaimID]; {
		case !strings.HasPrefix(finalized.ClaimID, r.assumptions.ClaimIDPrefix):
		case r.isFeedComplete && !finalized.isInFeed:
			r.addViolation(1, "lost_finalization", "%s was saved, but the feed lacks it after the run", finalized)
		case commit != nil && finalized.matchesCommit(commit):
			commit.Finalizations = append(commit.Finalizations, finalized)
		case commit != nil || r.isFeedComplete:
			r.addViolation(1, "wrong_finalization", "%s does not repeat the answer of an earlier open commit", finalized)
		}
	}
	for _, commit := range openCommits {
		slices.SortFunc(commit.Finalizations, func(a, b *Finalization) int { return cmp.Compare(a.Sequence, b.Sequence) })
		for index, finalized := range commit.Finalizations {
			if index > 0 && !commit.Finalizations[index-1].Open {
				r.addViolation(1, "wrong_finalization", "%s follows one that has closed the commit", finalized)
			}
		}
	}
}

func (f *Finalization) matchesCommit(commit *Decision) bool {
	return f.DecisionSequence == commit.Sequence && f.Sequence > commit.Sequence && f.Verdict == commit.Verdict &&
		(commit.PayoutCents == nil || f.PayoutCents != nil && *f.PayoutCents == *commit.PayoutCents && slices.Equal(f.ReasonCodes, commit.ReasonCodes))
}

// findFinalization returns the newest finalization of d whose sequence is at most maxSequence, or nil.
func (d *Decision) findFinalization(maxSequence uint64) *Finalization {
	for _, finalized := range slices.Backward(d.Finalizations) {
		if finalized.Sequence <= maxSequence {
			return finalized
		}
	}
	return nil
}

// GetLastFinalization returns the newest finalization of d, or nil.
func (d *Decision) GetLastFinalization() *Finalization { return d.findFinalization(math.MaxUint64) }

// getEffectAt returns d with the answer and the hold that are in effect after the record with sequence.
func (d *Decision) getEffectAt(sequence uint64) *claim.Decision {
	if finalized := d.findFinalization(sequence); finalized != nil {
		return new(finalized.ApplyTo(d.Decision))
	}
	return &d.Decision
}

// GetEffect returns d with the answer and the hold that are in effect at the end of the run.
func (d *Decision) GetEffect() *claim.Decision { return d.getEffectAt(math.MaxUint64) }

// HasSetTotal reports whether d or its finalization has set the total of its history.
func (d *Decision) HasSetTotal() bool {
	_, isSet := record.Entry{Decision: d.GetEffect()}.GetAwardedCents()
	return isSet
}

// historyRecord is a decision, or one of its finalizations.
type historyRecord struct {
	sequence     uint64
	position     Position
	decision     *Decision
	finalization *Finalization
}

func (h historyRecord) String() string {
	if h.finalization != nil {
		return h.finalization.String()
	}
	return h.decision.String()
}

// listRecords returns decisions and their finalizations, sorted by sequence.
func listRecords(decisions []*Decision) (records []historyRecord) {
	for _, decision := range decisions {
		records = append(records, historyRecord{decision.Sequence, decision.Position, decision, nil})
		for _, finalized := range decision.Finalizations {
			records = append(records, historyRecord{finalized.Sequence, finalized.Position, decision, finalized})
		}
	}
	slices.SortStableFunc(records, func(a, b historyRecord) int { return cmp.Compare(a.sequence, b.sequence) })
	return records
}
