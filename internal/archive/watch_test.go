package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

func TestOnlyAPrefixOfTheNodesLogReleasesPayments(t *testing.T) {
	target := WatchTarget{CertifiedSize: 10, ComputeRoot: func(size uint64) ([32]byte, error) { return [32]byte{byte(size)}, nil }}
	var current reading
	require.NoError(t, current.raiseSize(target, checkpoint.Checkpoint{Size: 5, Root: [32]byte{5}}))
	require.ErrorContains(t, current.raiseSize(target, checkpoint.Checkpoint{Size: 8, Root: [32]byte{1}}), "fork")
	require.NoError(t, current.raiseSize(target, checkpoint.Checkpoint{Size: 20, Root: [32]byte{1}}))
	require.EqualValues(t, 5, current.size)
}

func TestArchivedSizeIsZeroUntilItCoversEveryRecordThatMayHaveBeenReleased(t *testing.T) {
	var target WatchTarget
	getTarget := func() WatchTarget { return target }
	watcher := &Watcher{GetTarget: getTarget}
	requireReportedSize := func(bucketSize, expected, expectedRequiredSize uint64) {
		t.Helper()
		position := len(target.URLs) - 1
		watcher.readings[position].Store(&reading{url: target.URLs[position], generation: target.Generation, size: bucketSize})
		watermark := watcher.GetWatermark()
		require.Equal(t, []any{target.Generation, expected, expectedRequiredSize}, []any{watermark.Generation, *watermark.Size, watermark.RequiredSize})
	}
	require.Nil(t, watcher.GetWatermark().Size)
	for _, discardReadings := range []func(){
		func() { target.URLs = []string{"first"} },
		func() { target.URLs = []string{"second", "third"} },
		func() { target.Generation++ },
		func() { target.MembershipEpoch++ },
		func() { watcher = &Watcher{GetTarget: getTarget} },
	} {
		initialSize := target.LogSize + 10
		target.LogSize, target.CertifiedSize = initialSize, initialSize
		discardReadings()
		requireReportedSize(initialSize-1, 0, initialSize)
		target.LogSize, target.CertifiedSize = initialSize+5, initialSize+5
		requireReportedSize(initialSize, initialSize, initialSize)
		requireReportedSize(initialSize+2, initialSize+2, initialSize+2)
	}
}
