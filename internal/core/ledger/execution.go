package ledger

import (
	"github.com/lorvane/quorate/internal/core/ledger/admin"
	"github.com/lorvane/quorate/internal/core/ledger/admission"
	"github.com/lorvane/quorate/internal/core/ledger/batches"
	"github.com/lorvane/quorate/internal/core/ledger/counting"
	"github.com/lorvane/quorate/internal/core/ledger/exclusion"
	"github.com/lorvane/quorate/internal/core/ledger/finalization"
	"github.com/lorvane/quorate/internal/core/ledger/histories"
	"github.com/lorvane/quorate/internal/core/ledger/legacy"
	"github.com/lorvane/quorate/internal/core/ledger/resolution"
	"github.com/lorvane/quorate/internal/core/ledger/settlement"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// execution holds the components that execute one commit, with their scratch state.
type execution struct {
	*Ledger
	decoder   wire.ItemDecoder
	legacy    *legacy.Executor
	admitter  *admission.Admitter
	batches   *batches.Executor
	admin     *admin.Executor
	excluder  *exclusion.Excluder
	counter   *counting.Counter
	finalizer *finalization.Finalizer
	settler   *settlement.Settler
}

func (l *Ledger) newExecution() *execution {
	e, reader := &execution{Ledger: l}, l.newHistoryReader()
	bounds := admission.Bounds{MaxOpenTallies: l.options.MaxOpenTallies, MaxOpenClaimBytes: l.options.MaxOpenClaimBytes}
	e.legacy = legacy.NewExecutor(l.state, l.tallies, reader, l.records, l.log, l.index)
	e.admitter = admission.NewAdmitter(bounds, l.state, l.tallies, l.queue, l.policies, reader, l.rows, l.log, l.index, l.auditLog)
	resolver := resolution.NewResolver(l.state, l.queue, l.policies, reader, l.records, l.log, l.index, l.auditLog, e.admitter, e.legacy)
	e.batches = batches.NewExecutor(l.state, l.index, e.admitter, resolver)
	e.admin = admin.NewExecutor(l.state, l.tallies, l.queue, l.policies, reader, l.records, l.log, l.index, e.admitter, e.legacy)
	e.excluder = exclusion.NewExcluder(l.state, l.policies, l.records, l.auditLog, e.legacy)
	e.counter = counting.NewCounter(l.state, l.tallies, l.policies, l.records, l.index, l.auditLog, e.excluder, e.legacy)
	e.finalizer = finalization.NewFinalizer(l.state, l.policies, reader, l.records, l.log, l.index, l.auditLog)
	e.settler = settlement.NewSettler(l.state, l.tallies, l.records, l.log, l.index, l.auditLog, e.finalizer, e.legacy, l.tasks, &l.buffers)
	e.settler.ListsClosedTallies = l.listsClosedTallies
	return e
}

func (l *Ledger) newHistoryReader() *histories.Reader {
	return histories.NewReader(l.state, l.tallies, l.rows, l.log, l.index)
}

// prepareCommit runs the checks that only read the state, concurrently.
func (e *execution) prepareCommit(blocks []*block.Block) {
	verifications, submissionCount := e.batches.PlanVerifications(blocks)
	checks, itemCount := e.counter.PlanChecks(blocks)
	e.tasks.Run(append(verifications, checks...), submissionCount+itemCount)
	e.admitter.BeginCommit()
}

// collectEffects leaves ChangedCommits and SnapshotDue to the caller.
func (e *execution) collectEffects() Effects {
	return Effects{
		Admitted: e.admitter.Admitted, Receipts: append(e.batches.Receipts, e.admitter.Receipts...), VoteCosts: e.counter.VoteCosts,
		Effects: e.settler.Effects, Accusations: e.excluder.Accusations, ConflictCount: e.excluder.ConflictCount, EpochEnded: e.admin.EpochEnded,
	}
}
