package deployment

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestPausedWriterOfACheckpointBlocksNoOther(t *testing.T) {
	selection.SkipUnlessSelected(t)
	directory := t.TempDir()
	require.NoError(t, WriteTrustedCheckpoint(directory, 0, 0, 0, 1, TrustedCheckpoint{}))
	paused, err := os.Open(GetTrustedCheckpointDirectory(directory, 0))
	require.NoError(t, err)
	require.NoError(t, syscall.Flock(int(paused.Fd()), syscall.LOCK_EX))
	finished := make(chan error, 1)
	go func() { finished <- WriteTrustedCheckpoint(directory, 0, 0, 1, 2, TrustedCheckpoint{}) }()
	knownissue.ExpectFailure(t, "paused-archiver-stops-gateway.md", func(t testing.TB) {
		require.Eventually(t, func() bool { return len(finished) > 0 }, 2*time.Second, 10*time.Millisecond)
	})
	require.NoError(t, paused.Close())
	require.NoError(t, <-finished)
}
