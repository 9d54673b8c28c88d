package quorumclient

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/stallguard"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/verify"
)

// newOfflineCommittee returns a committee of four replicas that has no connections.
func newOfflineCommittee(t *testing.T) *Committee {
	config := &cluster.Config{ID: "test", AdminKey: signing.GetPublicKey(simkeys.DeriveKey("admin")), Committees: make([]cluster.Committee, 1)}
	for index := range 4 {
		name := fmt.Sprint("replica", index)
		config.Committees[0].Replicas = append(config.Committees[0].Replicas,
			cluster.Replica{Index: index, Family: name, VerifierKey: simkeys.FormatVerifierKey(index, simkeys.DeriveKey(name))})
	}
	verifier, err := verify.New(config)
	require.NoError(t, err)
	runtime := NewRuntime(Settings{Verifier: verifier, EpochDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	t.Cleanup(runtime.Close)
	c, err := NewCommittee(runtime, config, 0)
	require.NoError(t, err)
	return c
}

func TestClientRefusesWhileItsDiskIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, released := newOfflineCommittee(t), make(chan struct{})
		_, err := stallguard.RunWithTimeout(&c.saveGuard, time.Second, func() (struct{}, error) { return <-released, nil })
		require.ErrorIs(t, err, stallguard.ErrStalled)

		isReplaced, err := c.replaceTrustedCheckpoint(c.trusted.Load(), &trustedCheckpoint{})
		require.ErrorIs(t, err, ErrCheckpointNotSaved)
		require.False(t, isReplaced)
		time.Sleep(2 * SaveRetryInterval)
		require.ErrorIs(t, c.CheckAccess(), stallguard.ErrStalled)
		close(released)
		time.Sleep(2 * SaveRetryInterval)
		require.NoError(t, c.CheckAccess())
	})
}

// A reply that was verified before an accepted loss can add its records to the cache after it.
func TestCachedRecordOfAnotherGenerationIsNotReturned(t *testing.T) {
	c := newOfflineCommittee(t)
	current := &ProvenRecord{}
	c.records.Add(0, current)
	c.records.Add(1, &ProvenRecord{generation: 1})
	_, isCached := c.GetCachedRecord(1)
	require.False(t, isCached)
	require.Equal(t, []*ProvenRecord{current}, c.listCachedRecords(0, 2))
}
