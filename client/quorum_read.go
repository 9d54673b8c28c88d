package client

import (
	"context"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// selector describes a set of records, of which a read returns the newest.
type selector struct {
	// getIndex returns the log index that a node reports for the newest record, or nil.
	getIndex func(*wire.ClaimState) *uint64
	// isAdmitted reports whether the node expects such a record.
	isAdmitted func(*wire.ClaimState) bool
	matches    func(*provenRecord) bool
}

func selectClaim(claimID string) selector {
	return selector{
		getIndex: func(state *wire.ClaimState) (index *uint64) {
			for _, attempt := range state.Attempts {
				if attempt.RecordIndex != nil {
					index = attempt.RecordIndex
				}
			}
			return index
		},
		isAdmitted: func(state *wire.ClaimState) bool { return len(state.Attempts) > 0 },
		matches: func(proven *provenRecord) bool {
			return proven.entry.Decision != nil && proven.entry.Decision.ClaimID == claimID
		},
	}
}

func selectAttempt(claimID string, attempt int) selector {
	return selector{
		getIndex: func(state *wire.ClaimState) *uint64 {
			if len(state.Attempts) < attempt {
				return nil
			}
			return state.Attempts[attempt-1].RecordIndex
		},
		isAdmitted: func(state *wire.ClaimState) bool { return len(state.Attempts) >= attempt },
		matches: func(proven *provenRecord) bool {
			decision := proven.entry.Decision
			return decision != nil && decision.ClaimID == claimID && decision.Attempt == attempt
		},
	}
}

func selectResolution(claimID string) selector {
	return selector{
		getIndex:   func(state *wire.ClaimState) *uint64 { return state.ResolutionRecordIndex },
		isAdmitted: func(state *wire.ClaimState) bool { return state.ResolutionRecordIndex != nil },
		matches: func(proven *provenRecord) bool {
			return proven.entry.Resolution != nil && proven.entry.Resolution.ClaimID == claimID
		},
	}
}

func selectLateDissent(claimID string) selector {
	return selector{
		getIndex:   func(state *wire.ClaimState) *uint64 { return state.LateDissentRecordIndex },
		isAdmitted: func(state *wire.ClaimState) bool { return state.LateDissentRecordIndex != nil },
		matches: func(proven *provenRecord) bool {
			return proven.entry.LateDissent != nil && proven.entry.LateDissent.ContestedClaimID == claimID
		},
	}
}

func selectFinalization(claimID string) selector {
	return selector{
		getIndex:   func(state *wire.ClaimState) *uint64 { return state.FinalizationRecordIndex },
		isAdmitted: func(state *wire.ClaimState) bool { return state.FinalizationRecordIndex != nil },
		matches: func(proven *provenRecord) bool {
			return proven.entry.Finalization != nil && proven.entry.Finalization.ClaimID == claimID
		},
	}
}

// selectHistory selects all records in the history of claimID.
func selectHistory(claimID string) selector {
	originalID := claim.GetOriginalID(claimID)
	return selector{
		getIndex: func(state *wire.ClaimState) *uint64 {
			return chooseNewestIndex(state.LatestRecordIndex, state.LatestResolutionRecordIndex, state.LatestLateDissentRecordIndex, state.LatestFinalizationRecordIndex)
		},
		isAdmitted: func(state *wire.ClaimState) bool { return state.AdmittedCount > 0 },
		matches: func(proven *provenRecord) bool {
			actualID, _ := proven.getHistoryPosition()
			return actualID == originalID
		},
	}
}

// selectSuperseding selects the records in the history of claimID for which isSuperseding is true.
func selectSuperseding(claimID string) selector {
	history := selectHistory(claimID)
	return selector{
		getIndex: func(state *wire.ClaimState) *uint64 {
			return chooseNewestIndex(state.LatestCommitRecordIndex, state.LatestResolutionRecordIndex)
		},
		isAdmitted: history.isAdmitted,
		matches:    func(proven *provenRecord) bool { return proven.isSuperseding() && history.matches(proven) },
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
	committee *committee
	selectors []selector
	// newest is indexed like selectors.
	newest  []*provenRecord
	fetches map[uint64]*recordFetch
	// absence is ErrNotFound or ErrPending when the first selector has no decision.
	absence error
}

type recordFetch struct {
	tried                 replicaset.Set
	isOutstanding, isDone bool
}

// readNewest returns one record, or nil, for each selector. If the first selector has no decision
// it returns ErrNotFound or ErrPending.
func (c *committee) readNewest(ctx context.Context, claimID string, selectors ...selector) ([]*provenRecord, error) {
	read := &quorumRead{committee: c, selectors: selectors, newest: make([]*provenRecord, len(selectors))}
	if err := c.runQuery(ctx, claimID, read.applyProgress); err != nil {
		return nil, err
	}
	return read.newest, read.absence
}

// applyProgress applies progress, and reports whether the read has its answer.
func (r *quorumRead) applyProgress(q *query, progress queryProgress) bool {
	for _, outcome := range progress.fetched {
		fetch := r.fetches[outcome.index]
		fetch.isOutstanding = false
		if outcome.record != nil {
			fetch.isDone = true
			r.addRecord(outcome.record)
		}
	}
	r.visitUnprovenReports(progress.states, func(_ *node, index uint64) {
		if cached, found := r.committee.getCachedRecord(index); found {
			r.addRecord(cached)
		}
	})

	var unproven replicaset.Set
	reporters := map[uint64]replicaset.Set{}
	r.visitUnprovenReports(progress.states, func(n *node, index uint64) {
		unproven.Add(n.index)
		nodes := reporters[index]
		nodes.Add(n.index)
		reporters[index] = nodes
	})
	if r.hasAnswer(progress.states, unproven) {
		return true
	}
	for index, nodes := range reporters {
		r.fetchReportedRecord(q, index, nodes, progress.isRetry)
	}
	return false
}

func (r *quorumRead) addRecord(proven *provenRecord) {
	for position, selector := range r.selectors {
		if r.isNewer(position, proven.certificate.Index) && selector.matches(proven) {
			r.newest[position] = proven
		}
	}
}

func (r *quorumRead) isNewer(position int, index uint64) bool {
	return r.newest[position] == nil || index > r.newest[position].certificate.Index
}

// visitUnprovenReports calls visit for each reported index that is newer than the verified one.
func (r *quorumRead) visitUnprovenReports(states []*wire.ClaimState, visit func(n *node, index uint64)) {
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

func (r *quorumRead) hasAnswer(states []*wire.ClaimState, unproven replicaset.Set) bool {
	var admittedCount, unknownCount int
	for replica, state := range states {
		switch {
		case state == nil || unproven.Contains(replica):
		case r.selectors[0].isAdmitted(state):
			admittedCount++
		default:
			unknownCount++
		}
	}
	switch quorum := r.committee.quorum; {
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
func (r *quorumRead) fetchReportedRecord(q *query, index uint64, reporters replicaset.Set, isRetry bool) {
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
	if source := r.committee.readRanking.chooseNode(fetch.tried|^reporters, 1); source != nil {
		fetch.tried.Add(source.index)
		fetch.isOutstanding = true
		source.recordRequests.addItem(recordRequest{index, q})
	}
}
