package archiver_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func verifyEvidence(t *testing.T, c *testcluster.Cluster, objects bucket.Reader) (archive.EvidenceSummary, error) {
	view, err := archive.OpenNewestView(t.Context(), objects, c.Config, 0)
	if err != nil {
		return archive.EvidenceSummary{}, err
	}
	return view.VerifyEvidence(t.Context())
}

// waitUntilComplete returns once the bucket has expected, and the closed tally of every certified record.
func waitUntilComplete(t *testing.T, c *testcluster.Cluster, objects bucket.Reader, expected archive.EvidenceSummary) {
	t.Helper()
	reader := c.NewClient()
	var problem error
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		size, _ := reader.GetLogSize(t.Context(), 0)
		next, _ := archive.ReadCursor(t.Context(), objects, 0, 0, archive.CompleteCursor)
		summary, err := verifyEvidence(t, c, objects)
		if err == nil && summary == expected && next >= size {
			return
		}
		problem = fmt.Errorf("the summary is %+v and the cursor %d of %d: %w", summary, next, size, err)
	}
	require.NoError(t, problem)
}

func countArchivedVotes(t *testing.T, c *testcluster.Cluster, objects bucket.Reader) (voteCount int) {
	view, err := archive.OpenNewestView(t.Context(), objects, c.Config, 0)
	require.NoError(t, err)
	for index := range view.Checkpoint.Size {
		event, err := view.ReadRecord(t.Context(), index)
		require.NoError(t, err)
		if event.Record.Decision != nil {
			pack, err := archive.NewEvidenceReader(objects, 0).OpenPack(t.Context(), index)
			require.NoError(t, err)
			bundle, err := pack.ReadAudit(t.Context(), index, event.Certificate.Record)
			require.NoError(t, err)
			voteCount += len(bundle.Votes)
		}
	}
	return voteCount
}

func openAdmin(t *testing.T, c *testcluster.Cluster) *admin.Session {
	session, err := admin.Open(deployment.GetAdminDirectory(c.Directory), slog.Default())
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.Close() })
	return session
}

func TestLiarsKeepNoHonestVoteOrRationaleFromTheArchive(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, objects := startCluster(t, testcluster.Options{NodeCount: 13, ConfigureScenario: func(s *scenario.Scenario) {
		s.Adversaries = []scenario.Adversary{{Replicas: []int{0, 4}, Behavior: "forge"}, {Replicas: []int{7, 10}, Behavior: "withhold"}}
	}})
	submitClaims(t, c, 0, 20)
	startArchiver(t, c)
	submitClaims(t, c, 20, 20)
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{IntactCount: 40, MissingRationaleCount: 2 * 40})
	require.Equal(t, 13*40, countArchivedVotes(t, c, objects))
}

func TestLateBallotsJoinTheirArchivedDecisions(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, objects := startCluster(t, testcluster.Options{NodeCount: 13, Expiry: 10 * time.Second})
	stop := startArchiver(t, c)
	c.StopNode(0)
	c.StopNode(12)
	submitClaims(t, c, 0, 10)
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{IntactCount: 10})
	require.Equal(t, 11*10, countArchivedVotes(t, c, objects))
	stale, _, err := objects.Get(t.Context(), "committee-0/evidence/000.json", archive.MaxMetadataBytes)
	require.NoError(t, err)

	c.StartNode(0)
	require.Eventually(t, func() bool { return countArchivedVotes(t, c, objects) == 12*10 }, time.Minute, 100*time.Millisecond)
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{IntactCount: 10})
	stop()
	replaceObject(t, objects, "committee-0/evidence/000.json", func([]byte) []byte { return stale })
	_, err = verifyEvidence(t, c, objects)
	require.ErrorContains(t, err, "the index is stale")

	// After the loss of all disks, the late votes are gone.
	require.NoError(t, objects.Delete(t.Context(), archive.GetCursorKey(0, 0, archive.CompleteCursor)))
	startArchiverOf(t, c, evictedSource{c.NewClient()})
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{LostCount: 10})
}

// replaceObject returns a function that restores the object.
func replaceObject(t *testing.T, objects bucket.Bucket, key string, change func([]byte) []byte) (undo func()) {
	original, version, err := objects.Get(t.Context(), key, archive.MaxPartBytes)
	require.NoError(t, err)
	require.NoError(t, objects.Put(t.Context(), key, change(append([]byte{}, original...)), version))
	return func() { replaceObject(t, objects, key, func([]byte) []byte { return original }) }
}

// getClaimIndex returns the record index of the slot with evidence at position. A usage record can precede any decision.
func getClaimIndex(slots map[uint64]*archive.Slot, position int) uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(slots)), func(index uint64) bool { return slots[index].Absence == archive.NotApplicable })[position]
}

func getClaimSlot(slots map[uint64]*archive.Slot, position int) *archive.Slot {
	return slots[getClaimIndex(slots, position)]
}

func changeIndex(t *testing.T, change func(map[uint64]*archive.Slot)) func([]byte) []byte {
	return func(content []byte) []byte {
		var index archive.Index
		require.NoError(t, json.Unmarshal(content, &index))
		change(index.Slots)
		changed, err := json.Marshal(index)
		require.NoError(t, err)
		return changed
	}
}

func TestVerifyNamesEachDamagedObjectAndTheScrubReplacesMissingOnes(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	// That many claims with long rationales give the pack a dictionary.
	c, objects := startCluster(t, testcluster.Options{ConfigureScenario: func(s *scenario.Scenario) { s.Models.RationaleBytes = 20_000 }})
	stop := startArchiver(t, c)
	submitClaims(t, c, 0, 50)
	intact := archive.EvidenceSummary{IntactCount: 50}
	waitUntilComplete(t, c, objects, intact)
	stop()
	pack, err := archive.NewEvidenceReader(objects, 0).OpenPack(t.Context(), 0)
	require.NoError(t, err)
	indexKey, partKey, policyKey := pack.GetIndexKey(), pack.GetPartKey(pack.ListParts()[0]), archive.GetPolicyKey(0, pack.Policies[0])
	dictionaryKey := pack.GetPartKey(slices.Max(pack.ListParts()))
	require.Contains(t, dictionaryKey, "dictionary")
	changedIndex := getClaimIndex(pack.Slots, 5)
	for _, damage := range []struct {
		key, expected string
		change        func([]byte) []byte
	}{
		{partKey, "corrupt", func(content []byte) []byte { content[0] ^= 1; return content }},
		{partKey, "corrupt", func(content []byte) []byte { return content[:len(content)-1] }},
		{dictionaryKey, "digest", func(content []byte) []byte { return content[8:] }},
		{policyKey, "digest", func([]byte) []byte { return []byte("{}") }},
		{indexKey, "corrupt", func(content []byte) []byte { return content[1:] }},
		{indexKey, "stale", changeIndex(t, func(slots map[uint64]*archive.Slot) { delete(slots, changedIndex) })},
		{indexKey, "does not match", changeIndex(t, func(slots map[uint64]*archive.Slot) { slots[changedIndex].Extents = getClaimSlot(slots, 6).Extents })},
		{indexKey, "no record up to the checkpoint deletes", changeIndex(t, func(slots map[uint64]*archive.Slot) {
			slots[changedIndex].Extents, slots[changedIndex].Absence = nil, archive.Erased
		})},
		{indexKey, "no record up to the checkpoint deletes", changeIndex(t, func(slots map[uint64]*archive.Slot) {
			slots[changedIndex].Extents, slots[changedIndex].Absence = nil, archive.Dropped
		})},
	} {
		undo := replaceObject(t, objects, damage.key, damage.change)
		_, err := verifyEvidence(t, c, objects)
		require.ErrorContains(t, err, damage.key)
		require.ErrorContains(t, err, damage.expected)
		undo()
	}
	for _, key := range []string{dictionaryKey, "", policyKey, indexKey, archive.GetManifestKey(0, 0)} {
		if key == "" {
			repaired, err := archive.NewEvidenceReader(objects, 0).OpenPack(t.Context(), 0)
			require.NoError(t, err)
			key = repaired.GetPartKey(repaired.ListParts()[0])
		}
		require.NoError(t, objects.Delete(t.Context(), key))
		_, err := verifyEvidence(t, c, objects)
		require.ErrorContains(t, err, key)
		stop := startArchiver(t, c)
		waitUntilComplete(t, c, objects, intact)
		stop()
	}
}

func TestASecondBucketIsFilledAndRetentionEmptiesBoth(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, first := startCluster(t, testcluster.Options{})
	startArchiver(t, c)
	submitClaims(t, c, 0, 20)
	waitUntilComplete(t, c, first, archive.EvidenceSummary{IntactCount: 20})
	directory := t.TempDir()
	second, err := bucket.Open("file://" + directory)
	require.NoError(t, err)
	session := openAdmin(t, c)
	_, err = session.SetArchive(t.Context(), []string{c.Config.Archives[0], "file://" + directory}, false)
	require.NoError(t, err)
	waitUntilComplete(t, c, second, archive.EvidenceSummary{IntactCount: 20})

	_, err = session.SetRetention(t.Context(), time.Now(), true)
	require.NoError(t, err)
	waitUntilComplete(t, c, first, archive.EvidenceSummary{DroppedCount: 20})
	waitUntilComplete(t, c, second, archive.EvidenceSummary{DroppedCount: 20})
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(directory, "committee-0/evidence/000"))
		return errors.Is(err, fs.ErrNotExist)
	}, time.Minute, 50*time.Millisecond)
	submitClaims(t, c, 20, 5)
	waitUntilComplete(t, c, second, archive.EvidenceSummary{IntactCount: 5, DroppedCount: 20})
}

func TestErasureDeletesTheKeysOfOneHistory(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, objects := startCluster(t, testcluster.Options{})
	startArchiver(t, c)
	submitClaims(t, c, 0, 10)
	overturn := testcluster.NewClaim(3)
	erasedID := overturn.ID
	overturn.ID += "~1"
	resolved, err := c.NewClient().Resolve(t.Context(), record.ResolutionRequest{
		ClaimID: overturn.ID, Verdict: claim.Approve, PayoutCents: 100, ReasonCodes: []string{"COVERED_LOSS"}, ExpectedSequence: 1, Note: "a private note", AllowDecrease: true,
	}, overturn)
	require.NoError(t, err)
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{IntactCount: 11})
	reader := archive.NewEvidenceReader(objects, 0)
	readResolution := func() (*verify.AuditBundle, error) {
		pack, err := reader.OpenPack(t.Context(), 0)
		require.NoError(t, err)
		return pack.ReadAudit(t.Context(), resolved.Certificate.Index, resolved.Certificate.Record)
	}
	bundle, err := readResolution()
	require.NoError(t, err)
	require.Equal(t, "a private note", bundle.Note.Text)
	require.Equal(t, overturn.Narrative, bundle.Claim.Narrative)

	adminConfig, err := deployment.LoadAdmin(deployment.GetAdminDirectory(c.Directory))
	require.NoError(t, err)
	administrator, err := client.New(c.Config, adminConfig.Key, client.Options{})
	require.NoError(t, err)
	defer administrator.Close()
	_, err = administrator.Administer(t.Context(), 0, record.AdminCommand{Action: record.ActionEraseHistory, ClaimID: erasedID})
	require.NoError(t, err)
	// The keys are gone once the cursor has passed the erasure, and not only after the next scrub.
	logSize, err := administrator.GetLogSize(t.Context(), 0)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		next, _ := archive.ReadCursor(t.Context(), objects, 0, 0, archive.CompleteCursor)
		return next >= logSize
	}, time.Minute, 10*time.Millisecond)
	_, err = readResolution()
	require.ErrorIs(t, err, archive.ErrErased)
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{IntactCount: 9, ErasedCount: 2})

	replaceObject(t, objects, "committee-0/evidence/000.json", changeIndex(t, func(slots map[uint64]*archive.Slot) {
		erased := slots[resolved.Certificate.Index]
		erased.Absence, erased.Extents = "", slices.Concat(getClaimSlot(slots, 0).Extents, getClaimSlot(slots, 1).Extents)
	}))
	_, err = verifyEvidence(t, c, objects)
	require.ErrorContains(t, err, "holds the keys of claim "+erasedID)
}

func TestArchiveFollowsEpochs(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, objects := startCluster(t, testcluster.Options{Expiry: 10 * time.Second})
	stop := startArchiver(t, c)
	submitClaims(t, c, 0, 10)
	session := openAdmin(t, c)
	for replica := range 2 {
		directory := filepath.Join(t.TempDir(), "node")
		_, err := session.ReplaceReplica(t.Context(), admin.Replacement{
			Replica: replica, OutputDirectory: directory, MetricsAddress: c.Nodes[replica].MetricsAddress,
		})
		require.NoError(t, err)
		c.StopNode(replica)
		c.Nodes[replica], err = deployment.LoadNode(directory)
		require.NoError(t, err)
		c.StartNode(replica)
		c.WaitUntilNodeReady(replica)
		submitClaims(t, c, 10*(replica+1), 10)
		waitUntilComplete(t, c, objects, archive.EvidenceSummary{IntactCount: uint64(10 * (replica + 2))})
	}
	stop()
	view, err := archive.OpenNewestView(t.Context(), objects, c.Config, 0)
	require.NoError(t, err)
	require.EqualValues(t, 2, view.Checkpoint.Epoch)
	require.NoError(t, objects.Delete(t.Context(), view.GetEpochKey(1)))
	_, err = verifyEvidence(t, c, objects)
	require.ErrorContains(t, err, view.GetEpochKey(1))
	startArchiver(t, c)
	waitUntilComplete(t, c, objects, archive.EvidenceSummary{IntactCount: 30})
}

// evictedSource is a cluster whose nodes have deleted every claim.
type evictedSource struct{ *client.Client }

func (s evictedSource) ListAuditStates(ctx context.Context, committee int, indexes []uint64, logSize uint64) ([]client.AuditState, error) {
	states, err := s.Client.ListAuditStates(ctx, committee, indexes, logSize)
	for position, state := range states {
		if state.Status != client.AuditErased {
			states[position] = client.AuditState{}
		}
	}
	return states, err
}

func (evictedSource) FetchAudits(_ context.Context, _ int, requests []client.AuditRequest) ([]*verify.AuditBundle, error) {
	return make([]*verify.AuditBundle, len(requests)), nil
}

func TestOnlyTheOtherBucketReplacesClaimsThatNoNodeHas(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, first := startCluster(t, testcluster.Options{})
	stop := startArchiver(t, c)
	submitClaims(t, c, 0, 20)
	waitUntilComplete(t, c, first, archive.EvidenceSummary{IntactCount: 20})
	stop()
	submitClaims(t, c, 20, 5)
	secondURL := "file://" + t.TempDir()
	second, err := bucket.Open(secondURL)
	require.NoError(t, err)
	_, err = openAdmin(t, c).SetArchive(t.Context(), []string{c.Config.Archives[0], secondURL}, false)
	require.NoError(t, err)
	stop = startArchiverOf(t, c, evictedSource{c.NewClient()})
	for _, objects := range []bucket.Bucket{first, second} {
		waitUntilComplete(t, c, objects, archive.EvidenceSummary{IntactCount: 20, LostCount: 5})
	}
	stop()

	require.NoError(t, first.Delete(t.Context(), "committee-0/evidence/000.json"))
	stop = startArchiverOf(t, c, evictedSource{c.NewClient()})
	waitUntilComplete(t, c, first, archive.EvidenceSummary{IntactCount: 20, LostCount: 5})
	stop()
	startArchiver(t, c)
	waitUntilComplete(t, c, second, archive.EvidenceSummary{IntactCount: 25})
}

func TestABucketIsDroppedOnlyOnceTheOtherIsFull(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, _ := startCluster(t, testcluster.Options{})
	submitClaims(t, c, 0, 5)
	session, secondURL := openAdmin(t, c), "file://"+t.TempDir()
	_, err := session.SetArchive(t.Context(), []string{c.Config.Archives[0], secondURL}, false)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = session.SetArchive(ctx, []string{secondURL}, false)
	require.ErrorContains(t, err, "--abandon-current")

	startArchiver(t, c)
	_, err = session.SetArchive(t.Context(), []string{secondURL}, false)
	require.NoError(t, err)
	second, err := bucket.Open(secondURL)
	require.NoError(t, err)
	summary, err := verifyEvidence(t, c, second)
	require.NoError(t, err)
	require.Equal(t, archive.EvidenceSummary{IntactCount: 5}, summary)
}

// The first command waits for its kept bucket, because no archiver runs until the concurrent commands have been executed.
func TestSetArchiveRefusesIfTheBucketsChangeDuringItsReadBack(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for _, changeCount := range []int{0, 1, 2} {
		t.Run(fmt.Sprintf("%d changes", changeCount), func(t *testing.T) {
			c := startDirectoryCluster(t, 2, 4)
			submitClaims(t, c.Cluster, 0, claimCount)
			urls, session, other := slices.Clone(c.Config.Archives), openAdmin(t, c.Cluster), openAdmin(t, c.Cluster)
			// This changes nothing, and connects the session.
			_, err := session.SetArchive(t.Context(), urls, false)
			require.NoError(t, err)
			var command errgroup.Group
			command.Go(func() error {
				_, err := session.SetArchive(t.Context(), urls[1:], false)
				return err
			})
			time.Sleep(3 * time.Second)
			_, err = other.ChangeHistory(t.Context(), record.ActionEraseHistory, testcluster.NewClaim(0).ID)
			require.NoError(t, err)
			for _, list := range [][]string{{urls[1], "file://" + t.TempDir()}, urls}[:changeCount] {
				_, err = other.SetArchive(t.Context(), list, true)
				require.NoError(t, err)
			}
			startArchiver(t, c.Cluster)
			if changeCount == 0 {
				require.NoError(t, command.Wait())
			} else {
				require.ErrorContains(t, command.Wait(), "has changed the buckets during the checks")
			}
		})
	}
}
