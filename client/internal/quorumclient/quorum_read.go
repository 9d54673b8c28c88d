package quorumclient

import (
	"context"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Selector describes a set of records, of which a read returns the newest.
type Selector struct {
	// getIndex returns the log index that a node reports for the newest record, or nil.
	getIndex func(*wire.ClaimState) *uint64
	// IsAdmitted reports whether the node expects such a record.
	IsAdmitted func(*wire.ClaimState) bool
	matches    func(*ProvenRecord) bool
}

// SelectClaim selects the decisions of all attempts of claimID.
func SelectClaim(claimID string) Selector {
	return Selector{
		getIndex: func(state *wire.ClaimState) (index *uint64) {
			for _, attempt := range state.Attempts {
				if attempt.RecordIndex != nil {
					index = attempt.RecordIndex
				}
			}
			return index
		},
		IsAdmitted: func(state *wire.ClaimState) bool { return len(state.Attempts) > 0 },
		matches: func(proven *ProvenRecord) bool {
			return proven.Entry.Decision != nil && proven.Entry.Decision.ClaimID == claimID
		},
	}
}

// SelectAttempt selects the decision of one attempt of claimID.
func SelectAttempt(claimID string, attempt int) Selector {
	return Selector{
		getIndex: func(state *wire.ClaimState) *uint64 {
			if len(state.Attempts) < attempt {
				return nil
			}
			return state.Attempts[attempt-1].RecordIndex
		},
		IsAdmitted: func(state *wire.ClaimState) bool { return len(state.Attempts) >= attempt },
		matches: func(proven *ProvenRecord) bool {
			decision := proven.Entry.Decision
			return decision != nil && decision.ClaimID == claimID && decision.Attempt == attempt
		},
	}
}

// SelectResolution selects the resolution of claimID.
func SelectResolution(claimID string) Selector {
	return Selector{
		getIndex:   func(state *wire.ClaimState) *uint64 { return state.ResolutionRecordIndex },
		IsAdmitted: func(state *wire.ClaimState) bool { return state.ResolutionRecordIndex != nil },
		matches: func(proven *ProvenRecord) bool {
			return proven.Entry.Resolution != nil && proven.Entry.Resolution.ClaimID == claimID
		},
	}
}

func selectLateDissent(claimID string) Selector {
	return Selector{
		getIndex:   func(state *wire.ClaimState) *uint64 { return state.LateDissentRecordIndex },
		IsAdmitted: func(state *wire.ClaimState) bool { return state.LateDissentRecordIndex != nil },
		matches: func(proven *ProvenRecord) bool {
			return proven.Entry.LateDissent != nil && proven.Entry.LateDissent.ContestedClaimID == claimID
		},
	}
}

// SelectFinalization selects the finalizations of claimID.
func SelectFinalization(claimID string) Selector {
	return Selector{
		getIndex:   func(state *wire.ClaimState) *uint64 { return state.FinalizationRecordIndex },
		IsAdmitted: func(state *wire.ClaimState) bool { return state.FinalizationRecordIndex != nil },
		matches: func(proven *ProvenRecord) bool {
			return proven.Entry.Finalization != nil && proven.Entry.Finalization.ClaimID == claimID
		},
	}
}

// SelectHistory selects all records in the history of claimID.
func SelectHistory(claimID string) Selector {
	originalID := claim.GetOriginalID(claimID)
	return Selector{
		getIndex: func(state *wire.ClaimState) *uint64 {
			return chooseNewestIndex(state.LatestRecordIndex, state.LatestResolutionRecordIndex, state.LatestLateDissentRecordIndex, state.LatestFinalizationRecordIndex)
		},
		IsAdmitted: func(state *wire.ClaimState) bool { return state.AdmittedCount > 0 },
		matches: func(proven *ProvenRecord) bool {
			actualID, _ := proven.GetHistoryPosition()
			return actualID == originalID
		},
	}
}

// selectSuperseding selects the records in the history of claimID for which IsSuperseding is true.
func selectSuperseding(claimID string) Selector {
	history := SelectHistory(claimID)
	return Selector{
		getIndex: func(state *wire.ClaimState) *uint64 {
			return chooseNewestIndex(state.LatestCommitRecordIndex, state.LatestResolutionRecordIndex)
		},
		IsAdmitted: history.IsAdmitted,
		matches:    func(proven *ProvenRecord) bool { return proven.IsSuperseding() && history.matches(proven) },
	}
}

func chooseNewestIndex(indexes ...*uint64) (newest *uint64) {
	for _, index := range indexes {
		if newest == nil || index != nil && *index > *newest {
			newest = index
		}
	}
	return newest
}

// quorumRead finds the newest certified record of each selector.
//
// It finishes once a quorum of replies report nothing newer than the records that it has
// verified. A certified record was executed by a quorum, and any two quorums share an honest
// node, so no record that was certified before the read began can be missed. A node that reports
// a record that it cannot prove only leaves itself out of the quorum.
type quorumRead struct {
	committee *Committee
	selectors []Selector
	// newest is indexed like selectors.
	newest []*ProvenRecord
	// query receives the outcomes of fetches.
	query   *Query
	fetches map[uint64]*recordFetch
	// absence is ErrNotFound or ErrPending when the first selector has no decision.
	absence error
}

type recordFetch struct {
	tried                 replicaset.Set
	isOutstanding, isDone bool
}

// ReadNewest returns one record, or nil, for each selector. If the first selector has no decision
// it returns ErrNotFound or ErrPending.
func (c *Committee) ReadNewest(ctx context.Context, claimID string, selectors ...Selector) ([]*ProvenRecord, error) {
	read := &quorumRead{committee: c, selectors: selectors, newest: make([]*ProvenRecord, len(selectors))}
	if err := c.RunQuery(ctx, claimID, read.applyProgress); err != nil {
		return nil, err
	}
	return read.newest, read.absence
}

// applyProgress applies progress, and reports whether the read has its answer.
func (r *quorumRead) applyProgress(q *Query, progress QueryProgress) bool {
	if r.query != q {
		r.query, r.fetches = q, nil
	}
	for _, outcome := range progress.fetched {
		fetch := r.fetches[outcome.index]
		fetch.isOutstanding = false
		if outcome.record != nil {
			fetch.isDone = true
			r.addRecord(outcome.record)
		}
	}
	r.visitUnprovenReports(progress.States, func(_ *Node, index uint64) {
		if cached, found := r.committee.GetCachedRecord(index); found {
			r.addRecord(cached)
		}
	})

	var unproven replicaset.Set
	reporters := map[uint64]replicaset.Set{}
	r.visitUnprovenReports(progress.States, func(n *Node, index uint64) {
		unproven.Add(n.Index)
		nodes := reporters[index]
		nodes.Add(n.Index)
		reporters[index] = nodes
	})
	if r.hasAnswer(progress, unproven) {
		return true
	}
	for index, nodes := range reporters {
		r.fetchReportedRecord(q, index, nodes, progress.isRetry)
	}
	return false
}

func (r *quorumRead) addRecord(proven *ProvenRecord) {
	for position, selector := range r.selectors {
		if r.isNewer(position, proven.Certificate.Index) && selector.matches(proven) {
			r.newest[position] = proven
		}
	}
}

func (r *quorumRead) isNewer(position int, index uint64) bool {
	return r.newest[position] == nil || index > r.newest[position].Certificate.Index
}

// visitUnprovenReports calls visit for each reported index that is newer than the verified one.
func (r *quorumRead) visitUnprovenReports(states []*wire.ClaimState, visit func(n *Node, index uint64)) {
	for replica, state := range states {
		if state == nil {
			continue
		}
		for position, selector := range r.selectors {
			if index := selector.getIndex(state); index != nil && r.isNewer(position, *index) {
				visit(r.committee.nodes[replica], *index)
			}
		}
	}
}

func (r *quorumRead) hasAnswer(progress QueryProgress, unproven replicaset.Set) bool {
	var admittedCount, unknownCount int
	for replica, state := range progress.States {
		switch {
		case state == nil || unproven.Contains(replica):
		case r.selectors[0].IsAdmitted(state):
			admittedCount++
		default:
			unknownCount++
		}
	}
	switch quorum := progress.Voters.Quorum; {
	case r.newest[0] != nil:
		return admittedCount+unknownCount >= quorum
	case admittedCount >= quorum:
		r.absence = ErrPending
	case unknownCount >= quorum:
		r.absence = ErrNotFound
	}
	return r.absence != nil
}

// fetchReportedRecord asks one more of the reporters for the record at index, after a failure or
// a retry interval.
func (r *quorumRead) fetchReportedRecord(q *Query, index uint64, reporters replicaset.Set, isRetry bool) {
	if r.fetches == nil {
		r.fetches = map[uint64]*recordFetch{}
	}
	fetch := r.fetches[index]
	if fetch == nil {
		fetch = &recordFetch{}
		r.fetches[index] = fetch
	}
	if fetch.isDone || (fetch.isOutstanding && !isRetry) {
		return
	}
	if isRetry && reporters&^fetch.tried == 0 {
		fetch.tried = 0
	}
	if source := r.committee.ReadRanking.ChooseNode(fetch.tried|^reporters, 1); source != nil {
		fetch.tried.Add(source.Index)
		fetch.isOutstanding = true
		source.recordRequests.addItem(recordRequest{index, q})
	}
}
