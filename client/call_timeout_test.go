package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client/internal/quorumclient"
)

func TestClientConfirmsTheLogOnALongRoundTrip(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The canceled replies end.
		// The fixture intercepts only a report that has a checkpoint.
		directory := t.TempDir()
		f := newFixtureWithLog(t, directory, "A")
		f.setScript(0, replicaCount, interceptMethod("ExchangeHistory", func(call scriptedCall) (any, error) {
			time.Sleep(3100 * time.Millisecond)
			return call.serve()
		}))
		distant := f.newClient(clientKey, Options{EpochDirectory: directory})
		time.Sleep(DefaultReadTimeout)
		require.Len(t, distant.ListResponsiveNodes()[0], replicaCount)
	})
}

func TestStalledMinorityCannotExtendTheCallTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.setScript(0, (replicaCount-1)/3, interceptMethod("Lookup", func(call scriptedCall) (any, error) {
			start := time.Now()
			<-call.ctx.Done()
			assert.LessOrEqual(t, time.Since(start), quorumclient.CallTimeout)
			return nil, call.ctx.Err()
		}))
		reader := f.newClient(clientKey, Options{})
		for range 3 {
			_, err := reader.Get(t.Context(), "A")
			require.ErrorIs(t, err, ErrNotFound)
			time.Sleep(DefaultReadTimeout)
		}
	})
}
