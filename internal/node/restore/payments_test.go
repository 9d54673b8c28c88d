package restore_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// waitForPayments returns the first page that needs no retry, which must be complete.
func (c *archivedCluster) waitForPayments() (page client.TrialPaymentPage) {
	reader := c.NewClient()
	defer reader.Close()
	require.Eventually(c.t, func() bool {
		var err error
		page, err = reader.ReadTrialPayments(c.ctx, "", 1000)
		return err == nil
	}, time.Minute, 50*time.Millisecond)
	require.True(c.t, page.Complete)
	return page
}

func (c *archivedCluster) requirePaymentsUnavailable() {
	reader := c.NewClient()
	defer reader.Close()
	require.NoError(c.t, reader.WaitReady(c.ctx))
	_, err := reader.ReadTrialPayments(c.ctx, "", 1000)
	require.ErrorIs(c.t, err, client.ErrUnavailable)
	require.ErrorContains(c.t, err, "find their log in the archive")
}

func (c *archivedCluster) restartAllNodes() {
	for nodeIndex := range c.Nodes {
		c.StopNode(nodeIndex)
	}
	for nodeIndex := range c.Nodes {
		c.StartNode(nodeIndex)
	}
	for nodeIndex := range c.Nodes {
		c.WaitUntilNodeReady(nodeIndex)
	}
}

func TestShownPaymentsAreNeverOmittedFromACompletePage(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(20)
	c.archiveLog(0)
	shownCount := len(c.waitForPayments().TrialPayments)
	require.Positive(t, shownCount)

	c.destroyAllNodes()
	c.restoreAndAcceptLoss()
	c.requirePaymentsUnavailable()
	require.NoError(t, c.takeOverBucket(false))
	c.archiveLog(1)
	require.Len(t, c.waitForPayments().TrialPayments, shownCount)

	directory, isLocal := strings.CutPrefix(c.Config.Archives[0], "file://")
	if !isLocal {
		return
	}
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	c.restartAllNodes()
	c.requirePaymentsUnavailable()
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	require.Len(t, c.waitForPayments().TrialPayments, shownCount)
}

// backfillRefuser fails the upload of the first bundle of generation 1.
type backfillRefuser struct{ bucket.Bucket }

func (b backfillRefuser) Put(ctx context.Context, key string, content []byte, expected bucket.Version) error {
	if strings.HasSuffix(key, "generation-1/tile/entries/000") {
		return errors.New("the upload has failed")
	}
	return b.Bucket.Put(ctx, key, content, expected)
}

func TestPaymentsResumeBeforeTheBackfillOfInheritedRecords(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startArchivedCluster(t)
	c.decideClaims(300)
	c.archiveLog(0)
	c.destroyAllNodes()
	c.restoreCluster()

	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		archiver.Run(ctx, archiver.Options{Config: c.Config, Source: c.NewClient(), Logger: c.logger, OpenBucket: func(string) (bucket.Bucket, error) {
			return backfillRefuser{c.objects}, nil
		}})
	})
	reader := c.NewClient()
	require.Eventually(t, func() bool {
		page, err := reader.ReadTrialPayments(c.ctx, "", 10)
		return err == nil && len(page.TrialPayments) > 0
	}, time.Minute, 50*time.Millisecond)
}
