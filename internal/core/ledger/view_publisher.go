package ledger

import (
	"bytes"
	"sync/atomic"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// publishedState is the immutable form of the state that the store does not hold yet.
type publishedState struct {
	claims               layeredMap[string, *publishedClaim]
	talliesBySubject     layeredMap[claim.Digest, *publishedTally]
	talliesByRecordIndex layeredMap[uint64, *publishedTally]
}

// publishedClaim is the state of one claim ID.
type publishedClaim struct {
	// The store has the row unless isRowKnown is set.
	row            *wire.ClaimRow
	isRowKnown     bool
	pendingDigest  []byte
	pendingHistory pendingSummary
}

// publishedTally is what views know of an open tally.
type publishedTally struct {
	claimLocation   *wire.ItemLocation
	submissionIndex uint32
	historyContext  []byte
	policy          *checker.Policy
	// ballots is nil once the store has the tally's audit log entry.
	ballots atomic.Pointer[publishedBallots]
}

type publishedBallots struct {
	// votes shares its array with the tally, which only appends to it.
	votes                                 []countedVote
	castMask, secondCastMask, missingMask uint64
	input                                 *wire.DecisionInput
}

// publishBallots requires that the store has the audit log entries of all votes.
func (t *tally) publishBallots() {
	t.published.ballots.Store(&publishedBallots{t.votes, t.getCastMask(), t.revotedMask &^ t.DiscardedMask, t.getMissingMask(), t.Input})
}

// viewPublisher collects what has changed since the last View, so that the next one costs only as much.
type viewPublisher struct {
	// view is the last View, or nil once the ledger has changed.
	view *View
	// state is that of the last View. It is nil after a snapshot, and no changes are collected then.
	state                         *publishedState
	changedClaimIDs               []string
	openedTallies, emittedTallies []*tally
	// closedTallies holds the tallies that the running commit has closed.
	closedTallies []*publishedTally
}

func (p *viewPublisher) recordChangedClaim(claimID string) {
	if p.view = nil; p.state != nil {
		p.changedClaimIDs = append(p.changedClaimIDs, claimID)
	}
}

func (p *viewPublisher) recordOpenedTally(opened *tally) {
	if p.state != nil {
		p.openedTallies = append(p.openedTallies, opened)
		p.changedClaimIDs = append(p.changedClaimIDs, opened.facts.ID, opened.getOriginalID())
	}
}

func (p *viewPublisher) recordEmittedTally(emitted *tally) {
	if p.state != nil {
		p.emittedTallies = append(p.emittedTallies, emitted)
	}
}

// finishCommit must follow the last write of a commit.
func (p *viewPublisher) finishCommit() {
	for _, closed := range p.closedTallies {
		closed.ballots.Store(nil)
	}
	p.view, p.closedTallies = nil, nil
}

// invalidateRows must precede a change of the stored claim and queue rows.
func (p *viewPublisher) invalidateRows() {
	p.view, p.state = nil, nil
	p.discardChanges()
}

func (p *viewPublisher) discardChanges() {
	p.changedClaimIDs, p.openedTallies, p.emittedTallies = nil, nil, nil
}

// GetView returns the view of the last commit. During a state transfer only its log may be read.
func (l *Ledger) GetView() *View {
	p := &l.publisher
	if p.view == nil {
		l.publishChanges()
		p.view = &View{
			store: l.store, log: l.log.GetReader(), auditLog: l.auditLog.WithBlockCache(), publishedState: *p.state,
			index:        l.index.GetReader(l.GetLogSize()),
			rulesByEpoch: l.rulesByEpoch, conditions: l.conditions, policy: l.policy, genesisPolicy: l.genesisPolicy,
			revokedTokens: l.state.RevokedTokens, retentionHorizon: l.GetRetentionHorizon(), archiveURLs: l.getArchiveURLs(),
			erasedHistoryCount: l.state.ErasedHistoryCount, legalHolds: l.state.LegalHolds,
			auditHead: auditlog.Head{Size: l.state.ArchiveSize, TimeMs: l.state.ArchiveTimeMs},
		}
	}
	return p.view
}

// recordWholeState starts a new publishedState, which holds nothing that a snapshot has stored.
func (l *Ledger) recordWholeState() {
	p := &l.publisher
	p.state = &publishedState{}
	for _, claimID := range l.index.ListChangedClaimIDs() {
		p.recordChangedClaim(claimID)
	}
	for open := range l.iterateTallies {
		if p.recordOpenedTally(open); open.RecordIndex != nil {
			p.recordEmittedTally(open)
		}
	}
}

func (l *Ledger) publishChanges() {
	p := &l.publisher
	if p.state == nil {
		l.recordWholeState()
	}
	l.runTasks([]func(){
		func() { p.state.claims = p.state.claims.addLayer(l.buildPublishedClaims(p.changedClaimIDs)) },
		func() {
			p.state.talliesBySubject = p.state.talliesBySubject.addLayer(indexTallies(p.openedTallies, func(t *tally) claim.Digest { return t.subject }))
			p.state.talliesByRecordIndex = p.state.talliesByRecordIndex.addLayer(indexTallies(p.emittedTallies, (*tally).GetRecordIndex))
		},
	}, len(p.changedClaimIDs))
	p.discardChanges()
}

func indexTallies[Key comparable](tallies []*tally, getKey func(*tally) Key) map[Key]*publishedTally {
	index := make(map[Key]*publishedTally, len(tallies))
	for _, open := range tallies {
		index[getKey(open)] = open.published
	}
	return index
}

// buildPublishedClaims copies the digests, which would otherwise keep closed tallies in memory.
func (l *Ledger) buildPublishedClaims(claimIDs []string) map[string]*publishedClaim {
	claims := make(map[string]*publishedClaim, len(claimIDs)/2)
	for _, claimID := range claimIDs {
		if claims[claimID] != nil {
			continue
		}
		row, queue := l.index.GetChangedRow(claimID), l.pendingHistories[claimID]
		summary := queue.getSummary()
		summary.lastClaimDigest = bytes.Clone(summary.lastClaimDigest)
		claims[claimID] = &publishedClaim{
			row: row, isRowKnown: row != nil || queue != nil && queue.first.isFirstInHistory,
			pendingDigest: bytes.Clone(l.getPendingDigest(claimID)), pendingHistory: summary,
		}
	}
	return claims
}
