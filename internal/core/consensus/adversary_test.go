package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
)

// Replicas 0, 3, 6 and 9 omit every leader that they can, and reach two honest replicas late, so
// that no leader has a quorum of supporters. In the back-off they miss each timeout narrowly.
func TestForcedBackoffPausesCommitsBriefly(t *testing.T) {
	t.Parallel()
	isByzantine := func(replica int) bool { return replica%3 == 0 && replica < 12 }
	network := newLoadedNetwork()
	observer := network.nodes[12].core
	network.editProposal = func(author int, proposal *Proposal) {
		leader := observer.config.GetLeader(proposal.Round - 1)
		firstIndex := slices.IndexFunc(proposal.Parents, func(parent block.Reference) bool { return parent.Round == proposal.Round-1 })
		if isByzantine(author) && leader != author && len(proposal.Parents)-firstIndex > observer.quorum {
			proposal.Parents = slices.DeleteFunc(proposal.Parents, func(parent block.Reference) bool {
				return parent.Round == proposal.Round-1 && parent.Author == leader
			})
		}
	}
	getHonestDelay := network.getDelay
	network.getDelay = func(sender, receiver int, sent *block.Block) time.Duration {
		switch {
		case !isByzantine(sender):
		case isByzantine(receiver):
			return 0
		case observer.config.GetLeader(sent.Round) == sender && observer.computeBackoffLevel() > 0:
			return observer.GetLeaderTimeout() + time.Duration(receiver%2)*20*time.Millisecond
		case receiver == 4 || receiver == 10:
			return fetchDelay + 6*time.Millisecond
		}
		return getHonestDelay(sender, receiver, sent)
	}
	commitCount, longestPause := network.measureCommits(20 * time.Second)
	t.Logf("%d commits, pause %v", commitCount, longestPause)
	require.Positive(t, network.countTimeouts())
	require.Less(t, longestPause, 2500*time.Millisecond)
}

// Replicas 0 to 2 each connect to a third of the honest replicas. In turn they withhold a block
// until their third has waited for the whole grace period, which adds to the others' round delay.
func TestGracePeriodsDoNotAccumulate(t *testing.T) {
	t.Parallel()
	const firstHonest = 4
	network := newLoadedNetwork()
	network.getDelay = func(int, int, *block.Block) time.Duration {
		return network.drawDuration(30*time.Millisecond, 50*time.Millisecond)
	}
	for byzantine := range firstHonest {
		network.nodes[byzantine].resumeTime = time.Hour
		for index := firstHonest; index < 13; index++ {
			network.nodes[index].core.SetConnected(byzantine, byzantine == index%3)
		}
	}
	runAttack := func(duration time.Duration) {
		for range duration / time.Millisecond {
			network.runFor(time.Millisecond)
			for index := firstHonest; index < 13; index++ {
				core, author := network.nodes[index].core, index%3
				round := core.dag.quorumRound
				if core.pacemaker.latestRounds[author] < round && (int(round%3) != author || core.proposer.proposedRound > round) {
					signed := newTestBlock(round, author, 0, listTestParents(round-1, 0, 4, 5, 6, 7, 8, 9, 10, 11, 12))
					network.blocks[signed.Reference] = signed
					core.AddBlock(network.now, author, signed)
					network.stepNode(index)
				}
			}
		}
	}
	runAttack(time.Minute)
	firstRound := network.nodes[12].core.GetHighestRound()
	runAttack(10 * time.Second)
	roundTime := 10 * time.Second / time.Duration(network.nodes[12].core.GetHighestRound()-firstRound)
	t.Logf("round time %v", roundTime)
	require.Less(t, roundTime, 200*time.Millisecond)
}
