package recordlog_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/sim/memstore"
	"github.com/lorvane/quorate/internal/sim/preload"
)

// BenchmarkRandomRead reads a log that has five times the packs of the cache.
func BenchmarkRandomRead(b *testing.B) {
	const logSize = 1000 * recordlog.PackSize
	records := make([][]byte, logSize)
	for index := range records {
		records[index] = preload.GenerateRecord(uint64(index))
	}
	rows, err := rowstore.Open(memstore.New())
	require.NoError(b, err)
	log, err := recordlog.Open(rows, 0)
	require.NoError(b, err)
	require.NoError(b, log.AppendPacked(records, func(tasks []func(), _ int) {
		for _, task := range tasks {
			task()
		}
	}))
	require.NoError(b, rows.CommitWithManifest())
	reader := log.GetReader()
	for name, read := range map[string]func(index uint64) (any, error){
		"entry":         func(index uint64) (any, error) { return reader.ReadEntry(index) },
		"proven_record": func(index uint64) (any, error) { return reader.ReadRange(index, 1, logSize) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for random := rand.New(rand.NewPCG(1, 2)); b.Loop(); {
				_, err := read(random.Uint64N(logSize))
				require.NoError(b, err)
			}
		})
	}
}
