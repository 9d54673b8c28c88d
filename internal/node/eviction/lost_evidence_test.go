package eviction_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

// editSlot changes the slot of a record of the first pack.
func (c *evictingCluster) editSlot(bucketIndex int, recordIndex uint64, change func(*archive.Slot)) {
	path := filepath.Join(c.directories[bucketIndex], "committee-0/evidence/000.json")
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	var index archive.Index
	require.NoError(c.t, json.Unmarshal(content, &index))
	change(index.Slots[recordIndex])
	content, err = json.Marshal(index)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(path, content, 0o600))
}

// removeRationale rewrites the slot of result in one bucket without the rationale of replica.
func (c *evictingCluster) removeRationale(bucketIndex int, result *verify.Result, replica int) {
	bundle, err := c.client.GetAudit(c.t.Context(), result.Decision.ClaimID)
	require.NoError(c.t, err)
	bundle.Votes[replica].Rationale = nil
	part, key, _, err := new(archive.Compressor).AppendExtent(nil, bundle)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(c.directories[bucketIndex], "committee-0/evidence/000/rewritten"), part, 0o600))
	c.editSlot(bucketIndex, result.Certificate.Index, func(slot *archive.Slot) {
		slot.Extents = []archive.Extent{{Part: "rewritten", Length: int64(len(part)), Key: key}}
	})
}

func TestReadsUniteTheBucketsAndReportALossOfAllAsFinal(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	stopArchiver := c.startArchiver()
	c.decideClaims(3)
	c.waitUntilEvicted()
	stopArchiver()

	c.removeRationale(0, c.results[0], 1)
	c.removeRationale(1, c.results[0], 2)
	lost := c.results[1]
	markLost := func(slot *archive.Slot) { *slot = archive.Slot{RecordHash: slot.RecordHash, Absence: archive.Lost} }
	c.editSlot(0, lost.Certificate.Index, markLost)
	c.requireAudits(3, 0)

	c.editSlot(1, lost.Certificate.Index, func(slot *archive.Slot) { slot.Extents[0].Part = "absent" })
	_, err := c.client.GetAudit(t.Context(), lost.Decision.ClaimID)
	require.ErrorIs(t, err, client.ErrUnavailable)

	c.editSlot(1, lost.Certificate.Index, markLost)
	_, err = c.client.GetAudit(t.Context(), lost.Decision.ClaimID)
	require.ErrorIs(t, err, client.ErrLost)
	timeline, err := c.client.GetTimeline(t.Context(), lost.Decision.ClaimID, 0)
	require.NoError(t, err)
	require.Nil(t, timeline.Reported)
	page, err := c.client.ReadExport(t.Context(), client.ExportRequest{Claims: true, Limit: 3}, "")
	require.NoError(t, err)
	lines := page.Lines[2:]
	require.True(t, lines[1].Dropped && lines[1].Lost)
	require.NotNil(t, lines[0].Audit)
	require.NotNil(t, lines[2].Audit)
}
