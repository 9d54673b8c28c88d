package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestUnmarkedStoreThatRanAfterItsCopyIsOriginal(t *testing.T) {
	path := t.TempDir()
	root, err := vfs.Default.OpenDir(path)
	require.NoError(t, err)
	defer root.Close()
	_, birthTime, err := readFileID(root)
	require.NoError(t, err)
	if birthTime.Unix() == 0 {
		t.Skip("the file system keeps no birth times")
	}
	var names []string
	requireResultWithFile := func(name string, offset time.Duration, expected bool) {
		time.Sleep(20 * time.Millisecond) // Birth times have the resolution of the kernel's tick.
		require.NoError(t, os.WriteFile(filepath.Join(path, name), nil, 0o600))
		require.NoError(t, os.Chtimes(filepath.Join(path, name), time.Time{}, birthTime.Add(offset)))
		names = append(names, name)
		isOriginal, err := hasOriginalFileTimes(vfs.Default, path, names)
		require.NoError(t, err)
		require.Equal(t, expected, isOriginal, name)
	}
	// cp -a preserves the modification time of a table, the node writes its manifest for an hour, and a restore adds a table.
	requireResultWithFile("000004.sst", -time.Hour, false)
	requireResultWithFile("MANIFEST-000007", time.Hour, true)
	requireResultWithFile("000005.sst", -time.Hour, false)
}
