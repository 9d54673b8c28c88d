package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/config/deployment"
)

func TestUpgradedStoreCountsAsRestoredIfNoTrustedCheckpointCanBeCreated(t *testing.T) {
	for _, isWritable := range []bool{true, false} {
		w := openTestTrustedCheckpoint(t, newTrustedCheckpointConfig(t))
		// A store of an earlier release has no marker.
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(w.directory.RationalePath), "store", "PROVENANCE")))
		nodeDirectory := w.config.Directory
		if !isWritable {
			// Unlike a permission, a missing directory also stops the superuser.
			w.config.Directory = filepath.Join(nodeDirectory, "missing")
		}
		w, isRestored := restartTrustedCheckpoint(t, w)
		require.Equal(t, !isWritable, isRestored)
		w.config.Directory = nodeDirectory
		_, isRestored = restartTrustedCheckpoint(t, w)
		require.Equal(t, !isWritable, isRestored, "restart with a writable directory")
		entries, err := os.ReadDir(nodeDirectory)
		require.NoError(t, err)
		require.Empty(t, entries)
	}
}

func TestFirstStartFileDoesNotApplyToAStoreThatHasRun(t *testing.T) {
	for _, hasRun := range []bool{false, true} {
		w := openTestTrustedCheckpoint(t, newTrustedCheckpointConfig(t))
		nodeDirectory := w.config.Directory
		require.NoError(t, os.WriteFile(filepath.Join(nodeDirectory, deployment.FirstStartFileName), nil, 0o600))
		if hasRun {
			w.config.Directory = filepath.Join(nodeDirectory, "missing")
			w, _ = restartTrustedCheckpoint(t, w)
			require.NoError(t, w.directory.MarkCurrent())
			saveCheckpoint(w, 1, true)
			w.saveOrMarkStale()
			w.config.Directory = nodeDirectory
		}
		_, isRestored := restartTrustedCheckpoint(t, w)
		require.Equal(t, hasRun, isRestored)
	}
}
