package archiver_test

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func (c *directoryCluster) changeFirstSlot(change func(*archive.Slot)) {
	replaceObject(c.t, c.buckets[0], firstIndexKey, changeIndex(c.t, func(slots map[uint64]*archive.Slot) { change(getClaimSlot(slots, 0)) }))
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
	earlier := getClaimSlot(c.openPack(0).Slots, 0).Extents
	require.Greater(t, len(earlier), 1)
	c.changeFirstSlot(func(slot *archive.Slot) { slot.Extents[len(earlier)-1].Part = "absent" })
	for range 2 {
		c.runArchiver(evictedSource{c.NewClient()}, archive.EvidenceSummary{IntactCount: claimCount - 1, LostCount: 1})
		current := getClaimSlot(c.openPack(0).Slots, 0).ListAllExtents()
		for _, extent := range earlier {
			require.True(t, slices.ContainsFunc(current, func(listed archive.Extent) bool { return bytes.Equal(listed.Key, extent.Key) }))
		}
	}
}

func TestALateVoteThatWasRemovedFromTheOnlyCopyIsLost(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 13)
	c.archiveLateVotes()
	digest := getClaimSlot(c.openPack(0).Slots, 0).LateVotesDigest
	c.rewriteFirstSlot(func(bundle *verify.AuditBundle) []*verify.AuditBundle {
		bundle.Votes = slices.DeleteFunc(bundle.Votes, func(vote verify.AuditVote) bool { return vote.Late })
		return []*verify.AuditBundle{bundle}
	})
	c.changeFirstSlot(func(slot *archive.Slot) { slot.LateVotesDigest = digest })
	c.runArchiver(evictedSource{c.NewClient()}, archive.EvidenceSummary{IntactCount: claimCount - 1, LostCount: 1})
	require.NotZero(t, getClaimSlot(c.openPack(0).Slots, 0).LostVoters)
}

// indexVersionBucket has one earlier version of the first index.
type indexVersionBucket struct {
	bucket.Bucket
	earlierIndex []byte
}

func (b indexVersionBucket) VisitEarlierVersions(_ context.Context, key string, _ int64, visit func(string, []byte)) error {
	if key == firstIndexKey {
		visit("earlier", b.earlierIndex)
	}
	return nil
}

// removeFirstRationale rewrites the first slot as if its first author had withheld its rationale, and returns the bucket with the replaced index as a version.
func (c *directoryCluster) removeFirstRationale() indexVersionBucket {
	earlierIndex, _, err := c.buckets[0].Get(c.t.Context(), firstIndexKey, archive.MaxMetadataBytes)
	require.NoError(c.t, err)
	c.rewriteFirstSlot(func(bundle *verify.AuditBundle) []*verify.AuditBundle {
		bundle.Votes[0].Rationale, bundle.Votes[0].RationaleBytes = nil, nil
		return []*verify.AuditBundle{bundle}
	})
	c.changeFirstSlot(func(slot *archive.Slot) { slot.MissingRationales = &record.BallotSet{First: 1} })
	return indexVersionBucket{c.buckets[0], earlierIndex}
}

// logWatcher calls onMatch for each line of a log that contains text.
type logWatcher struct {
	text    string
	onMatch func()
}

func (w logWatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.text)) {
		w.onMatch()
	}
	return len(line), nil
}

func TestEarlierIndexVersionRevealsARemovedRationale(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 4)
	c.archiveClaims()
	versioned := c.removeFirstRationale()
	_, err := verifyEvidence(t, c.Cluster, versioned)
	require.ErrorIs(t, err, archive.ErrRationaleRemoved)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	archiver.Run(ctx, archiver.Options{
		Config: c.Config, Source: evictedSource{c.NewClient()}, Logger: slog.New(slog.NewTextHandler(logWatcher{"restore version earlier", cancel}, nil)),
		OpenBucket: func(string) (bucket.Bucket, error) { return versioned, nil },
	})
	require.ErrorIs(t, ctx.Err(), context.Canceled)

	// An earlier version that lacks the same rationale shows that its author has withheld it.
	versioned.earlierIndex, _, err = c.buckets[0].Get(t.Context(), firstIndexKey, archive.MaxMetadataBytes)
	require.NoError(t, err)
	_, err = verifyEvidence(t, c.Cluster, versioned)
	require.NoError(t, err)

	// Without the version, the bucket equals one in which the author has withheld the rationale.
	_, err = verifyEvidence(t, c.Cluster, c.buckets[0])
	knownissue.ExpectFailure(t, "scrub-missed-altered-evidence.md", func(t testing.TB) { require.Error(t, err) })
}
