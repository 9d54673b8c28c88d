package client

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The scripted nodes and their ledger run in the same process, so these figures bound the
// client's cost from above. A CPU profile separates the two.

func BenchmarkDecide(b *testing.B) {
	for name, format := range map[string]string{"distinct histories": "B%d", "one history": "A~%d"} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b)
			c := f.newClient(clientKey, Options{})
			f.decideClaim(c, newClaim("A"))
			var claimCount atomic.Int64
			b.SetParallelism(256)
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					_, err := c.Decide(b.Context(), newClaim(fmt.Sprintf(format, claimCount.Add(1))))
					assert.NoError(b, err)
				}
			})
		})
	}
}

func BenchmarkGetLatest(b *testing.B) {
	const claimCount = 2000
	f := newFixture(b)
	writer, reader := f.newClient(clientKey, Options{}), f.newClient(clientKey, Options{})
	var pendings []*Pending
	for index := range claimCount {
		pendings = append(pendings, f.enqueueAll(f.ctx, writer, newClaim(fmt.Sprint("A", index)))...)
	}
	for _, pending := range pendings {
		_, err := pending.Wait(f.ctx)
		require.NoError(b, err)
	}
	b.SetParallelism(64)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		keys := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, claimCount-1)
		for iterations.Next() {
			_, err := reader.GetLatest(b.Context(), fmt.Sprint("A", keys.Uint64()))
			assert.NoError(b, err)
		}
	})
}
