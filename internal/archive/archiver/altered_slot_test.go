package archiver_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/verify"
)

func (c *directoryCluster) changeFirstSlot(change func(*archive.Slot)) {
	replaceObject(c.t, c.buckets[0], firstIndexKey, changeIndex(c.t, func(slots map[uint64]*archive.Slot) { change(slots[0]) }))
}

func TestABallotMaskThatNamesAnAbsentReplicaIsRepairedWithoutALoss(t *testing.T) {
	selection.SkipUnlessSelected(t)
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
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 4)
	c.archiveClaims()
	c.changeFirstSlot(func(slot *archive.Slot) {
		slot.Ballots.First, slot.LateVotesDigest = slot.Ballots.First|1<<4, claim.Digest{}
	})
	c.runArchiver(evictedSource{c.NewClient()}, allIntact)
}

// An earlier version of the index with a key that the current one lacks would outlive the erasure of any other claim in it.
func TestASlotThatHasLostOneExtentKeepsTheKeysOfAll(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 13)
	c.archiveLateVotes()
	earlier := c.openPack(0).Slots[0].Extents
	require.Greater(t, len(earlier), 1)
	c.changeFirstSlot(func(slot *archive.Slot) { slot.Extents[len(earlier)-1].Part = "absent" })
	for range 2 {
		c.runArchiver(evictedSource{c.NewClient()}, archive.EvidenceSummary{IntactCount: claimCount - 1, LostCount: 1})
		current := c.openPack(0).Slots[0].ListAllExtents()
		for _, extent := range earlier {
			require.True(t, slices.ContainsFunc(current, func(listed archive.Extent) bool { return bytes.Equal(listed.Key, extent.Key) }))
		}
	}
}

func TestALateVoteThatWasRemovedFromTheOnlyCopyIsLost(t *testing.T) {
	selection.SkipUnlessSelected(t)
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
