package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/record"
)

func newTrustedCheckpointConfig(t *testing.T) *deployment.NodeConfig {
	return &deployment.NodeConfig{Directory: t.TempDir(), Cluster: &cluster.Config{ID: "old"}}
}

func openTestTrustedCheckpoint(t *testing.T, config *deployment.NodeConfig) *trustedCheckpointStore {
	directory, err := storage.OpenDirectory(t.TempDir(), storage.Identity{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	w, err := openTrustedCheckpointStore(config, directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return w
}

func observeCheckpoint(w *trustedCheckpointStore, logSize uint64, isReady bool) {
	note := append(checkpoint.Checkpoint{Origin: w.config.Cluster.GetOrigin(0), Size: logSize}.FormatText(), '\n')
	w.observeView(&view{}, &view{ready: isReady, logSize: logSize, certifiedSize: logSize, certifiedNote: note, status: &record.Status{}, chain: &epochchain.Chain{}})
}

func saveCheckpoint(w *trustedCheckpointStore, logSize uint64, isReady bool) {
	observeCheckpoint(w, logSize, isReady)
	w.saveState()
}

func TestTrustedCheckpointOfAnotherClusterIsRefused(t *testing.T) {
	w := openTestTrustedCheckpoint(t, newTrustedCheckpointConfig(t))
	saveCheckpoint(w, 9, true)
	_, err := openTrustedCheckpointStore(w.config, w.directory, w.logger)
	require.NoError(t, err)
	w.config.Cluster.ID = "new"
	_, err = openTrustedCheckpointStore(w.config, w.directory, w.logger)
	require.ErrorContains(t, err, "is of committee quorate/old/0")
}

func TestOnlyAReadyNodeReplacesALargerTrustedCheckpoint(t *testing.T) {
	config := newTrustedCheckpointConfig(t)
	w := openTestTrustedCheckpoint(t, config)
	saveCheckpoint(w, 32, true)
	saveCheckpoint(w, 3, false)
	require.EqualValues(t, 32, openTestTrustedCheckpoint(t, config).saved.logSize)
	saveCheckpoint(w, 3, true)
	require.EqualValues(t, 3, openTestTrustedCheckpoint(t, config).saved.logSize)
}

func TestVolumeSnapshotCountsAsRestoredAndPowerLossDoesNot(t *testing.T) {
	w := openTestTrustedCheckpoint(t, newTrustedCheckpointConfig(t))
	reopenTrustedCheckpoint := func() (isRestored bool) {
		var err error
		w, err = openTrustedCheckpointStore(w.config, w.directory, w.logger)
		require.NoError(t, err)
		isRestored, err = w.detectRestore()
		require.NoError(t, err)
		return isRestored
	}
	require.NoError(t, w.directory.MarkCurrent())
	saveCheckpoint(w, 1, true)
	require.False(t, reopenTrustedCheckpoint(), "a restart")
	require.NoError(t, w.directory.WriteTrustedCheckpointSequence(w.saved.Sequence+1))
	require.False(t, reopenTrustedCheckpoint(), "a power loss between the two writes")

	// A snapshot preserves the inode of the marker, so only the sequence differs after a rollback.
	sequencePath := filepath.Join(filepath.Dir(w.directory.RationalePath), "store", "WITNESS_SEQUENCE")
	snapshot, err := os.ReadFile(sequencePath)
	require.NoError(t, err)
	saveCheckpoint(w, 2, true)
	require.NoError(t, os.WriteFile(sequencePath, snapshot, 0o600))
	require.True(t, reopenTrustedCheckpoint(), "a rollback")
	require.True(t, reopenTrustedCheckpoint(), "a restart before MarkCurrent")
	require.NoError(t, w.directory.MarkCurrent())
	require.False(t, reopenTrustedCheckpoint(), "a restart after MarkCurrent")
}

func TestSnapshotOfAReplacedMachineCountsAsRestored(t *testing.T) {
	replaced := openTestTrustedCheckpoint(t, newTrustedCheckpointConfig(t))
	saveCheckpoint(replaced, 1, true)
	saveCheckpoint(replaced, 2, true)

	w := openTestTrustedCheckpoint(t, newTrustedCheckpointConfig(t))
	require.NoError(t, w.directory.MarkCurrent())
	saveCheckpoint(w, 3, true)
	require.NoError(t, w.directory.WriteTrustedCheckpointSequence(replaced.saved.Sequence))
	w, err := openTrustedCheckpointStore(w.config, w.directory, w.logger)
	require.NoError(t, err)
	isRestored, err := w.detectRestore()
	require.NoError(t, err)
	require.True(t, isRestored)
}

func TestUnmarkedStoreOfAnUpgradeIsNotRestoredAfterARestart(t *testing.T) {
	w := openTestTrustedCheckpoint(t, newTrustedCheckpointConfig(t))
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(w.directory.RationalePath), "store", "PROVENANCE")))
	for _, hadFile := range []bool{false, true} {
		w.hadFile = hadFile
		isRestored, err := w.detectRestore()
		require.NoError(t, err)
		require.False(t, isRestored)
	}
}

func restartTrustedCheckpoint(t *testing.T, previous *trustedCheckpointStore) (w *trustedCheckpointStore, isRestored bool) {
	w, err := openTrustedCheckpointStore(previous.config, previous.directory, previous.logger)
	require.NoError(t, err)
	isRestored, err = w.detectRestore()
	require.NoError(t, err)
	return w, isRestored
}

func TestVolumeSnapshotBesideAnOlderTrustedCheckpointCountsAsRestored(t *testing.T) {
	for backupSaveCount := range uint64(3) {
		w := openTestTrustedCheckpoint(t, newTrustedCheckpointConfig(t))
		require.NoError(t, w.directory.MarkCurrent())
		backupDirectory := t.TempDir()
		for saveCount := range uint64(3) {
			if saveCount == backupSaveCount {
				require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(w.config.Directory)))
			}
			saveCheckpoint(w, saveCount+1, true)
		}
		w.config.Directory = backupDirectory

		w, isRestored := restartTrustedCheckpoint(t, w)
		require.True(t, isRestored, "a backup after %d of 3 saves", backupSaveCount)
		w, isRestored = restartTrustedCheckpoint(t, w)
		require.True(t, isRestored, "a restart before MarkCurrent")
		require.NoError(t, w.directory.MarkCurrent())
		_, isRestored = restartTrustedCheckpoint(t, w)
		require.False(t, isRestored, "a restart after MarkCurrent")
	}
}

func TestRepeatedPowerLossDuringASaveIsNoRestore(t *testing.T) {
	const fileCount = 3
	for combination := range fileCount * fileCount {
		w := openTestTrustedCheckpoint(t, newTrustedCheckpointConfig(t))
		require.NoError(t, w.directory.MarkCurrent())
		nodeDirectory, storePath := w.config.Directory, filepath.Join(filepath.Dir(w.directory.RationalePath), "store")
		for index, failedWrite := range []int{combination / fileCount, combination % fileCount, fileCount, combination % fileCount} {
			// A directory at the path of the temporary file fails that write. No later write may reach the disk.
			var blockedPaths []string
			if failedWrite == 0 {
				blockedPaths = append(blockedPaths, filepath.Join(storePath, "WITNESS_SEQUENCE.tmp"))
			}
			if failedWrite <= 1 {
				w.config.Directory = filepath.Join(nodeDirectory, "missing")
			}
			if failedWrite == 2 {
				blockedPaths = append(blockedPaths, filepath.Join(storePath, "WITNESS_CONFIRMED.tmp"))
			}
			for _, path := range blockedPaths {
				require.NoError(t, os.MkdirAll(filepath.Join(path, "entry"), 0o700))
			}
			observeCheckpoint(w, uint64(index+1), true)
			require.Equal(t, failedWrite < fileCount, w.writeChangedFiles(*w.latest.Load()) != nil)
			for _, path := range blockedPaths {
				require.NoError(t, os.RemoveAll(path))
			}
			w.config.Directory = nodeDirectory
			var isRestored bool
			w, isRestored = restartTrustedCheckpoint(t, w)
			require.False(t, isRestored, "combination %d, save %d", combination, index)
			require.Equal(t, failedWrite > 1, w.saved.logSize == uint64(index+1))
		}
	}
}

func TestStoreCountsAsRestoredWhileTheTrustedCheckpointIsNotSaved(t *testing.T) {
	for _, test := range []struct{ failsAgain, isRepaired, isRestored bool }{{}, {failsAgain: true, isRestored: true}, {failsAgain: true, isRepaired: true}} {
		w := openTestTrustedCheckpoint(t, newTrustedCheckpointConfig(t))
		require.NoError(t, w.directory.MarkCurrent())
		saveCheckpoint(w, 1, true)
		nodeDirectory := w.config.Directory
		w.config.Directory = filepath.Join(nodeDirectory, "missing")
		saveCheckpoint(w, 2, true)
		if test.failsAgain {
			w.saveOrMarkStale()
		}
		w.config.Directory = nodeDirectory
		if test.isRepaired {
			w.saveOrMarkStale()
		}
		require.Equal(t, test.isRestored, w.isUnwritable.Load(), "%+v", test)
		_, isRestored := restartTrustedCheckpoint(t, w)
		require.Equal(t, test.isRestored, isRestored, "%+v", test)
	}
}

// The files equal those after a rollback of the store to a snapshot from before the first failed save.
func TestRestoreDetectedByUnwritableTrustedCheckpointPersistsAcrossRestarts(t *testing.T) {
	w := openTestTrustedCheckpoint(t, newTrustedCheckpointConfig(t))
	require.NoError(t, w.directory.MarkCurrent())
	saveCheckpoint(w, 1, true)
	// Unlike a permission, a path with no space for the name of a temporary file also stops the superuser.
	nodeDirectory := w.config.Directory
	for path := t.TempDir(); ; {
		path = filepath.Join(path, "nested")
		link := path + "-link"
		if os.Mkdir(path, 0o700) != nil || os.Symlink(nodeDirectory, link) != nil {
			break
		}
		if _, err := os.Stat(filepath.Join(link, "epochs-0.jsonl")); !os.IsNotExist(err) {
			break
		}
		w.config.Directory = link
	}
	w, isRestored := restartTrustedCheckpoint(t, w)
	require.True(t, isRestored)
	for range 3 {
		w.saveOrMarkStale()
	}
	require.True(t, w.isUnwritable.Load())
	w.config.Directory = nodeDirectory
	w.saveOrMarkStale()
	require.False(t, w.isUnwritable.Load())
	w, isRestored = restartTrustedCheckpoint(t, w)
	require.True(t, isRestored, "restart after a successful save, before MarkCurrent")
	require.NoError(t, w.directory.MarkCurrent())
	_, isRestored = restartTrustedCheckpoint(t, w)
	require.False(t, isRestored, "restart after MarkCurrent")
}

func TestHardLinkedBackupCountsAsRestored(t *testing.T) {
	for _, isRunning := range []bool{false, true} {
		w := openTestTrustedCheckpoint(t, newTrustedCheckpointConfig(t))
		require.NoError(t, w.directory.MarkCurrent())
		saveCheckpoint(w, 1, true)
		backupPath, paths := t.TempDir(), []string{filepath.Join(w.config.Directory, deployment.NodeTrustedCheckpointFileName)}
		for _, name := range []string{"PROVENANCE", "WITNESS_SEQUENCE", "WITNESS_CONFIRMED"} {
			paths = append(paths, filepath.Join(filepath.Dir(w.directory.RationalePath), "store", name))
		}
		for _, path := range paths {
			require.NoError(t, os.Link(path, filepath.Join(backupPath, filepath.Base(path))))
		}
		if isRunning {
			saveCheckpoint(w, 2, true)
		} else {
			_, isRestored := restartTrustedCheckpoint(t, w)
			require.False(t, isRestored, "the original")
		}
		for _, path := range paths {
			require.NoError(t, os.Rename(filepath.Join(backupPath, filepath.Base(path)), path))
		}
		_, isRestored := restartTrustedCheckpoint(t, w)
		require.True(t, isRestored, "isRunning is %t", isRunning)
	}
}
