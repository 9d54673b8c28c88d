package ledger

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/admin"
	"github.com/lorvane/quorate/internal/core/ledger/admission"
	"github.com/lorvane/quorate/internal/core/ledger/batches"
	"github.com/lorvane/quorate/internal/core/ledger/counting"
	"github.com/lorvane/quorate/internal/core/ledger/exclusion"
	"github.com/lorvane/quorate/internal/core/ledger/finalization"
	"github.com/lorvane/quorate/internal/core/ledger/histories"
	"github.com/lorvane/quorate/internal/core/ledger/legacy"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/resolution"
	"github.com/lorvane/quorate/internal/core/ledger/settlement"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Effects is what one commit asks of the node.
type Effects struct {
	Admitted []*Attempt
	// Revotes lists the subjects that have asked more replicas for a second ballot; see FindRevote.
	Revotes []claim.Digest
	// Decided lists the subjects whose outcome no further ballot can change.
	Decided []claim.Digest
	// Closed lists the subjects whose tallies take no more votes.
	Closed []claim.Digest
	// ClosedTallies describes them, if SetListsClosedTallies has asked for that.
	ClosedTallies []ClosedTally
	// OpenCommits holds the record index of each subject of Closed whose commit may still take late votes.
	OpenCommits map[claim.Digest]uint64
	// ChangedCommits lists the record indexes of the open commits that have got a ballot or have closed.
	ChangedCommits []uint64
	Receipts       []ClientReceipt
	// VoteCosts is indexed by author, and holds the refundable cost of the votes that were counted.
	VoteCosts []int
	// Accusations holds the JSON evidence of vote equivocation that this node could assemble. It
	// and ConflictCount depend on the node's audit log, so they may differ between nodes.
	Accusations [][]byte
	// ConflictCount counts the conflicting votes from different incarnations, which are no evidence.
	ConflictCount int
	// SnapshotDue asks the caller for SaveSnapshot before the next Execute.
	SnapshotDue bool
	// EpochEnded means that GetMembership has changed and a new DAG starts.
	EpochEnded bool
}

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

func (l *Ledger) newHistoryReader() *histories.Reader {
	return histories.NewReader(l.state, l.tallies, l.rows, l.log, l.index)
}

func (l *Ledger) newExecution() *execution {
	e, reader := &execution{Ledger: l}, l.newHistoryReader()
	bounds := admission.Bounds{MaxOpenTallies: l.options.MaxOpenTallies, MaxOpenClaimBytes: l.options.MaxOpenClaimBytes}
	e.legacy = legacy.NewExecutor(l.state, l.tallies, reader, l.records, l.log, l.index)
	e.admitter = admission.NewAdmitter(bounds, l.state, l.tallies, l.queue, l.policies, reader, l.rows, l.log, l.index, l.auditLog, e.legacy)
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

// prepareCommit runs the checks that only read the state, concurrently.
func (e *execution) prepareCommit(blocks []*block.Block) {
	verifications, submissionCount := e.batches.PlanVerifications(blocks)
	checks, itemCount := e.counter.PlanChecks(blocks)
	e.tasks.Run(append(verifications, checks...), submissionCount+itemCount)
	e.admitter.BeginCommit()
}

// collectEffects leaves ChangedCommits and SnapshotDue to the caller.
func (e *execution) collectEffects() Effects {
	settled := &e.settler.Effects
	return Effects{
		Admitted: e.admitter.Admitted, Receipts: append(e.batches.Receipts, e.admitter.Receipts...), VoteCosts: e.counter.VoteCosts,
		Revotes: settled.Revotes, Decided: settled.Decided, Closed: settled.Closed, ClosedTallies: settled.ClosedTallies, OpenCommits: settled.OpenCommits,
		Accusations: e.excluder.Accusations, ConflictCount: e.excluder.ConflictCount, EpochEnded: e.admin.EpochEnded,
	}
}

// Execute applies the blocks of one commit, in delivery order. No content of a block causes an
// error. An error is a storage failure, after which the Ledger must not be used.
func (l *Ledger) Execute(blocks []*block.Block) (Effects, error) {
	if l.IsImporting() {
		return Effects{}, errors.New("the ledger cannot execute a commit during a state transfer")
	}
	e := l.newExecution()
	e.prepareCommit(blocks)
	e.state.NeedsReevaluation, l.state.IsReevaluationDue = l.state.IsReevaluationDue, false
	l.state.CommitIndex++
	l.auditLog.BeginCommit()
	e.counter.AppendUsage()
	for _, replica := range l.state.Replicas {
		for _, wasted := range [...]*uint64{&replica.WastedMicroseconds, &replica.WastedDocumentMicroseconds} {
			*wasted -= min(*wasted, l.GetRules().Voting.WastedMicrosecondsPerCommit)
		}
	}
	for _, delivered := range blocks {
		l.state.HighestRound = max(l.state.HighestRound, delivered.Round)
	}
	for _, delivered := range blocks {
		if err := e.executeBlock(delivered); err != nil {
			return Effects{}, err
		}
	}
	// Views read the audit log entries of the ballots that the next steps publish.
	if err := l.rows.CommitBatch(); err != nil {
		return Effects{}, err
	}
	e.admin.StartEpoch()
	if err := e.applyReports(); err != nil {
		return Effects{}, err
	}
	resolution.ExtendOverturns(l.state)
	l.auditLog.CloseOverturns()
	if err := e.admitter.AdvanceQueue(); err != nil {
		return Effects{}, err
	}
	l.auditLog.AppendRejectedClaims()
	e.settler.StampTallies(e.admitter.Admitted)
	if err := e.finalizer.FinalizeCommits(e.counter.Late); err != nil {
		return Effects{}, err
	}
	changedCommits := l.index.TakeChangedCommits()
	if err := e.settler.SettleTallies(); err != nil {
		return Effects{}, err
	}
	if e.admin.IsMembershipChanging() {
		if err := e.admin.AdoptMembership(); err != nil {
			return Effects{}, err
		}
	}
	if err := l.rows.CommitBatch(); err != nil {
		return Effects{}, err
	}
	l.publisher.FinishCommit()
	if err := e.excluder.AssembleAccusations(); err != nil {
		return Effects{}, err
	}
	effects := e.collectEffects()
	effects.ChangedCommits = changedCommits
	l.state.ReplayCommitCount++
	replayLimit := l.GetRules().Ledger.ComputeReplayLimit(l.tallies.GetOpenCount()+l.GetWaitingCount(), l.GetUndecidedCount())
	snapshotInterval := cmp.Or(l.options.SnapshotInterval, l.GetRules().Ledger.SnapshotInterval)
	if effects.EpochEnded || e.admin.HasErased || l.state.ReplayCommitCount >= snapshotInterval || l.state.ReplayMicroseconds >= replayLimit {
		effects.SnapshotDue = true
		l.state.ReplayCommitCount, l.state.ReplayMicroseconds = 0, 0
	}
	return effects, nil
}

func (e *execution) executeBlock(delivered *block.Block) error {
	author, limits := e.state.Replicas[delivered.Author], &e.GetRules().Ledger
	e.state.ReplayMicroseconds += limits.BlockMicroseconds
	var retainedIndexes []uint32
	checkedVotes := e.counter.LoadCheckedVotes(delivered)
	for index, encoded := range delivered.Items {
		if author.Excluded {
			break
		}
		e.state.ReplayMicroseconds += limits.ItemMicroseconds + uint64(len(encoded))/limits.PayloadBytesPerMicrosecond
		retained, err := e.executeItem(replicated.ItemPosition{Block: delivered, Index: index}, &checkedVotes[index])
		if err != nil {
			return err
		}
		if retained {
			retainedIndexes = append(retainedIndexes, uint32(index))
			if number, _, _ := protowire.ConsumeTag(encoded); number == wire.VoteFieldNumber {
				e.counter.VoteCosts[delivered.Author] += e.GetRules().Ordering.ComputeRefundableCost(encoded, 0, 0)
			}
		}
	}
	if retainedIndexes != nil {
		e.auditLog.AppendBlock(delivered, retainedIndexes, e.GetRules().Histories.HasErasure)
	}
	author.Watermark = max(author.Watermark, min(delivered.Watermark, e.state.AdmissionCount))
	return nil
}

// executeItem reports whether the item had an effect for which the audit log must keep it.
func (e *execution) executeItem(position replicated.ItemPosition, checked *counting.CheckedVote) (retained bool, err error) {
	if e.counter.ExecuteCheckedVote(checked) {
		return true, nil
	}
	encoded := position.Block.Items[position.Index]
	if !e.state.IsItemDecodable(encoded) {
		return false, nil
	}
	item := e.decoder.DecodeItem(e.legacy.RemoveUnsupportedFields(encoded))
	if item.GetRevocation() != nil && e.GetRules().Ledger.MaxRevocationsPerClient == 0 {
		return false, nil
	}
	switch kind := item.GetKind().(type) {
	case nil:
	case *wire.Item_Vote:
		if kind.Vote.GetOrdinal() == decision.LateOrdinal {
			return e.counter.ExecuteLateVote(position, kind.Vote)
		}
		retained = e.counter.ExecuteVote(position.Block, position.Index, kind.Vote)
	case *wire.Item_Report:
		e.counter.ExecuteReport(position.Block, kind.Report)
	default:
		return e.executeSignedItem(e.state.Replicas[position.Block.Author], position, item, len(encoded))
	}
	return retained, nil
}

// executeSignedItem executes a batch, a revocation, an accusation or an admin command, and charges the author for
// the share of the estimated time that had no effect. An author could otherwise fill every block with
// forged or replayed signatures. A client resends a batch that gets no receipt. Batches have a budget of
// their own, so that a client that uses it up cannot block the command that revokes its key.
func (e *execution) executeSignedItem(author *wire.ReplicaState, position replicated.ItemPosition, item *wire.Item, byteCount int) (retained bool, err error) {
	wasted := &author.WastedDocumentMicroseconds
	if item.GetSubmissions() != nil || item.GetRevocation() != nil {
		wasted = &author.WastedMicroseconds
	} else if e.state.ExceedsDocumentBudget(*wasted, byteCount) {
		return false, nil
	}
	if *wasted > e.GetRules().Voting.MaxWastedMicroseconds {
		return false, nil
	}
	countEffects := func() uint64 { return e.state.AdmissionCount + e.state.EnqueuedCount + e.GetLogSize() }
	startMicroseconds, startEffectCount, requestCount := e.state.ReplayMicroseconds, countEffects(), uint64(1)
	switch kind := item.Kind.(type) {
	case *wire.Item_Submissions:
		requestCount = max(1, uint64(len(kind.Submissions.GetSubmissions())))
		retained, err = e.batches.ExecuteSubmissions(position, kind.Submissions)
	case *wire.Item_Accusation:
		e.excluder.ExecuteAccusation(kind.Accusation)
	case *wire.Item_Admin:
		previousPolicy := e.policies.Current
		if err = e.admin.ExecuteCommand(kind.Admin); err == nil && e.policies.Current != previousPolicy {
			err = e.policies.Save(e.policies.Current, e.GetLogSize()-1)
		}
	case *wire.Item_Revocation:
		e.admin.ExecuteRevocation(kind.Revocation)
	}
	limits := &e.GetRules().Ledger
	microseconds := e.state.ReplayMicroseconds - startMicroseconds + limits.ItemMicroseconds + uint64(byteCount)/limits.PayloadBytesPerMicrosecond
	wastedCount := requestCount - min(requestCount, countEffects()-startEffectCount)
	*wasted += microseconds * wastedCount / requestCount
	return retained, err
}

// applyReports derives the time from the newest report of each replica. It runs once for each commit, after
// its blocks. A node that lacks the rules version that the commit has activated gets an error, and saves no
// snapshot of this commit, so a newer release replays it.
func (e *execution) applyReports() error {
	previousTimeMs := e.state.TimeMs
	e.state.AdvanceTime()
	if e.GetRules().Histories.HasFinalization && previousTimeMs != 0 {
		// A longer step is an outage or a jump of the clocks, in which no late ballot could have been ordered.
		e.state.OrderingMs += min(e.state.TimeMs-previousTimeMs, rules.MaxRecordTimeLagMilliseconds)
	}
	if e.state.RulesVersion == 1 {
		// A migrated log cannot continue under version 1, so it waits for no admin command.
		e.admin.ActivateRules(rules.InitialVersion)
	}
	return replicated.CheckRulesVersion(e.state.RulesVersion)
}
