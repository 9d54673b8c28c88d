package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/knownissue"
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
	// cp -a has preserved the modification time of the table. The node has then written its manifest for an hour.
	for name, offset := range map[string]time.Duration{"000004.sst": -time.Hour, "MANIFEST-000007": time.Hour} {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), nil, 0o600))
		require.NoError(t, os.Chtimes(filepath.Join(path, name), time.Time{}, birthTime.Add(offset)))
	}
	isOriginal, err := hasOriginalFileTimes(vfs.Default, path, []string{"000004.sst", "MANIFEST-000007"})
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "bug-upgrade-taken-for-a-restore.md", func(t testing.TB) { require.True(t, isOriginal) })
}
