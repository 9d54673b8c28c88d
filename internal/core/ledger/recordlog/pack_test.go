package recordlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/sim/memstore"
)

func FuzzPackPreservesAnyRecords(f *testing.F) {
	digest := strings.Repeat("0a", digestBytes)
	var manyLabels strings.Builder
	for index := range 2 * maxColumnCount {
		fmt.Fprintf(&manyLabels, `,"name%d":%d`, index, index)
	}
	for _, seed := range []string{
		"", `":`, `"":"":":`, `{"a":{"b":[{"c":"x\":y"}]}}`, `{"d":"` + digest + `"}`, `{"d":"` + digest + `","e":"` + strings.ToUpper(digest) + `","f":1}`, manyLabels.String(),
		`{"a":[-1,65534,300],"b":[65535,1000],"c":[0100,1000],"d":[+100,1000],"e":[-2,10000],"f":[1000,],"a":[-1,65534,300],"g":1}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		records := [][]byte{content, {}, content[len(content)/2:], content}
		pack := encodePack(records)
		decoded, err := decodePack(pack)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("%q", records), fmt.Sprintf("%q", decoded.formatRecords(0, decoded.getRecordCount())))
		require.NotPanics(t, func() {
			_, _ = decodePack(pack[:len(pack)/2])
			_, _ = decodePack(append([]byte{packVersion}, content...))
		})
	})
}

func runSequentially(tasks []func(), _ int) {
	for _, task := range tasks {
		task()
	}
}

func TestPackedLogHasTheSameRecordsAndProofs(t *testing.T) {
	const logSize = 5*PackSize + 7
	var records [][]byte
	for index := range logSize {
		records = append(records, fmt.Appendf(nil, `{"index":%d}`, index))
	}
	store := memstore.New()
	rows, err := rowstore.Open(store)
	require.NoError(t, err)
	log, err := Open(rows, 0)
	require.NoError(t, err)
	// The first call writes two packs directly, and the second only rows, of which PackRecords replaces two more packs.
	require.NoError(t, log.AppendPacked(records[:2*PackSize+1], runSequentially))
	require.NoError(t, log.AppendPacked(records[2*PackSize+1:], runSequentially))
	require.NoError(t, log.PackRecords(2, runSequentially))
	require.NoError(t, rows.CommitWithManifest())
	for _, prefix := range []byte{rowstore.PrefixRecord, rowstore.PrefixTreeNode} {
		rowCount := 0
		require.NoError(t, store.Scan([]byte{prefix}, []byte{prefix + 1}, func(_, _ []byte) bool { rowCount++; return true }))
		require.Equal(t, PackSize+7, rowCount)
	}

	root := log.GetRoot()
	for _, first := range []uint64{0, 1, PackSize - 1, PackSize, 3*PackSize + 77, 4*PackSize - 1, 4 * PackSize, logSize - 1} {
		reopened, err := Open(rows, logSize)
		require.NoError(t, err)
		require.Equal(t, root, reopened.GetRoot())
		for _, count := range []uint64{1, 2, logSize} {
			logRange, err := reopened.GetReader().ReadRange(first, count, logSize)
			require.NoError(t, err)
			require.Equal(t, records[first:min(first+count, logSize)], logRange.Records)
			_, err = merklelog.VerifyRange(logRange, logSize, root)
			require.NoError(t, err)
		}
		prefix, err := Open(rows, first)
		require.NoError(t, err)
		require.Equal(t, root, prefix.ComputeExtendedRoot(slices.Clone(records[first:])))
	}
	require.NoError(t, CheckLogExtends(store, logSize, store))
	require.ErrorContains(t, CheckLogExtends(memstore.New(), logSize, store), "lacks its record")
}

type countingStore struct {
	kv.Store
	packReadCount int
}

func (s *countingStore) Get(key []byte) ([]byte, error) {
	if key[0] == rowstore.PrefixPack {
		s.packReadCount++
	}
	return s.Store.Get(key)
}

func TestOpenDecisionsInAnyOrderDecodeEachPackOnce(t *testing.T) {
	const packCount, openInterval = 2 * cachedPackCount, 32
	var records [][]byte
	for index := range packCount*PackSize + 1 {
		records = append(records, fmt.Appendf(nil, `{"kind":"decision","sequence":%d}`, index))
	}
	store := &countingStore{Store: memstore.New()}
	rows, err := rowstore.Open(store)
	require.NoError(t, err)
	log, err := Open(rows, 0)
	require.NoError(t, err)
	require.NoError(t, log.AppendPacked(records, runSequentially))
	require.NoError(t, rows.CommitWithManifest())
	listOpen := func(firstIndex, endIndex uint64) (indexes []uint64, _ error) {
		for index := firstIndex; index < endIndex; index += openInterval {
			indexes = append(indexes, index)
		}
		return indexes, nil
	}
	store.packReadCount = 0
	for _, position := range rand.New(rand.NewPCG(1, 2)).Perm(len(records)/openInterval + 1) {
		decided, err := log.ReadOpenDecision(uint64(position*openInterval), listOpen)
		require.NoError(t, err)
		require.EqualValues(t, position*openInterval, decided.Sequence)
		log.EvictOpenDecision(decided.Sequence)
	}
	require.Equal(t, packCount, store.packReadCount)
	require.Zero(t, log.openRecords.Len())
}
