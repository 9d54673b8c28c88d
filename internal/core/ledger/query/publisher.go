package query

import (
	"bytes"

	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/policystore"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/core/ledger/tasks"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// publishedState is the immutable form of the state that the store does not hold yet.
type publishedState struct {
	claims               layeredMap[string, *publishedClaim]
	talliesByRecordIndex layeredMap[uint64, *tally.Published]
}

// publishedClaim is the state of one claim ID.
type publishedClaim struct {
	// The store has the row unless isRowKnown is set.
	row            *wire.ClaimRow
	isRowKnown     bool
	pendingDigest  []byte
	pendingHistory tally.PendingSummary
}

// Sources are the parts of a ledger from which a Publisher builds views.
type Sources struct {
	State    *replicated.State
	Tallies  *tally.Set
	Policies *policystore.Store
	Rows     *rowstore.Store
	Log      *recordlog.Log
	Index    *claimindex.Index
	AuditLog *auditlog.Log
	Tasks    tasks.Runner
}

// Publisher collects what has changed since the last View, so that the next one costs only as much.
type Publisher struct {
	Sources
	// view is the last View, or nil once the ledger has changed.
	view *View
	// published is the state of the last View. It is nil after a snapshot, and no changes are collected then.
	published       *publishedState
	changedClaimIDs []string
	emittedTallies  []*tally.Tally
	// closedTallies holds the tallies that the running commit has closed.
	closedTallies []*tally.Published
}

// RecordChangedClaim makes the next View read the state of claimID again.
func (p *Publisher) RecordChangedClaim(claimID string) {
	if p.view = nil; p.published != nil {
		p.changedClaimIDs = append(p.changedClaimIDs, claimID)
	}
}

// RecordOpenedTally implements tally.Observer.
func (p *Publisher) RecordOpenedTally(opened *tally.Tally) {
	if p.published != nil {
		p.changedClaimIDs = append(p.changedClaimIDs, opened.Facts.ID, opened.GetOriginalID())
	}
}

// RecordEmittedTally implements tally.Observer.
func (p *Publisher) RecordEmittedTally(emitted *tally.Tally) {
	if p.published != nil {
		p.emittedTallies = append(p.emittedTallies, emitted)
	}
}

// RecordClosedTally implements tally.Observer.
func (p *Publisher) RecordClosedTally(closed *tally.Tally) {
	p.closedTallies = append(p.closedTallies, closed.Published)
}

// FinishCommit must follow the last write of a commit.
func (p *Publisher) FinishCommit() {
	for _, closed := range p.closedTallies {
		closed.Ballots.Store(nil)
	}
	p.view, p.closedTallies = nil, nil
}

// InvalidateRows must precede a change of the stored claim and queue rows.
func (p *Publisher) InvalidateRows() {
	p.view, p.published = nil, nil
	p.discardChanges()
}

func (p *Publisher) discardChanges() {
	p.changedClaimIDs, p.emittedTallies = nil, nil
}

// GetView returns the view of the last commit. During a state transfer only its log may be read.
func (p *Publisher) GetView() *View {
	if p.view == nil {
		p.publishChanges()
		p.view = &View{
			store: p.Rows.Store, log: p.Log.GetReader(), auditLog: p.AuditLog.WithBlockCache(), publishedState: *p.published,
			index:        p.Index.GetReader(p.Log.GetSize()),
			rulesByEpoch: p.State.RulesByEpoch, policy: p.Policies.Current, genesisPolicy: p.Policies.Genesis,
			revokedTokens: p.State.RevokedTokens, retentionHorizon: p.State.GetRetentionHorizon(), archiveURLs: p.State.GetArchiveURLs(),
			erasedHistoryCount: p.State.ErasedHistoryCount, legalHolds: p.State.LegalHolds,
			auditHead: auditlog.Head{Size: p.State.ArchiveSize, TimeMs: p.State.ArchiveTimeMs},
		}
	}
	return p.view
}

// recordWholeState starts a new publishedState, which holds nothing that a snapshot has stored.
func (p *Publisher) recordWholeState() {
	p.published = &publishedState{}
	for _, claimID := range p.Index.ListChangedClaimIDs() {
		p.RecordChangedClaim(claimID)
	}
	for open := range p.Tallies.Iterate {
		if p.RecordOpenedTally(open); open.RecordIndex != nil {
			p.RecordEmittedTally(open)
		}
	}
}

func (p *Publisher) publishChanges() {
	if p.published == nil {
		p.recordWholeState()
	}
	p.Tasks.Run([]func(){
		func() { p.published.claims = p.published.claims.addLayer(p.buildPublishedClaims(p.changedClaimIDs)) },
		func() {
			emitted := make(map[uint64]*tally.Published, len(p.emittedTallies))
			for _, open := range p.emittedTallies {
				emitted[open.GetRecordIndex()] = open.Published
			}
			p.published.talliesByRecordIndex = p.published.talliesByRecordIndex.addLayer(emitted)
		},
	}, len(p.changedClaimIDs))
	p.discardChanges()
}

// buildPublishedClaims copies the digests, which would otherwise keep closed tallies in memory.
func (p *Publisher) buildPublishedClaims(claimIDs []string) map[string]*publishedClaim {
	claims := make(map[string]*publishedClaim, len(claimIDs)/2)
	for _, claimID := range claimIDs {
		if claims[claimID] != nil {
			continue
		}
		row, queue := p.Index.GetChangedRow(claimID), p.Tallies.FindPendingHistory(claimID)
		summary := queue.GetSummary()
		summary.LastClaimDigest = bytes.Clone(summary.LastClaimDigest)
		claims[claimID] = &publishedClaim{
			row: row, isRowKnown: row != nil || queue != nil && queue.First.IsFirstInHistory,
			pendingDigest: bytes.Clone(p.Tallies.GetPendingDigest(claimID)), pendingHistory: summary,
		}
	}
	return claims
}
