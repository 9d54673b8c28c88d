package ledger

import (
	"fmt"
	"math/rand/v2"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// executeRandomCommits runs a workload with hot histories, retries, divergence, revotes, reports,
// expiry, pauses, a lying and a mute replica, exclusions and admin commands.
func (f *fixture) executeRandomCommits(seed uint64, commitCount int) {
	random := rand.New(rand.NewPCG(seed, 0))
	const liar, mute = 4, 12
	var admissionCounts []uint64
	for commit := range commitCount {
		items := make([][][]byte, replicaCount)
		var submissions []*wire.Submission
		for range 3 {
			claimID := fmt.Sprint("C", random.IntN(1+commit))
			if random.IntN(3) == 0 {
				claimID = fmt.Sprintf("C%d~%d", random.IntN(2), random.IntN(1+commit))
			}
			submissions = append(submissions, f.newSubmission(newClaim(claimID, 1+random.IntN(5)/4)))
		}
		proposer := random.IntN(replicaCount)
		items[proposer] = append(items[proposer], encodeBatch(f.signBatch(clientKey, submissions...)))
		if item := f.drawRareItem(random, commit); item != nil {
			items[0] = append(items[0], item)
		}
		for open := range f.tallies.Iterate {
			for replica := range mute {
				ordinal := f.GetNeededOrdinal(open.Subject, replica)
				if ordinal == 0 || random.IntN(3) != 0 {
					continue
				}
				form := approval
				form.PayoutCents += random.Int64N(1000)
				if replica == liar || random.IntN(12) == 0 {
					form = []claim.Form{denial, denial, abstention}[random.IntN(3)]
				}
				if replica == 7 && random.IntN(60) == 0 {
					form = overpayment
				}
				item := f.encodePinnedVote(open.Subject, form)
				if ordinal == decision.SecondOrdinal {
					item = f.encodeSecondBallot(open.Subject, replica, form)
				}
				items[replica] = append(items[replica], item)
			}
		}
		admissionCounts = append(admissionCounts, f.GetAdmissionCount())
		pausedReplica := commit/15%8 + 1
		report := &wire.Report{
			RevoteWatermark: admissionCounts[max(0, commit-3)], WindowWatermark: admissionCounts[max(0, commit-7)],
			UnixMilliseconds: 1_800_000_000_000 + 1000*int64(commit), MaxRulesVersion: rules.LatestVersion,
		}
		if commit%15 >= 2 {
			report.UnreachableMask = 1 << pausedReplica
		}
		if commit%15 >= 9 {
			report.AbsentMask = 1 << pausedReplica
		}
		var blocks []*block.Block
		for author := range replicaCount {
			if author != pausedReplica {
				watermark := admissionCounts[max(0, commit-9)]
				blocks = append(blocks, f.signDraft(block.Draft{Round: f.round, Author: author, Watermark: watermark, Items: append(items[author], encodeReportItem(report))}))
			}
		}
		f.round += 4
		f.executeCommit(blocks...)
	}
}

func (f *fixture) drawRareItem(random *rand.Rand, commit int) []byte {
	var command record.AdminCommand
	switch random.IntN(40) {
	case 0:
		return encodeAccusation(f.newBlockEquivocation(10, f.round, 0))
	case 1, 2:
		command = record.AdminCommand{Action: record.ActionReinstateReplica, Replica: 7 + 3*random.IntN(2)}
	case 3:
		command = record.AdminCommand{Action: record.ActionSetPolicy, Policy: editDefaultPolicy(`"minimum_cents":100`, fmt.Sprint(`"minimum_cents":`, commit))}
	default:
		return nil
	}
	command.Sequence = f.state.AdminSequence + 1
	return f.encodeCommand(adminKey, command)
}
