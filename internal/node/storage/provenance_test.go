package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/kv"
)

func copyNoRows(_, _ kv.LoggedStore) error { return nil }

func openWithProvenance(t *testing.T, path string, expected Provenance) *Directory {
	t.Helper()
	directory, err := OpenDirectory(path, testIdentity)
	require.NoError(t, err)
	actual, err := directory.ReadProvenance()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	return directory
}

func TestOnlyTheMarkedFilesAreCurrent(t *testing.T) {
	root := t.TempDir()
	path, copyPath, movedPath := filepath.Join(root, "data"), filepath.Join(root, "copy"), filepath.Join(root, "moved")
	require.NoError(t, openWithProvenance(t, path, StoreCreated).Close())
	directory := openWithProvenance(t, path, StoreCreated)
	require.NoError(t, directory.MarkCurrent())
	require.NoError(t, directory.Close())

	require.NoError(t, os.CopyFS(copyPath, os.DirFS(path)))
	require.NoError(t, openWithProvenance(t, copyPath, StoreCopied).Close())

	require.NoError(t, os.Rename(path, movedPath))
	require.NoError(t, openWithProvenance(t, movedPath, StoreCurrent).CloseAndQuarantine(copyNoRows))
	require.NoError(t, openWithProvenance(t, movedPath, StoreCreated).Close())
}

func TestCopyOfAnUnmarkedStoreIsDetected(t *testing.T) {
	root, err := vfs.Default.OpenDir(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	_, birthTime, err := readFileID(root)
	require.NoError(t, err)
	if birthTime.Unix() == 0 {
		t.Skip("the file system keeps no birth times")
	}
	setManifestTimes := func(path string, modificationTime time.Time) {
		manifests, err := filepath.Glob(filepath.Join(path, storeName, "MANIFEST-*"))
		require.NoError(t, err)
		require.NoError(t, os.Chtimes(manifests[0], time.Time{}, modificationTime))
	}
	path := t.TempDir()
	require.NoError(t, openWithProvenance(t, path, StoreCreated).Close())
	require.NoError(t, os.Remove(filepath.Join(path, storeName, markerName)))
	// The node has run for a minute.
	setManifestTimes(path, time.Now().Add(time.Minute))

	for name, setTimes := range map[string]func(copyPath string){
		"new times":       func(string) {},
		"preserved times": func(copyPath string) { setManifestTimes(copyPath, birthTime.Add(-time.Minute)) },
		"one replaced file": func(copyPath string) {
			setManifestTimes(copyPath, birthTime.Add(-time.Minute))
			require.NoError(t, os.Chtimes(filepath.Join(copyPath, storeName, lockName), time.Time{}, time.Now().Add(time.Minute)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			copyPath := t.TempDir()
			require.NoError(t, os.CopyFS(copyPath, os.DirFS(path)))
			setTimes(copyPath)
			require.NoError(t, openWithProvenance(t, copyPath, StoreCreated).Close())
			setManifestTimes(copyPath, time.Now().Add(time.Minute))
			require.NoError(t, openWithProvenance(t, copyPath, StoreCreated).Close())
		})
	}
	require.NoError(t, openWithProvenance(t, path, StoreUnmarked).Close())
}

func TestQuarantineKeepsTheCopiedRowsOrTheStore(t *testing.T) {
	path := t.TempDir()
	directory := openWithProvenance(t, path, StoreCreated)
	putArchiveRows(t, directory.Store, []int{1, 2})
	require.ErrorIs(t, directory.CloseAndQuarantine(func(_, _ kv.LoggedStore) error { return assert.AnError }), assert.AnError)

	directory = openWithProvenance(t, path, StoreCreated)
	require.Len(t, readRows(t, directory.Store), 2)
	require.NoError(t, directory.CloseAndQuarantine(func(_, destination kv.LoggedStore) error {
		putArchiveRows(t, destination, []int{3})
		return nil
	}))
	// This is the state after a crash between the two renames.
	storePath := filepath.Join(path, storeName)
	require.NoError(t, os.Rename(storePath, storePath+successorSuffix))
	directory = openWithProvenance(t, path, StoreCreated)
	defer directory.Close()
	require.Len(t, readRows(t, directory.Store), 1)
}
