package answerstore

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

var first, second, third = claim.Digest{1}, claim.Digest{2}, claim.Digest{3}

func openStore(t *testing.T, fileSystem vfs.FS, directory string) *Store {
	store, err := Open(fileSystem, directory)
	require.NoError(t, err)
	return store
}

func loadAnswers(t *testing.T, store *Store) (answers []string) {
	for _, subject := range []claim.Digest{first, second, third} {
		sealed, err := store.LoadAnswer(subject)
		require.NoError(t, err)
		answers = append(answers, string(sealed))
	}
	return answers
}

func TestSavedAnswersOutlastAPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openStore(t, disk, "/answers")
	require.NoError(t, store.SaveAnswers(map[claim.Digest][]byte{first: []byte("a"), second: []byte("bb")}, []claim.Digest{first, second}))
	require.NoError(t, store.SaveAnswers(map[claim.Digest][]byte{third: []byte("ccc")}, []claim.Digest{first, second, third}))
	require.Equal(t, []string{"a", "bb", "ccc"}, loadAnswers(t, store))
	require.Equal(t, []string{"a", "bb", "ccc"}, loadAnswers(t, openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), "/answers")))
}

func TestFileIsDeletedWithItsLastKeptAnswer(t *testing.T) {
	disk := vfs.NewMem()
	require.NoError(t, openStore(t, disk, "/answers").SaveAnswers(map[claim.Digest][]byte{first: []byte("a"), second: []byte("bb")}, []claim.Digest{first, second}))
	store := openStore(t, disk, "/answers")
	require.NoError(t, store.SaveAnswers(nil, []claim.Digest{second}))
	require.Equal(t, []string{"", "bb", ""}, loadAnswers(t, store))
	require.NoError(t, store.SaveAnswers(nil, []claim.Digest{third}))
	names, err := disk.List("/answers")
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestInterruptedSaveHidesNoOtherAnswer(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, openStore(t, vfs.Default, directory).SaveAnswers(map[claim.Digest][]byte{first: []byte("a")}, []claim.Digest{first}))
	entry := slices.Concat(second[:], []byte{2, 0, 0, 0, 'b', 'b'})
	for length := range entry {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "interrupted"), entry[:length], 0o600))
		require.Equal(t, []string{"a", "", ""}, loadAnswers(t, openStore(t, vfs.Default, directory)))
	}
}
