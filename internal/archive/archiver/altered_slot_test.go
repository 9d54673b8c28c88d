package archiver_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/verify"
)

func (c *directoryCluster) changeFirstSlot(change func(*archive.Slot)) {
	replaceObject(c.t, c.buckets[0], firstIndexKey, changeIndex(c.t, func(slots map[uint64]*archive.Slot) { change(slots[0]) }))
}

func TestABallotMaskThatNamesAnAbsentReplicaIsRepairedWithoutALoss(t *testing.T) {
	c := startDirectoryCluster(t, 1, 4)
	c.StopNode(3)
	c.archiveClaims()
	addBallot := func(slot *archive.Slot) { slot.Ballots.First |= 1 << 3 }
	c.changeFirstSlot(addBallot)
	c.runArchiver(c.NewClient(), allIntact)
	c.changeFirstSlot(addBallot)
	c.runArchiver(evictedSource{c.NewClient()}, allIntact)
}

func TestABallotMaskThatNamesNoReplicaIsRepairedWithoutADigest(t *testing.T) {
	c := startDirectoryCluster(t, 1, 4)
	c.archiveClaims()
	c.changeFirstSlot(func(slot *archive.Slot) {
		slot.Ballots.First, slot.LateVotesDigest = slot.Ballots.First|1<<4, claim.Digest{}
	})
	c.runArchiver(evictedSource{c.NewClient()}, allIntact)
}

func TestALateVoteThatWasRemovedFromTheOnlyCopyIsLost(t *testing.T) {
	c := startDirectoryCluster(t, 1, 13)
	c.archiveLateVotes()
	digest := c.openPack(0).Slots[0].LateVotesDigest
	c.rewriteFirstSlot(0, func(bundle *verify.AuditBundle) []*verify.AuditBundle {
		bundle.Votes = slices.DeleteFunc(bundle.Votes, func(vote verify.AuditVote) bool { return vote.Late })
		return []*verify.AuditBundle{bundle}
	})
	c.changeFirstSlot(func(slot *archive.Slot) { slot.LateVotesDigest = digest })
	c.runArchiver(evictedSource{c.NewClient()}, archive.EvidenceSummary{IntactCount: claimCount - 1, LostCount: 1})
	require.NotZero(t, c.openPack(0).Slots[0].LostVoters)
}
