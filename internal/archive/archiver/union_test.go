package archiver_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const claimCount = 5

var allIntact = archive.EvidenceSummary{IntactCount: claimCount}

// directoryCluster archives to directories, which a test can copy and damage.
type directoryCluster struct {
	*testcluster.Cluster
	t           *testing.T
	directories []string
	buckets     []bucket.Bucket
}

func startDirectoryCluster(t *testing.T, bucketCount, nodeCount int) *directoryCluster {
	t.Parallel()
	c := &directoryCluster{t: t}
	var urls []string
	for range bucketCount {
		directory := t.TempDir()
		objects, err := bucket.Open("file://" + directory)
		require.NoError(t, err)
		c.directories, c.buckets, urls = append(c.directories, directory), append(c.buckets, objects), append(urls, "file://"+directory)
	}
	c.Cluster = testcluster.Start(t, testcluster.Options{
		NodeCount: nodeCount, Expiry: 10 * time.Second, ConfigureCluster: func(config *cluster.Config) { config.Archives = urls },
	})
	return c
}

// runArchiver archives from source until every bucket has expected.
func (c *directoryCluster) runArchiver(source archiver.Source, expected archive.EvidenceSummary) {
	c.t.Helper()
	stop := startArchiverOf(c.t, c.Cluster, source)
	defer stop()
	for _, objects := range c.buckets {
		waitUntilComplete(c.t, c.Cluster, objects, expected)
	}
}

func (c *directoryCluster) archiveClaims() {
	submitClaims(c.t, c.Cluster, 0, claimCount)
	c.runArchiver(c.NewClient(), allIntact)
}

// backUpDirectory returns a function that gives the first bucket its current content again.
func (c *directoryCluster) backUpDirectory() (restore func()) {
	backup := c.t.TempDir()
	require.NoError(c.t, os.CopyFS(backup, os.DirFS(c.directories[0])))
	return func() {
		require.NoError(c.t, os.RemoveAll(c.directories[0]))
		require.NoError(c.t, os.CopyFS(c.directories[0], os.DirFS(backup)))
	}
}

func (c *directoryCluster) openPack(bucketIndex int) *archive.Pack {
	pack, err := archive.NewEvidenceReader(c.buckets[bucketIndex], 0).OpenPack(c.t.Context(), 0)
	require.NoError(c.t, err)
	return pack
}

func (c *directoryCluster) openView(bucketIndex int) *archive.View {
	view, err := archive.OpenNewestView(c.t.Context(), c.buckets[bucketIndex], c.Config, 0)
	require.NoError(c.t, err)
	return view
}

// moveParts removes the parts of the first pack of the first bucket, and returns a function that brings them back.
func (c *directoryCluster) moveParts() (restore func()) {
	parts, moved := filepath.Join(c.directories[0], "committee-0/evidence/000"), filepath.Join(c.t.TempDir(), "parts")
	require.NoError(c.t, os.Rename(parts, moved))
	return func() { require.NoError(c.t, os.CopyFS(parts, os.DirFS(moved))) }
}

// rewriteFirstSlot gives the first claim the extents that change derives from its bundle, in a slot without the members of later releases.
func (c *directoryCluster) rewriteFirstSlot(change func(*verify.AuditBundle) []*verify.AuditBundle) {
	pack := c.openPack(0)
	index := getClaimIndex(pack.Slots, 0)
	event, err := c.openView(0).ReadRecord(c.t.Context(), index)
	require.NoError(c.t, err)
	bundle, err := pack.ReadAudit(c.t.Context(), index, event.Certificate.Record)
	require.NoError(c.t, err)
	var (
		part    []byte
		extents []archive.Extent
	)
	for _, content := range change(bundle) {
		extent := archive.Extent{Part: "rewritten", Offset: int64(len(part))}
		part, extent.Key, _, err = new(archive.Compressor).AppendExtent(part, content)
		require.NoError(c.t, err)
		extent.Length = int64(len(part)) - extent.Offset
		extents = append(extents, extent)
	}
	require.NoError(c.t, c.buckets[0].Put(c.t.Context(), pack.GetPartKey("rewritten"), part, bucket.Absent))
	replaceObject(c.t, c.buckets[0], firstIndexKey, changeIndex(c.t, func(slots map[uint64]*archive.Slot) {
		slots[index] = &archive.Slot{RecordHash: slots[index].RecordHash, Ballots: slots[index].Ballots, Extents: extents}
	}))
}

// shardlessSource is a cluster whose nodes have their claims and votes, but no shard of a rationale.
type shardlessSource struct{ *client.Client }

func (s shardlessSource) NewRationaleReader(committee, _ int, _ client.SegmentDecoder, splitSegment client.SegmentSplitter) *client.RationaleReader {
	return s.Client.NewRationaleReader(committee, 0, func([]byte, func(uint64, [sha256.Size]byte) ([]byte, error)) ([][]byte, error) { return nil, nil }, splitSegment)
}

// withoutRationales is the summary of claimCount claims of four nodes that lack every rationale.
var withoutRationales = archive.EvidenceSummary{LostCount: claimCount, MissingRationaleCount: 4 * claimCount}

// archiveClaimsToSecondBucket leaves the first bucket with one claim and the cursors of that time.
func (c *directoryCluster) archiveClaimsToSecondBucket() {
	submitClaims(c.t, c.Cluster, 0, 1)
	c.runArchiver(c.NewClient(), archive.EvidenceSummary{IntactCount: 1})
	restore := c.backUpDirectory()
	c.archiveClaims()
	restore()
}

func TestAStaleBucketGainsTheRationalesOfTheOther(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 2, 4)
	c.archiveClaimsToSecondBucket()
	c.runArchiver(shardlessSource{c.NewClient()}, allIntact)
}

// archiveLateVotes archives commits that lack the ballots of the first and the last replica, and then that of the last.
// restore returns the first bucket to the time between.
func (c *directoryCluster) archiveLateVotes() (restore func()) {
	lastNode := len(c.Nodes) - 1
	c.StopNode(0)
	c.StopNode(lastNode)
	c.archiveClaims()
	restore = c.backUpDirectory()
	c.StartNode(lastNode)
	stop := startArchiver(c.t, c.Cluster)
	defer stop()
	for _, objects := range c.buckets {
		require.Eventually(c.t, func() bool { return countArchivedVotes(c.t, c.Cluster, objects) == lastNode*claimCount }, time.Minute, 100*time.Millisecond)
		waitUntilComplete(c.t, c.Cluster, objects, allIntact)
	}
	return restore
}

func TestAStaleBucketGainsTheLateVotesOfTheOther(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 2, 13)
	c.archiveLateVotes()()
	c.runArchiver(evictedSource{c.NewClient()}, allIntact)
	require.Equal(t, 12*claimCount, countArchivedVotes(t, c.Cluster, c.buckets[0]))
}

func TestACopiedSlotKeepsItsLostVoters(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 2, 13)
	c.archiveLateVotes()()
	require.NoError(t, os.RemoveAll(c.directories[1]))
	require.NoError(t, os.CopyFS(c.directories[1], os.DirFS(c.directories[0])))
	require.NoError(t, os.Remove(filepath.Join(c.directories[1], "committee-0/identity.json")))
	lost := archive.EvidenceSummary{LostCount: claimCount}
	c.runArchiver(evictedSource{c.NewClient()}, lost)
	c.moveParts()
	c.runArchiver(evictedSource{c.NewClient()}, lost)
	c.runArchiver(c.NewClient(), allIntact)
}

func TestAForgedLateVoteIsReportedAndReplaced(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 13)
	c.archiveLateVotes()
	c.rewriteFirstSlot(func(bundle *verify.AuditBundle) []*verify.AuditBundle {
		var item wire.Item
		require.NoError(t, item.UnmarshalVT(bundle.Votes[11].Proof.Item))
		item.GetVote().PayoutCents++
		membership, err := c.Config.NewMembership(0)
		require.NoError(t, err)
		signed := block.Sign(block.Draft{Round: 1, Author: 12, Items: [][]byte{wire.Encode(&item)}}, membership, c.Nodes[12].Key)
		bundle.Votes[11], err = evidence.NewAuditVote(evidence.NewVoteProof(signed.Header, signed.Items, 0), true)
		require.NoError(t, err)
		return []*verify.AuditBundle{bundle}
	})
	_, err := verifyEvidence(t, c.Cluster, c.buckets[0])
	require.ErrorIs(t, err, archive.ErrIncomplete)
	c.runArchiver(evictedSource{c.NewClient()}, archive.EvidenceSummary{IntactCount: claimCount - 1, LostCount: 1, MissingRationaleCount: 1})
	c.runArchiver(c.NewClient(), allIntact)
}

func TestADamagedPolicyIsRepairedByItself(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 4)
	c.archiveClaims()
	stop := startArchiver(t, c.Cluster)
	require.Eventually(t, func() bool { return countArchivedVotes(t, c.Cluster, c.buckets[0]) == len(c.Nodes)*claimCount }, time.Minute, 100*time.Millisecond)
	stop()
	before := c.openPack(0)
	policyKey := archive.GetPolicyKey(0, before.Policies[0])
	require.NoError(t, c.buckets[0].Delete(t.Context(), policyKey))
	c.runArchiver(shardlessSource{c.NewClient()}, allIntact)
	replaceObject(t, c.buckets[0], policyKey, func([]byte) []byte { return []byte("{}") })
	c.runArchiver(shardlessSource{c.NewClient()}, allIntact)
	after := c.openPack(0)
	// The finalization of a commit that has awaited a ballot may be archived after that ballot.
	maps.DeleteFunc(after.Slots, func(index uint64, slot *archive.Slot) bool {
		return before.Slots[index] == nil && slot.Absence == archive.NotApplicable
	})
	require.Equal(t, before.Index, after.Index)
}

func TestRationalesThatTheNodesRegainAreArchived(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 4)
	submitClaims(t, c.Cluster, 0, claimCount)
	c.runArchiver(shardlessSource{c.NewClient()}, withoutRationales)
	c.runArchiver(c.NewClient(), allIntact)
}

func TestAPoorerRepairKeepsTheKeysOfTheMissingPart(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 4)
	c.archiveClaims()
	restore := c.moveParts()
	c.runArchiver(shardlessSource{c.NewClient()}, withoutRationales)
	restore()
	c.runArchiver(evictedSource{c.NewClient()}, allIntact)
}

func TestTheScrubRepairsAlteredContentFromTheOtherBucket(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 2, 4)
	c.archiveClaims()
	pack := c.openPack(0)
	replaceObject(t, c.buckets[0], pack.GetPartKey(getClaimSlot(pack.Slots, 0).Extents[0].Part), func(content []byte) []byte { return content[:10] })
	c.runArchiver(evictedSource{c.NewClient()}, allIntact)

	c.rewriteFirstSlot(func(bundle *verify.AuditBundle) []*verify.AuditBundle {
		bundle.Votes[0].Rationale = nil
		return []*verify.AuditBundle{bundle}
	})
	require.ErrorIs(t, c.openView(0).VerifyCovers(t.Context(), claimCount, c.buckets[1]), archive.ErrIncomplete)
	require.NoError(t, c.openView(1).VerifyCovers(t.Context(), claimCount, c.buckets[0]))
	c.runArchiver(evictedSource{c.NewClient()}, allIntact)
	require.NoError(t, c.openView(0).VerifyCovers(t.Context(), claimCount, c.buckets[1]))
}

func TestAnOversizedSlotFailsOnlyItselfAndIsRewritten(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 4)
	c.archiveClaims()
	replaceObject(t, c.buckets[0], firstIndexKey, changeIndex(t, func(slots map[uint64]*archive.Slot) {
		unreadable := archive.Extent{Part: "absent", Length: 40 << 20, Key: make([]byte, 32)}
		slot := getClaimSlot(slots, 0)
		slot.Extents, slot.MissingRationales = append(slot.Extents, unreadable, unreadable, unreadable), nil
	}))
	index := getClaimIndex(c.openPack(0).Slots, 1)
	event, err := c.openView(0).ReadRecord(t.Context(), index)
	require.NoError(t, err)
	_, err = c.openPack(0).ReadAudit(t.Context(), index, event.Certificate.Record)
	require.NoError(t, err)
	c.runArchiver(evictedSource{c.NewClient()}, allIntact)
}

func TestACorruptIndexStopsNoCursorAndIsReplacedOnlyInFull(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 4)
	submitClaims(t, c.Cluster, 0, archive.BundleSize)
	c.runArchiver(c.NewClient(), archive.EvidenceSummary{IntactCount: archive.BundleSize})
	replaceObject(t, c.buckets[0], firstIndexKey, func(content []byte) []byte { return content[:len(content)/2] })
	_, err := openAdmin(t, c.Cluster).ChangeHistory(t.Context(), record.ActionEraseHistory, testcluster.NewClaim(0).ID)
	require.NoError(t, err)
	submitClaims(t, c.Cluster, archive.BundleSize, claimCount)
	stop := startArchiverOf(t, c.Cluster, shardlessSource{c.NewClient()})
	require.Eventually(t, func() bool {
		next, _ := archive.ReadCursor(t.Context(), c.buckets[0], 0, 0, archive.CompleteCursor)
		return next > archive.BundleSize+claimCount
	}, time.Minute, 100*time.Millisecond)
	stop()
	_, err = verifyEvidence(t, c.Cluster, c.buckets[0])
	require.ErrorIs(t, err, archive.ErrCorrupt)
	c.runArchiver(c.NewClient(), archive.EvidenceSummary{IntactCount: archive.BundleSize + claimCount - 1, ErasedCount: 1})
}

// conflictingBucket reports a conflict for the first part, and does not store it.
type conflictingBucket struct {
	bucket.Bucket
	refusedKey *atomic.Pointer[string]
	t          *testing.T
}

func (b conflictingBucket) Put(ctx context.Context, key string, content []byte, expected bucket.Version) error {
	if strings.Contains(key, "/evidence/000/") && b.refusedKey.CompareAndSwap(nil, &key) {
		return bucket.ErrConflict
	}
	if refused := b.refusedKey.Load(); key == firstIndexKey && refused != nil && strings.Contains(string(content), filepath.Base(*refused)) {
		b.t.Errorf("the index refers to %s, which was never stored", *refused)
	}
	return b.Bucket.Put(ctx, key, content, expected)
}

func TestAConflictIsNoProofThatAPartExists(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 1, 4)
	submitClaims(t, c.Cluster, 0, claimCount)
	var refusedKey atomic.Pointer[string]
	startArchiverWith(t, archiver.Options{Config: c.Config, Source: c.NewClient(), OpenBucket: func(url string) (bucket.Bucket, error) {
		objects, err := bucket.Open(url)
		return conflictingBucket{objects, &refusedKey, t}, err
	}})
	waitUntilComplete(t, c.Cluster, c.buckets[0], allIntact)
	require.NotNil(t, refusedKey.Load())
}

func TestNoLossIsRecordedWhileTheOtherBucketFails(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startDirectoryCluster(t, 2, 4)
	c.archiveClaimsToSecondBucket()
	var failureCount atomic.Int32
	stop := startArchiverWith(t, archiver.Options{Config: c.Config, Source: evictedSource{c.NewClient()}, OpenBucket: func(url string) (bucket.Bucket, error) {
		if url == c.Config.Archives[1] {
			failureCount.Add(1)
			return nil, errors.New("the bucket is down")
		}
		return bucket.Open(url)
	}})
	require.Eventually(t, func() bool {
		next, _ := archive.ReadCursor(t.Context(), c.buckets[0], 0, 0, archive.RecentCursor)
		return next >= claimCount && failureCount.Load() > 6
	}, time.Minute, 100*time.Millisecond)
	stop()
	// A ballot that follows its commit adds a finalization, whose slot needs no source.
	slots := c.openPack(0).Slots
	maps.DeleteFunc(slots, func(_ uint64, slot *archive.Slot) bool { return slot.Absence == archive.NotApplicable })
	require.Len(t, slots, 1)
	c.runArchiver(evictedSource{c.NewClient()}, allIntact)
}

// gatedModel answers no call while isClosed is set.
type gatedModel struct {
	model.Model
	isClosed *atomic.Bool
}

func (m gatedModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	for m.isClosed.Load() {
		if !delay.Sleep(ctx, 50*time.Millisecond) {
			return model.Reply{}, ctx.Err()
		}
	}
	return m.Model.Ask(ctx, call)
}

func TestTheFirstVotesOfAnAbortedAmendmentBringItsHistoryContext(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	var isClosed atomic.Bool
	c, objects := startCluster(t, testcluster.Options{Expiry: 2 * time.Second, ConfigureNode: func(_ int, options *node.Options) {
		options.Model = gatedModel{options.Model, &isClosed}
	}})
	startArchiver(t, c)
	submitClaims(t, c, 0, 1)
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{IntactCount: 1})
	isClosed.Store(true)
	amendment := testcluster.NewClaim(0)
	amendment.ID += "~1"
	_, err := c.NewClient().Decide(t.Context(), amendment)
	require.NoError(t, err)
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{IntactCount: 2})
	require.Equal(t, 4, countArchivedVotes(t, c, objects))
	isClosed.Store(false)
	require.Eventually(t, func() bool { return countArchivedVotes(t, c, objects) == 8 }, time.Minute, 100*time.Millisecond)
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{IntactCount: 2})
}
