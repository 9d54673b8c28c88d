package merklelog

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

type mapStore map[string][]byte

func (s mapStore) Get(key []byte) ([]byte, error) { return s[string(key)], nil }
func (s mapStore) Put(key, value []byte)          { s[string(key)] = value }

func buildLog(t testing.TB, size int) (*Log, mapStore, [][]byte) {
	store := mapStore{}
	log, err := Open(0, store)
	require.NoError(t, err)
	records := make([][]byte, size)
	for index := range records {
		records[index] = fmt.Appendf(nil, "record %d", index)
		log.Append(records[index])
	}
	return log, store, records
}

func buildRange(t testing.TB, log *Log, records [][]byte, first, end, treeSize uint64) *wire.LogRange {
	left, right, err := log.ProveRange(first, end, treeSize)
	require.NoError(t, err)
	return &wire.LogRange{FirstIndex: first, Records: records[first:end], LeftHashes: left, RightHashes: right}
}

// referenceTree is the same tree in the Go checksum database's implementation.
type referenceTree []tlog.Hash

func (r referenceTree) ReadHashes(indexes []int64) (hashes []tlog.Hash, _ error) {
	for _, index := range indexes {
		hashes = append(hashes, r[index])
	}
	return hashes, nil
}

func TestEveryRangeMatchesReferenceImplementation(t *testing.T) {
	log, store, records := buildLog(t, 35)
	var reference referenceTree
	roots := [][32]byte{sha256.Sum256(nil)}
	for treeSize := uint64(1); treeSize <= log.GetSize(); treeSize++ {
		hashes, err := tlog.StoredHashes(int64(treeSize-1), records[treeSize-1], reference)
		require.NoError(t, err)
		reference = append(reference, hashes...)
		root, err := tlog.TreeHash(int64(treeSize), reference)
		require.NoError(t, err)
		reopened, err := Open(treeSize, store)
		require.NoError(t, err)
		require.Equal(t, [32]byte(root), reopened.GetRoot())
		prefixRoot, err := log.ComputePrefixRoot(treeSize)
		require.NoError(t, err)
		require.Equal(t, [32]byte(root), prefixRoot)
		roots = append(roots, root)

		for first := range treeSize {
			for end := first + 1; end <= treeSize; end++ {
				verified, err := VerifyRange(buildRange(t, log, records, first, end, treeSize), treeSize, root)
				require.NoError(t, err)
				for size, expected := range roots {
					actual, found := verified.FindPrefixRoot(uint64(size))
					require.Equal(t, first <= uint64(size) && uint64(size) <= end, found)
					require.Equal(t, found, actual == expected)
				}
				for index := first; index < end; index++ {
					inclusionProof := verified.ProveInclusion(index)
					var converted tlog.RecordProof
					for _, hash := range inclusionProof {
						converted = append(converted, tlog.Hash(hash))
					}
					require.NoError(t, tlog.CheckRecord(converted, int64(treeSize), root, int64(index), tlog.RecordHash(records[index])))
					require.NoError(t, VerifyInclusion(records[index], index, inclusionProof, treeSize, root))
				}
			}
		}
	}
}

func TestReplayAfterReopenYieldsSameRoot(t *testing.T) {
	log, store, records := buildLog(t, 100)
	reopened, err := Open(37, store)
	require.NoError(t, err)
	for _, record := range records[37:] {
		reopened.Append(record)
	}
	require.Equal(t, log.GetRoot(), reopened.GetRoot())

	_, err = Open(101, store)
	require.ErrorContains(t, err, "tree row of leaf 100")
	_, _, err = log.ProveRange(0, 1, 101)
	require.ErrorContains(t, err, "outside the log")
}

func TestVerifyRangeRejectsForgeries(t *testing.T) {
	log, _, records := buildLog(t, 29)
	forgeries := map[string]func(*wire.LogRange){
		"changed record":     func(r *wire.LogRange) { r.Records[1] = []byte("other") },
		"swapped records":    func(r *wire.LogRange) { slices.Reverse(r.Records) },
		"dropped record":     func(r *wire.LogRange) { r.Records = r.Records[1:] },
		"no records":         func(r *wire.LogRange) { r.Records = nil },
		"shifted index":      func(r *wire.LogRange) { r.FirstIndex++ },
		"overflowing index":  func(r *wire.LogRange) { r.FirstIndex = math.MaxUint64 },
		"changed left hash":  func(r *wire.LogRange) { r.LeftHashes[0][0] ^= 1 },
		"changed right hash": func(r *wire.LogRange) { r.RightHashes[0][0] ^= 1 },
		"short hash":         func(r *wire.LogRange) { r.LeftHashes[0] = r.LeftHashes[0][:31] },
		"extra hash":         func(r *wire.LogRange) { r.RightHashes = append(r.RightHashes, r.RightHashes[0]) },
	}
	for name, forge := range forgeries {
		var forged wire.LogRange
		require.NoError(t, forged.UnmarshalVT(wire.Encode(buildRange(t, log, records, 5, 11, 29))))
		forge(&forged)
		_, err := VerifyRange(&forged, 29, log.GetRoot())
		require.Error(t, err, name)
	}
	_, err := VerifyRange(nil, 29, log.GetRoot())
	require.Error(t, err)
}

type discardStore struct{ mapStore }

func (discardStore) Put(_, _ []byte) {}

func BenchmarkAppend(b *testing.B) {
	log, err := Open(0, discardStore{})
	require.NoError(b, err)
	record := make([]byte, 450)
	for b.Loop() {
		log.Append(record)
	}
}

func BenchmarkVerifyRangeAndProve100(b *testing.B) {
	log, _, records := buildLog(b, 100_000)
	logRange, root := buildRange(b, log, records, 99_880, 99_980, 100_000), log.GetRoot()
	for b.Loop() {
		verified, err := VerifyRange(logRange, 100_000, root)
		require.NoError(b, err)
		for index := range uint64(100) {
			verified.ProveInclusion(99_880 + index)
		}
	}
}
