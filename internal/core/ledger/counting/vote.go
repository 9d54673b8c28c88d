package counting

import (
	"bytes"
	"crypto/sha256"

	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/exclusion"
	"github.com/lorvane/quorate/internal/core/ledger/finalization"
	"github.com/lorvane/quorate/internal/core/ledger/legacy"
	"github.com/lorvane/quorate/internal/core/ledger/policystore"
	"github.com/lorvane/quorate/internal/core/ledger/recordwriter"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// Counter executes the votes and the reports of one commit.
type Counter struct {
	state    *replicated.State
	tallies  *tally.Set
	policies *policystore.Store
	records  *recordwriter.Writer
	index    *claimindex.Index
	auditLog *auditlog.Log
	excluder *exclusion.Excluder
	legacy   *legacy.Executor

	// checkedVotes is indexed like the items of each block. It is a cache: execution computes whatever it lacks.
	checkedVotes map[*block.Block][]CheckedVote
	// Late holds the ballots for open commits.
	Late finalization.LateVotes
	// VoteCosts is indexed by author, and holds the refundable cost of the votes that were counted.
	VoteCosts []int
}

// NewCounter returns a Counter that works on the given parts of a ledger.
func NewCounter(
	state *replicated.State, tallies *tally.Set, policies *policystore.Store, records *recordwriter.Writer,
	index *claimindex.Index, auditLog *auditlog.Log, excluder *exclusion.Excluder, legacy *legacy.Executor,
) *Counter {
	return &Counter{
		state: state, tallies: tallies, policies: policies, records: records, index: index, auditLog: auditLog,
		excluder: excluder, legacy: legacy, VoteCosts: make([]int, len(state.Replicas)),
	}
}

// ExecuteCheckedVote is ExecuteVote for a prepared item. If it returns false, the item still needs execution.
func (c *Counter) ExecuteCheckedVote(checked *CheckedVote) bool {
	if checked.Tally == nil || checked.Tally.GetNeededOrdinal(int(checked.vote.Replica)) != decision.FirstOrdinal {
		return false
	}
	c.state.ObserveVote(int(checked.vote.Replica))
	c.tallies.Touch(checked.Tally)
	c.countVote(checked.Tally, checked.vote)
	c.addUsage(int(checked.vote.Replica), checked.usage)
	return true
}

// ExecuteVote adds a ballot to its tally, and reports whether it did.
func (c *Counter) ExecuteVote(delivered *block.Block, itemIndex int, vote *wire.Vote) bool {
	open := c.tallies.FindVotedTally(vote)
	if open == nil || c.state.GetRules().Voting.ExceedsUnprovenBytes(len(delivered.Items[itemIndex])) {
		return false
	}
	isSecond := vote.Ordinal == decision.SecondOrdinal
	itemDigest := sha256.Sum256(delivered.Items[itemIndex])
	if open.GetNeededOrdinal(delivered.Author) != vote.Ordinal {
		if earlier := open.FindVote(delivered.Author, isSecond); earlier != nil && earlier.ItemDigest != itemDigest {
			c.excluder.AddConflict(earlier, delivered, itemIndex)
		}
		return false
	}
	c.state.ObserveVote(delivered.Author)
	c.tallies.Touch(open)
	if isSecond {
		open.PendingRevoteMask &^= 1 << delivered.Author
		// A replica that has restarted since its first ballot can only end the wait for its second.
		first := open.FindVote(delivered.Author, false)
		if first.Incarnation != delivered.Incarnation || !bytes.Equal(first.ItemDigest[:], vote.Context) {
			return false
		}
	}
	if !open.IsValidForm(decision.ParseForm(vote)) {
		// Even an author that is not accountable for this block gets only one failed check on a tally.
		open.DiscardedMask |= 1 << delivered.Author
		c.excluder.ExcludeForFailedCheck(&open.Facts, open.Policy, replicated.ItemPosition{Block: delivered, Index: itemIndex})
		return false
	}
	c.countVote(open, c.tallies.NewVote(delivered, itemIndex, vote, itemDigest))
	c.addUsage(delivered.Author, decision.ParseUsage(vote))
	return true
}

// countVote adds a vote of the running block, which becomes the next audit log entry.
func (c *Counter) countVote(open *tally.Tally, vote tally.Vote) {
	if !vote.IsSecond {
		c.legacy.RecordTimelyVote(open, int(vote.Replica))
	}
	vote.ArchiveIndex = c.state.ArchiveSize
	open.AppendVote(vote, c.state.Membership.GetSize())
	if open.IsOpenCommit {
		c.Late.Ballots = append(c.Late.Ballots, record.LateBallot{DecisionIndex: *open.RecordIndex, Replica: int(vote.Replica), Answer: vote.GetForm()})
	}
}
