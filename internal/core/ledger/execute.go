package ledger

import (
	"errors"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Effects is what one commit asks of the node.
type Effects struct {
	Admitted []*Attempt
	// Decided lists the subjects whose outcome no further ballot can change.
	Decided []claim.Digest
	// Closed lists the subjects whose tallies take no more votes.
	Closed   []claim.Digest
	Receipts []ClientReceipt
	// Accusations holds the JSON evidence of vote equivocation that this node could assemble. It
	// and ConflictCount depend on the node's archive, so they may differ between nodes.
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
	Policy         *checker.Policy
	// Ordinal is 1 if the attempt needs a first ballot, and 2 if it needs a second one.
	Ordinal uint32
}

// ClientReceipt is the receipt of one batch, for the client that signed it.
type ClientReceipt struct {
	ClientKey []byte
	*wire.BatchReceipt
}

// Estimated replay costs. They make the snapshot interval a function of the commits alone.
const (
	maxReplayMicroseconds = 2_000_000
	// Each open tally extends the interval, so that a claim pays for encoding at most two tallies.
	openTallyMicroseconds      = 80
	blockMicroseconds          = 10
	itemMicroseconds           = 8
	submissionMicroseconds     = 40
	signatureMicroseconds      = 70
	payloadBytesPerMicrosecond = 200
)

// A block could hold a second's worth of forged or replayed signatures. Once maxWastedChecks of its
// signature checks have had no effect, only its votes are executed; a client resends a batch that
// gets no receipt.
const (
	maxWastedChecks       = 128
	falseAccusationWeight = 16
)

// execution is the scratch state of one Execute.
type execution struct {
	*Ledger
	effects Effects
	// touched lists the tallies that got a vote.
	touched   []*tally
	conflicts []voteConflict
	// wastedCheckCount is for the current block.
	wastedCheckCount int
	// isReevaluationDue is set by a change to all tallies that the conditions may not show.
	isReevaluationDue bool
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
	e := &execution{Ledger: l}
	l.state.CommitIndex++
	l.observeBlocks(blocks)
	for _, delivered := range blocks {
		if err := e.executeBlock(delivered); err != nil {
			return Effects{}, err
		}
	}
	if e.nextMembership != nil {
		e.startEpoch()
	}
	if err := e.settleTallies(); err != nil {
		return Effects{}, err
	}
	if err := l.commitBatch(); err != nil {
		return Effects{}, err
	}
	if err := e.assembleAccusations(); err != nil {
		return Effects{}, err
	}
	l.state.ReplayCommitCount++
	replayLimit := max(maxReplayMicroseconds, openTallyMicroseconds*uint64(l.openTallies.Len()))
	if e.effects.EpochEnded || l.state.ReplayCommitCount >= l.options.SnapshotInterval || l.state.ReplayMicroseconds >= replayLimit {
		e.effects.SnapshotDue = true
		l.state.ReplayCommitCount, l.state.ReplayMicroseconds = 0, 0
	}
	return e.effects, nil
}

func (e *execution) executeBlock(delivered *block.Block) error {
	author := e.state.Replicas[delivered.Author]
	e.state.ReplayMicroseconds += blockMicroseconds
	var retainedIndexes []uint32
	e.wastedCheckCount = 0
	reused := &wire.Item_Vote{Vote: &wire.Vote{}}
	for index, encoded := range delivered.Items {
		if author.Excluded {
			break
		}
		if index%warmedItemCount == 0 {
			e.warmTallies(delivered.Items[index:])
		}
		e.state.ReplayMicroseconds += itemMicroseconds + uint64(len(encoded)/payloadBytesPerMicrosecond)
		// Decoding into a reused vote saves three allocations. An item of no kind keeps the empty vote.
		*reused.Vote = wire.Vote{ReasonCodes: reused.Vote.ReasonCodes[:0]}
		item := wire.Item{Kind: reused}
		if !IsItemDecodable(encoded) || item.UnmarshalVTUnsafe(encoded) != nil {
			continue
		}
		if item.GetVote() == nil && e.wastedCheckCount >= maxWastedChecks {
			continue
		}
		var retained bool
		var err error
		switch kind := item.Kind.(type) {
		case *wire.Item_Vote:
			retained = e.executeVote(delivered, index, kind.Vote)
		case *wire.Item_Submissions:
			retained, err = e.executeSubmissions(index, kind.Submissions)
		case *wire.Item_Accusation:
			if !e.executeAccusation(kind.Accusation) {
				e.wastedCheckCount += falseAccusationWeight
			}
		case *wire.Item_Admin:
			e.executeAdminCommand(kind.Admin)
		}
		if err != nil {
			return err
		}
		if retained {
			retainedIndexes = append(retainedIndexes, uint32(index))
		}
	}
	if retainedIndexes != nil {
		e.archiveBlock(delivered, retainedIndexes)
	}
	// The watermark of an excluded author counts. Consensus still uses its blocks, so ignoring it
	// could stop expiry while commits continue, and a quorum of watermarks has an honest majority.
	author.Watermark = max(author.Watermark, min(delivered.Watermark, e.state.AdmissionCount))
	// A batch for the whole commit would outgrow the CPU cache.
	return e.commitBatch()
}
