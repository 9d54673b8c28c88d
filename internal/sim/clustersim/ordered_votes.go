package clustersim

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// This file reads the signed votes from the commits of consensus, so that payments are judged without the ledger's summaries of them.

// executedCommit is the input of one execution, with the ledger's position before it.
type executedCommit struct {
	commitIndex, logSize uint64
	blocks               []*block.Block
}

type orderedVote struct {
	replica int
	verdict claim.Verdict
	isLate  bool
	// logSize is that before the vote's commit, so the vote can bear on the records from that index.
	logSize uint64
}

// indexVotes follows the executions of m once they are durable.
func (s *simulation) indexVotes(m *machine) {
	for _, commit := range m.executedCommits {
		if s.log.indexedCommits[commit.commitIndex] {
			continue
		}
		s.log.indexedCommits[commit.commitIndex], s.log.commitStarts[commit.logSize] = true, true
		for _, delivered := range commit.blocks {
			for _, encoded := range delivered.Items {
				var item wire.Item
				if item.UnmarshalVT(encoded) == nil && item.GetVote() != nil {
					vote := item.GetVote()
					s.log.votes[string(vote.Subject)] = append(s.log.votes[string(vote.Subject)],
						orderedVote{delivered.Author, claim.Verdict(vote.Verdict), vote.Ordinal == decision.LateOrdinal, commit.logSize})
				}
			}
		}
	}
	m.executedCommits = nil
}

// listVotes returns the votes of replica on submitted that consensus has ordered up to the commit of the record at recordIndex.
func (s *simulation) listVotes(submitted *submission, replica int, recordIndex uint64) []orderedVote {
	return slices.DeleteFunc(slices.Clone(s.log.votes[string(submitted.subject[:])]), func(vote orderedVote) bool {
		return vote.replica != replica || vote.logSize > recordIndex
	})
}

func hasVerdict(votes []orderedVote, verdict claim.Verdict) bool {
	return slices.ContainsFunc(votes, func(vote orderedVote) bool { return vote.verdict == verdict })
}
