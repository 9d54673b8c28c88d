package memstore

import (
	"flag"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/node/storage"
)

func init() { _ = flag.Set("rapid.seed", "1") }

func listRows(t require.TestingT, store kv.Store, lower, upper []byte, maxCount int) (rows []string) {
	require.NoError(t, store.Scan(lower, upper, func(key, value []byte) bool {
		rows = append(rows, string(key)+"="+string(value))
		return len(rows) < maxCount
	}))
	return rows
}

var keyGenerator = rapid.SliceOfN(rapid.ByteRange('a', 'd'), 1, 2)

func commitRandomBatch(t *rapid.T, stores ...kv.Store) {
	var batches []kv.Batch
	for _, store := range stores {
		batches = append(batches, store.NewBatch())
	}
	for range rapid.IntRange(0, 4).Draw(t, "writeCount") {
		kind, key, other := rapid.IntRange(0, 4).Draw(t, "kind"), keyGenerator.Draw(t, "key"), keyGenerator.Draw(t, "other")
		for _, batch := range batches {
			switch kind {
			case 0:
				batch.Delete(key)
			case 1:
				batch.DeleteRange(key, other)
			case 2:
				batch.Put(key, nil)
			default:
				batch.Put(key, other)
			}
		}
	}
	for _, batch := range batches {
		require.NoError(t, batch.Commit())
	}
}

func TestStoreMatchesPebble(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		database, err := storage.OpenDatabase("store", storage.DatabaseOptions{
			Environment: storage.Environment{FileSystem: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)},
			CacheBytes:  1 << 20, MemtableBytes: 256 << 10,
		})
		require.NoError(t, err)
		defer database.Close()
		store := New()
		boundGenerator := rapid.OneOf(keyGenerator, rapid.Just[[]byte](nil))
		for range 20 {
			commitRandomBatch(t, store, database)
			key := keyGenerator.Draw(t, "key")
			expected, err := database.Get(key)
			require.NoError(t, err)
			actual, err := store.Get(key)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			lower, upper, maxCount := boundGenerator.Draw(t, "lower"), boundGenerator.Draw(t, "upper"), rapid.IntRange(1, 20).Draw(t, "maxCount")
			require.Equal(t, listRows(t, database, lower, upper, maxCount), listRows(t, store, lower, upper, maxCount))
		}
	})
}

func TestCrashKeepsPrefixOfUnsyncedBatches(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := New()
		commitRandomBatch(t, store)
		require.NoError(t, store.Sync())
		states := [][]string{listRows(t, store, nil, nil, 100)}
		for range 6 {
			commitRandomBatch(t, store)
			states = append(states, listRows(t, store, nil, nil, 100))
		}
		for keptCount, expected := range states {
			crashed := store.Clone()
			crashed.Crash(keptCount)
			require.Equal(t, expected, listRows(t, crashed, nil, nil, 100))
			require.Zero(t, crashed.GetUnsyncedCount())
		}
		require.Equal(t, states[6], listRows(t, store, nil, nil, 100), "a clone must not change its original")
	})
}

func TestInjectedFailureMayTakeEffect(t *testing.T) {
	for _, operation := range []Operation{OperationCommit, OperationSync} {
		for fault, expected := range map[Fault][]string{FailWithoutEffect: nil, FailAfterEffect: {"key=value"}} {
			store := New()
			store.SetInjector(func(current Operation) Fault {
				if current == operation {
					return fault
				}
				return NoFault
			})
			batch := store.NewBatch()
			batch.Put([]byte("key"), []byte("value"))
			errs := map[Operation]error{OperationCommit: batch.Commit(), OperationSync: store.Sync()}
			require.ErrorIs(t, errs[operation], ErrInjected)
			store.Crash(0)
			require.Equal(t, expected, listRows(t, store, nil, nil, 100))
		}
	}
}
