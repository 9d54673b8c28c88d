package storage

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTablesHoldNoDescriptors(t *testing.T) {
	directory := t.TempDir()
	database, err := OpenDatabase(directory, DatabaseOptions{CacheBytes: 8 << 20, MemtableBytes: 1 << 20, DisableLog: true})
	require.NoError(t, err)
	defer database.Close()
	// Each first byte gets a table and a blob file.
	const keyCount = 40
	batch, value := database.NewBatch(), make([]byte, 2*minBlobValueBytes)
	for index := range byte(keyCount) {
		batch.Put([]byte{'A' + index}, value)
	}
	require.NoError(t, batch.Commit())
	require.NoError(t, database.Sync())
	for index := range byte(keyCount) {
		stored, err := database.Get([]byte{'A' + index})
		require.NoError(t, err)
		require.Equal(t, value, stored)
	}

	descriptors, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	openCount := 0
	for _, descriptor := range descriptors {
		if path, _ := os.Readlink(descriptor); strings.HasPrefix(path, directory) {
			openCount++
		}
	}
	require.Positive(t, openCount)
	require.Less(t, openCount, keyCount/2)
}
