package eviction_test

import (
	"context"
	"crypto/ed25519"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/auditbatch"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/internal/transport"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// readCounter counts the reads of indexes and of extents that clients' calls cause.
type readCounter struct{ indexCount, extentCount atomic.Int32 }

// newOpener counts the reads of the first of urls.
func (c *readCounter) newOpener(urls []string) bucket.Opener {
	return func(url string) (bucket.Bucket, error) {
		objects, err := bucket.Open(url)
		if slices.Index(urls, url) == 0 {
			objects = countedBucket{objects, c}
		}
		return objects, err
	}
}

// takeCounts returns the reads of indexes and of extents since the last call.
func (c *readCounter) takeCounts() [2]int {
	return [2]int{int(c.indexCount.Swap(0)), int(c.extentCount.Swap(0))}
}

type countedBucket struct {
	bucket.Bucket
	counter *readCounter
}

func (b countedBucket) Get(ctx context.Context, key string, maxBytes int64) ([]byte, bucket.Version, error) {
	if transport.GetCallerKey(ctx) != nil && strings.Contains(key, "/evidence/") && strings.HasSuffix(key, ".json") {
		b.counter.indexCount.Add(1)
	}
	return b.Bucket.Get(ctx, key, maxBytes)
}

func (b countedBucket) GetRange(ctx context.Context, key string, offset int64, content []byte) error {
	if transport.GetCallerKey(ctx) != nil {
		b.counter.extentCount.Add(1)
	}
	return b.Bucket.GetRange(ctx, key, offset, content)
}

func (c *evictingCluster) dialNode(nodeIndex int) rpc.ClientServiceClient {
	config := c.Nodes[nodeIndex]
	connection, err := transport.Dial(config.ListenAddress, c.Gateway.Key, config.Key.Public().(ed25519.PublicKey))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return rpc.NewClientServiceClient(connection)
}

func TestNodeReadsEachEvictedBundleOnce(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const claimCount = 10
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	c.decideClaims(claimCount)
	service, request := c.dialNode(1), &wire.CompactAuditsRequest{ReadsArchive: true}
	for _, result := range c.results {
		request.RecordIndexes = append(request.RecordIndexes, result.Certificate.Index)
	}
	readBatch := func() (bundles []*verify.AuditBundle) {
		batch, err := service.GetCompactAudits(t.Context(), request)
		require.NoError(t, err)
		for position := range batch.Audits {
			bundle, err := auditbatch.DecodeBundle(batch, position)
			require.NoError(t, err)
			bundles = append(bundles, bundle)
		}
		return bundles
	}
	// With all ballots cast, the archiver writes one extent for each claim.
	var local []*verify.AuditBundle
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		local = readBatch()
		for _, bundle := range local {
			require.NotNil(attempt, bundle)
			require.Len(attempt, bundle.Votes, len(c.Nodes))
		}
	}, testTimeout, 50*time.Millisecond)
	stopArchiver := c.startArchiver()
	c.waitUntilEvicted()
	stopArchiver()
	c.decideClaims(1)
	c.clientReads.takeCounts()

	require.Equal(t, local, readBatch())
	require.Equal(t, [2]int{1, claimCount}, c.clientReads.takeCounts())

	response, err := service.GetAudit(t.Context(), &wire.AuditRequest{RecordIndex: request.RecordIndexes[0], AcceptsRationales: true})
	require.NoError(t, err)
	require.Len(t, response.Rationales, len(c.Nodes))
	require.Equal(t, [2]int{1, 1}, c.clientReads.takeCounts())

	request.ReadsArchive = false
	require.Equal(t, make([]*verify.AuditBundle, claimCount), readBatch(), "an archiver must see only the node's own copies")
	require.Zero(t, c.clientReads.takeCounts())

	request.ReadsArchive = true
	c.flipParts(0)
	require.Equal(t, local, readBatch(), "the second bucket is intact")

	// The archiver is stopped, so both buckets keep the erased claim.
	c.changeHistory(record.ActionEraseHistory, 3)
	local[3] = nil
	require.EventuallyWithT(t, func(attempt *assert.CollectT) { require.Equal(attempt, local, readBatch()) }, testTimeout, 50*time.Millisecond)

	// A batch keeps the order of local and evicted records.
	newest := c.results[len(c.results)-1]
	request.RecordIndexes = []uint64{request.RecordIndexes[0], newest.Certificate.Index, request.RecordIndexes[1]}
	mixed := readBatch()
	require.Equal(t, []*verify.AuditBundle{local[0], mixed[1], local[1]}, mixed)
	require.Equal(t, newest.Decision.ClaimID, mixed[1].Claim.ID)
}
