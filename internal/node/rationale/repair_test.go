package rationale

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

func TestRepairRestoresWipedDisks(t *testing.T) {
	t.Parallel()
	committee := startTestCommittee(t, 13)
	saved := committee.disperseTexts(3, listRange(0, 13)...)
	for first := 0; first < 12; first += 4 {
		committee.wipeReplicas(listRange(first, first+4)...)
		committee.waitForShards(saved, listRange(first, first+4)...)
	}
	// Every remaining shard is a rebuilt one.
	committee.stopReplicas(listRange(5, 13)...)
	committee.requireRetrievable(0, saved)
}

func TestRepairCoversSeveralPages(t *testing.T) {
	t.Parallel()
	committee := newTestCommittee(t, 4)
	committee.startReplicas(0, 1)
	var saved []savedText
	shards := make([][]*wire.Shard, 2)
	for number := range uint64(maxPageEntries + 100) {
		encoded := committee.replicas[0].coder.encodeSegment(segmentID{number, 2}, generateText(int(number), 50))
		shards[0], shards[1] = append(shards[0], encoded[0]), append(shards[1], encoded[1])
		saved = append(saved, savedText{author: 2, locator: Locator{Segment: number}})
	}
	for holder := range shards {
		_, err := committee.replicas[holder].store.appendShards(shards[holder])
		require.NoError(t, err)
	}
	committee.startReplicas(3)
	committee.waitForShards(saved, 3)
}

func TestRepairRestoresOldDisk(t *testing.T) {
	t.Parallel()
	committee := startTestCommittee(t, 4)
	saved := committee.disperseTexts(3, 0, 1)
	committee.stopReplicas(3)
	backup := committee.replicas[3].disk.CrashClone(vfs.CrashCloneCfg{})
	committee.startReplicas(3)
	saved = append(saved, committee.disperseTexts(3, 0, 1)...)
	committee.waitForShards(saved, 3)
	committee.stopReplicas(3)
	committee.replicas[3].setDisk(backup)
	committee.startReplicas(3)
	committee.waitForShards(saved, 3)
}

func TestRepairRestoresSegmentsOfReplacedKey(t *testing.T) {
	t.Parallel()
	committee := startTestCommittee(t, 4)
	saved := committee.disperseTexts(3, 0)
	committee.stopReplicas(0)
	committee.replicas[0].key = simkeys.DeriveReplicaKey(99)
	next, err := committee.membership.WithReplacement(0, simkeys.FormatVerifierKey(0, simkeys.DeriveReplicaKey(99)), "")
	require.NoError(t, err)
	committee.membership = next
	for _, replica := range committee.replicas[1:] {
		replica.SetMembership(next)
	}
	committee.wipeReplicas(0)
	saved = append(saved, committee.disperseTexts(3, 0, 1)...)
	committee.waitForShards(saved, 0, 1, 2, 3)
	committee.wipeReplicas(1)
	committee.waitForShards(saved, 1)
}

// A listed segment stays queued while the holders that could complete it are down.
func TestRepairRetriesAfterOutage(t *testing.T) {
	t.Parallel()
	committee := startTestCommittee(t, 4)
	saved := committee.disperseTexts(3, 0)
	committee.waitForShards(saved, 0, 1)
	// The restart of the author empties its outbox.
	committee.stopReplicas(0, 1, 2)
	committee.wipeReplicas(3)
	committee.startReplicas(0)
	require.Eventually(t, func() bool {
		queued, _, _ := committee.replicas[3].store.index.listRepairs(0, nil)
		return len(queued) == len(saved)
	}, testTimeout, 10*time.Millisecond)
	committee.replicas[1].serverOptions = editResponses(func(response any) {
		if page, isPage := response.(*wire.ListShardsResponse); isPage {
			page.Segments = nil
		}
	})
	committee.startReplicas(1)
	committee.waitForShards(saved, 3)
}

func TestScrubberRepairsDamagedFiles(t *testing.T) {
	t.Parallel()
	damages := map[string]func(*testing.T, vfs.FS, string){
		// Any other record may have been superseded by a repeated delivery.
		"flipped bit in the last record": func(t *testing.T, disk vfs.FS, path string) {
			faultfs.EditFile(t, disk, path, func(content []byte) []byte {
				content[len(bytes.TrimRight(content, "\x00"))-1] ^= 1
				return content
			})
		},
		"truncated": func(t *testing.T, disk vfs.FS, path string) {
			faultfs.EditFile(t, disk, path, func(content []byte) []byte { return content[:len(content)/2] })
		},
		"removed": func(t *testing.T, disk vfs.FS, path string) { require.NoError(t, disk.Remove(path)) },
		"corrupt header and no index": func(t *testing.T, disk vfs.FS, path string) {
			faultfs.EditFile(t, disk, path, faultfs.FlipBit(0))
			require.NoError(t, disk.RemoveAll(filepath.Join(testDirectory, indexName)))
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			committee := startTestCommittee(t, 4)
			saved := committee.disperseTexts(3, 0, 1)
			committee.waitForShards(saved, 0, 1, 2, 3)
			// The restart of the authors empties their outboxes.
			committee.stopReplicas(0, 1, 3)
			disk := committee.replicas[3].disk
			damage(t, disk, faultfs.ListFiles(t, disk, testDirectory, fileSuffix)[0])
			committee.startReplicas(3)
			require.False(t, committee.hasShards(3, saved))
			committee.startReplicas(0, 1)
			committee.waitForShards(saved, 3)
		})
	}
}
