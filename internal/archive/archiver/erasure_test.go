package archiver_test

import (
	"crypto/rand"
	"encoding/base64"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

const versionedBucketName, firstIndexKey = "quorate-versioned", "committee-0/evidence/000.json"

// versionedCluster has archived 10 claims in a versioned bucket.
type versionedCluster struct {
	*testcluster.Cluster
	t                *testing.T
	objects          bucket.Bucket
	endpoint, prefix string
}

func startVersionedCluster(t *testing.T) *versionedCluster {
	c := &versionedCluster{t: t, endpoint: os.Getenv("QUORATE_TEST_S3_ENDPOINT"), prefix: rand.Text()}
	if c.endpoint == "" {
		t.Skip("the test needs scripts/with-s3-server.sh")
	}
	t.Parallel()
	url := "s3://" + versionedBucketName + "/" + c.prefix + "?endpoint=" + c.endpoint
	var err error
	c.objects, err = bucket.Open(url)
	require.NoError(t, err)
	c.Cluster = testcluster.Start(t, testcluster.Options{ConfigureCluster: func(config *cluster.Config) { config.Archives = []string{url} }})
	stop := startArchiver(t, c.Cluster)
	defer stop()
	submitClaims(t, c.Cluster, 0, 10)
	waitUntilComplete(t, c.Cluster, c.objects, archive.EvidenceSummary{IntactCount: 10})
	return c
}

// readIndexVersions returns the contents of all versions of the first pack's index.
func (c *versionedCluster) readIndexVersions() (contents []string) {
	inspector, err := minio.New(strings.TrimPrefix(c.endpoint, "http://"), &minio.Options{Creds: credentials.NewEnvAWS()})
	require.NoError(c.t, err)
	for version := range inspector.ListObjectsIter(c.t.Context(), versionedBucketName, minio.ListObjectsOptions{Prefix: c.prefix + "/" + firstIndexKey, WithVersions: true}) {
		if require.NoError(c.t, version.Err); !version.IsDeleteMarker {
			object, err := inspector.GetObject(c.t.Context(), versionedBucketName, version.Key, minio.GetObjectOptions{VersionID: version.VersionID})
			require.NoError(c.t, err)
			content, err := io.ReadAll(object)
			require.NoError(c.t, err)
			contents = append(contents, string(content))
		}
	}
	return contents
}

// readExtentKey returns the first key of a claim as the index encodes it.
func (c *versionedCluster) readExtentKey(claimIndex int) string {
	result, err := c.NewClient().Decide(c.t.Context(), testcluster.NewClaim(claimIndex))
	require.NoError(c.t, err)
	pack, err := archive.NewEvidenceReader(c.objects, 0).OpenPack(c.t.Context(), 0)
	require.NoError(c.t, err)
	return base64.StdEncoding.EncodeToString(pack.Slots[result.Certificate.Index].Extents[0].Key)
}

func (c *versionedCluster) eraseHistory(claimIndex int) {
	session := openAdmin(c.t, c.Cluster)
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		_, err := session.ChangeHistory(c.t.Context(), record.ActionEraseHistory, testcluster.NewClaim(claimIndex).ID)
		assert.NoError(attempt, err)
	}, time.Minute, 100*time.Millisecond)
}

func TestTwoArchiversEraseTheKeysFromEveryVersion(t *testing.T) {
	c := startVersionedCluster(t)
	erasedKeys := []string{c.readExtentKey(3), c.readExtentKey(4), c.readExtentKey(5)}
	startArchiver(t, c.Cluster)
	startArchiver(t, c.Cluster)
	for round := range erasedKeys {
		submitClaims(t, c.Cluster, 10+5*round, 5)
		c.eraseHistory(3 + round)
	}
	waitUntilComplete(t, c.Cluster, c.objects, archive.EvidenceSummary{IntactCount: 22, ErasedCount: 3})
	for _, key := range erasedKeys {
		require.NotContains(t, strings.Join(c.readIndexVersions(), ""), key)
	}
}

func TestErasureKeepsTheOnlyVersionWithTheKeysOfOtherClaims(t *testing.T) {
	c := startVersionedCluster(t)
	erasedKey, keptKey := c.readExtentKey(3), c.readExtentKey(4)
	intact, _, err := c.objects.Get(t.Context(), firstIndexKey, archive.MaxMetadataBytes)
	require.NoError(t, err)
	require.NoError(t, c.objects.Delete(t.Context(), firstIndexKey))
	c.eraseHistory(3)
	stop := startArchiverOf(t, c.Cluster, evictedSource{c.NewClient()})
	waitUntilComplete(t, c.Cluster, c.objects, archive.EvidenceSummary{LostCount: 9, ErasedCount: 1})
	stop()
	require.Contains(t, strings.Join(c.readIndexVersions(), ""), keptKey)

	// The operator restores that version, and has the archiver repeat the erasure.
	replaceObject(t, c.objects, firstIndexKey, func([]byte) []byte { return intact })
	require.NoError(t, c.objects.Delete(t.Context(), archive.GetCursorKey(0, 0, archive.CompleteCursor)))
	startArchiverOf(t, c.Cluster, evictedSource{c.NewClient()})
	waitUntilComplete(t, c.Cluster, c.objects, archive.EvidenceSummary{IntactCount: 9, ErasedCount: 1})
	require.NotContains(t, strings.Join(c.readIndexVersions(), ""), erasedKey)
}
