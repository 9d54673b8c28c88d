package ledger

import (
	"crypto/sha256"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// preparation holds the results of the checks that can run concurrently before a commit executes,
// because they only read the state. It is a cache: execution computes whatever it lacks.
type preparation struct {
	verifications batchVerifications
	// checkedVotes is indexed like the items of each block.
	checkedVotes map[*block.Block][]checkedVote
}

// checkedVote is a first ballot whose form has passed the checker of its tally, or the zero value.
type checkedVote struct {
	tally *tally
	vote  countedVote
	usage decision.Usage
}

func (l *Ledger) prepareCommit(blocks []*block.Block) preparation {
	prepared := preparation{verifications: l.selectVerifications(blocks), checkedVotes: make(map[*block.Block][]checkedVote, len(blocks))}
	var tasks []func()
	elementCount := 0
	for _, verification := range prepared.verifications {
		elementCount += len(verification.batch.Submissions)
		tasks = append(tasks, func() { verification.result = l.verifyBatch(verification.batch) })
	}
	for _, delivered := range blocks {
		results := make([]checkedVote, len(delivered.Items))
		prepared.checkedVotes[delivered] = results
		elementCount += len(results)
		for first := 0; first < len(results) && !l.IsExcluded(delivered.Author); first += elementsPerTask {
			tasks = append(tasks, func() { l.checkVotes(delivered, first, results[first:min(first+elementsPerTask, len(results))]) })
		}
	}
	l.runTasks(tasks, elementCount)
	return prepared
}

// checkVotes fills results for the items of delivered from firstIndex.
func (l *Ledger) checkVotes(delivered *block.Block, firstIndex int, results []checkedVote) {
	decoder, authorBit := &wire.ItemDecoder{}, uint64(1)<<delivered.Author
	l.prefetchVotedTallies(delivered.Items[firstIndex:][:len(results)])
	for offset := range results {
		encoded := delivered.Items[firstIndex+offset]
		if number, _, _ := protowire.ConsumeTag(encoded); number != wire.VoteFieldNumber || !l.isItemDecodable(encoded) {
			continue
		}
		vote := decoder.DecodeItem(encoded).GetVote()
		open := l.findVotedTally(vote)
		// checkedMask keeps an author that repeats a vote from running the checker more than once here.
		if open == nil || vote.Ordinal != decision.FirstOrdinal || open.checkedMask.Or(authorBit)&authorBit != 0 || !open.isValidForm(decision.ParseForm(vote)) {
			continue
		}
		results[offset] = checkedVote{open, l.newCountedVote(itemPosition{delivered, firstIndex + offset}, vote, sha256.Sum256(encoded)), decision.ParseUsage(vote)}
	}
}
