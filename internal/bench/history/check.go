package history

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

// claimHistory holds the operations on one original claim ID and its amendments.
type claimHistory struct {
	// decisions is sorted by sequence.
	decisions []*Decision
	// records adds their finalizations.
	records      []historyRecord
	lateDissents []*record.LateDissent
	submissions  []*Submission
	reads        []*Read
}

// Check returns the violations in the recorded operations, at most 20 of each kind.
func (r *Recorder) Check(timeline Timeline) []Violation {
	r.GetAttempts()
	r.linkFinalizations()
	r.checkPositions()
	r.checkExclusions()
	r.checkLiveness(timeline)

	var group sync.WaitGroup
	histories := r.groupHistories()
	for share := range slices.Chunk(histories, len(histories)/(4*runtime.GOMAXPROCS(0))+1) {
		group.Go(func() {
			for _, history := range share {
				r.checkHistory(history)
			}
		})
	}
	group.Wait()
	slices.SortFunc(r.violations, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Detail, b.Detail))
	})
	return r.violations
}

func (r *Recorder) checkHistory(history *claimHistory) {
	slices.SortFunc(history.decisions, func(a, b *Decision) int {
		return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), cmp.Compare(a.Position.Index, b.Position.Index))
	})
	history.records = listRecords(history.decisions)
	for index, decision := range history.decisions {
		r.checkDecision(decision, history.decisions[:index])
	}
	r.checkRefusals(history)
	// Order is defined only if the decisions form one sequence.
	if r.checkSequence(history) {
		r.checkLinearizability(history)
		if r.isFeedComplete {
			r.checkHolds(history)
		}
	}
}

func (r *Recorder) groupHistories() []*claimHistory {
	var histories []*claimHistory
	byOriginalID, lateDissents := map[string]*claimHistory{}, r.ListLateDissents()
	getHistory := func(claimID string) *claimHistory {
		originalID := claim.GetOriginalID(claimID)
		history := byOriginalID[originalID]
		if history == nil {
			history = &claimHistory{lateDissents: lateDissents[originalID]}
			byOriginalID[originalID] = history
			histories = append(histories, history)
		}
		return history
	}
	for _, decision := range r.decisions {
		history := getHistory(decision.ClaimID)
		history.decisions = append(history.decisions, decision)
	}
	for _, submission := range r.submissions {
		history := getHistory(submission.Facts.ID)
		history.submissions = append(history.submissions, submission)
	}
	for _, read := range r.reads {
		history := getHistory(read.ClaimID)
		history.reads = append(history.reads, read)
	}
	return histories
}
