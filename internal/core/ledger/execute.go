package ledger

import (
	"cmp"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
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

// Attempt is an admitted attempt with the policy that it pins.
type Attempt struct {
	Subject        claim.Digest
	AdmissionIndex uint64
	Claim          *claim.Claim
	// IsBulk is true if the ballots on live attempts take priority over this one.
	IsBulk bool
	// Facts is set even if Claim is not. It must not be modified.
	Facts  *claim.Facts
	Policy *checker.Policy
	// Ordinal is 1 if the attempt needs a first ballot, and 2 if it needs a second one.
	Ordinal      uint32
	RulesVersion uint32
	// These describe the first ballot that the ledger has counted, if Ordinal is 2.
	FirstBallotDigest      []byte
	FirstBallotIncarnation uint64
	// IsTrial is true if a learner only scores the answer, so that its rationale is not stored.
	IsTrial bool
	// IsDecided is true if the attempt already has its decision, so that the ballot is a late one.
	IsDecided bool
}

// ClientReceipt is the receipt of one batch, for the client that signed it.
type ClientReceipt struct {
	ClientKey []byte
	*wire.BatchReceipt
	// Author has ordered the batch. Cost is its refundable cost, or 0 if the client is not authorized.
	Author, Cost int
	// SignedLogSize is the size of the log that the client knew when it signed the batch.
	SignedLogSize uint64
}

// execution is the scratch state of one Execute.
type execution struct {
	*Ledger
	preparation
	effects Effects
	decoder wire.ItemDecoder
	// admissionLimits are those of the reports before this commit.
	admissionLimits admissionLimits
	// touched lists the tallies that got a vote.
	touched   []*tally
	conflicts []voteConflict
	late      lateVotes
	// successors lists the tallies that await an evaluation because they have become the first of their histories.
	successors []*tally
	// isReevaluationDue is set by a change to all tallies that the conditions may not show.
	isReevaluationDue bool
	// chargedPacks holds the numbers of the packs for which chargePackRead has recently charged.
	chargedPacks map[uint64]bool
	// hasErased asks for a snapshot, after which no replay writes the erased text again.
	hasErased bool
	// nextMembership and replacedReplica are set by the command that ends the epoch.
	nextMembership  *cluster.Membership
	replacedReplica int
}

// Execute applies the blocks of one commit, in delivery order. No content of a block causes an
// error. An error is a storage failure, after which the Ledger must not be used.
func (l *Ledger) Execute(blocks []*block.Block) (Effects, error) {
	if l.IsImporting() {
		return Effects{}, errors.New("the ledger cannot execute a commit during a state transfer")
	}
	e := &execution{Ledger: l, preparation: l.prepareCommit(blocks), admissionLimits: l.computeAdmissionLimits()}
	e.effects.VoteCosts = make([]int, len(l.state.Replicas))
	e.isReevaluationDue, l.state.IsReevaluationDue = l.state.IsReevaluationDue, false
	l.state.CommitIndex++
	l.auditLog.BeginCommit()
	e.appendUsage()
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
	if e.nextMembership != nil && !e.isMembershipChanging() {
		e.startEpoch()
	}
	if err := l.applyReports(); err != nil {
		return Effects{}, err
	}
	l.extendOverturns()
	l.auditLog.CloseOverturns()
	if err := e.advanceAdmissionQueue(); err != nil {
		return Effects{}, err
	}
	l.auditLog.AppendRejectedClaims()
	e.stampTallies()
	if err := e.finalizeCommits(); err != nil {
		return Effects{}, err
	}
	e.effects.ChangedCommits = l.index.TakeChangedCommits()
	if err := e.settleTallies(); err != nil {
		return Effects{}, err
	}
	if e.isMembershipChanging() {
		if err := e.adoptMembership(); err != nil {
			return Effects{}, err
		}
	}
	if err := l.rows.CommitBatch(); err != nil {
		return Effects{}, err
	}
	l.publisher.finishCommit()
	if err := e.assembleAccusations(); err != nil {
		return Effects{}, err
	}
	l.state.ReplayCommitCount++
	replayLimit := l.GetRules().Ledger.ComputeReplayLimit(l.openTallies.Len()+l.GetWaitingCount(), l.GetUndecidedCount())
	snapshotInterval := cmp.Or(l.options.SnapshotInterval, l.GetRules().Ledger.SnapshotInterval)
	if e.effects.EpochEnded || e.hasErased || l.state.ReplayCommitCount >= snapshotInterval || l.state.ReplayMicroseconds >= replayLimit {
		e.effects.SnapshotDue = true
		l.state.ReplayCommitCount, l.state.ReplayMicroseconds = 0, 0
	}
	return e.effects, nil
}

func (e *execution) executeBlock(delivered *block.Block) error {
	author, limits := e.state.Replicas[delivered.Author], &e.GetRules().Ledger
	e.state.ReplayMicroseconds += limits.BlockMicroseconds
	var retainedIndexes []uint32
	checkedVotes := e.checkedVotes[delivered]
	prefetchTallies(checkedVotes)
	for index, encoded := range delivered.Items {
		if author.Excluded {
			break
		}
		e.state.ReplayMicroseconds += limits.ItemMicroseconds + uint64(len(encoded))/limits.PayloadBytesPerMicrosecond
		retained, err := e.executeItem(itemPosition{delivered, index}, &checkedVotes[index])
		if err != nil {
			return err
		}
		if retained {
			retainedIndexes = append(retainedIndexes, uint32(index))
			if number, _, _ := protowire.ConsumeTag(encoded); number == wire.VoteFieldNumber {
				e.effects.VoteCosts[delivered.Author] += e.GetRules().Ordering.ComputeRefundableCost(encoded, 0, 0)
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
func (e *execution) executeItem(position itemPosition, checked *checkedVote) (retained bool, err error) {
	if e.executeCheckedVote(checked) {
		return true, nil
	}
	encoded := position.block.Items[position.index]
	if !e.isItemDecodable(encoded) {
		return false, nil
	}
	item := e.decoder.DecodeItem(e.removeUnsupportedFields(encoded))
	if item.GetRevocation() != nil && e.GetRules().Ledger.MaxRevocationsPerClient == 0 {
		return false, nil
	}
	switch kind := item.GetKind().(type) {
	case nil:
	case *wire.Item_Vote:
		if kind.Vote.GetOrdinal() == decision.LateOrdinal {
			return e.executeLateVote(position, kind.Vote)
		}
		retained = e.executeVote(position.block, position.index, kind.Vote)
	case *wire.Item_Report:
		e.executeReport(position.block, kind.Report)
	default:
		return e.executeSignedItem(e.state.Replicas[position.block.Author], position, item, len(encoded))
	}
	return retained, nil
}

// executeSignedItem executes a batch, a revocation, an accusation or an admin command, and charges the author for
// the share of the estimated time that had no effect. An author could otherwise fill every block with
// forged or replayed signatures. A client resends a batch that gets no receipt. Batches have a budget of
// their own, so that a client that uses it up cannot block the command that revokes its key.
func (e *execution) executeSignedItem(author *wire.ReplicaState, position itemPosition, item *wire.Item, byteCount int) (retained bool, err error) {
	wasted := &author.WastedDocumentMicroseconds
	if item.GetSubmissions() != nil || item.GetRevocation() != nil {
		wasted = &author.WastedMicroseconds
	} else if e.exceedsDocumentBudget(*wasted, byteCount) {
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
		retained, err = e.executeSubmissions(position, kind.Submissions)
	case *wire.Item_Accusation:
		e.executeAccusation(kind.Accusation)
	case *wire.Item_Admin:
		previousPolicy := e.policy
		if err = e.executeAdminCommand(kind.Admin); err == nil && e.policy != previousPolicy {
			err = e.storePolicy(e.policy, e.GetLogSize()-1)
		}
	case *wire.Item_Revocation:
		e.executeRevocation(kind.Revocation)
	}
	limits := &e.GetRules().Ledger
	microseconds := e.state.ReplayMicroseconds - startMicroseconds + limits.ItemMicroseconds + uint64(byteCount)/limits.PayloadBytesPerMicrosecond
	wastedCount := requestCount - min(requestCount, countEffects()-startEffectCount)
	*wasted += microseconds * wastedCount / requestCount
	return retained, err
}
