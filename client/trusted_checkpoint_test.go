package client

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client/internal/lossacceptance"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// ExchangeHistory confirms any checkpoint, so the tests exercise the client's own checks.
func (n *fakeNode) ExchangeHistory(_ context.Context, report *wire.HistoryReport) (*wire.HistoryState, error) {
	state := &wire.HistoryState{IncludesCheckpoints: true}
	if n.getScript().showsEpochs && len(report.EpochCertificates) == 0 {
		n.committee.mutex.Lock()
		defer n.committee.mutex.Unlock()
		state.EpochCertificates = n.committee.epochCertificates
	}
	return state, nil
}

// newFixtureWithLog returns a committee that has decided claimIDs for a client on directory. All
// fixtures have the same keys, so two of them are a fork.
func newFixtureWithLog(t *testing.T, directory string, claimIDs ...string) *fixture {
	f := newFixture(t)
	c := f.newClient(clientKey, Options{EpochDirectory: directory})
	for _, claimID := range claimIDs {
		f.decideClaim(c, newClaim(claimID))
	}
	require.NoError(t, c.Close())
	return f
}

func TestRestartedClientAcceptsOnlyAnExtensionOfItsLog(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		directory := t.TempDir()
		newFixtureWithLog(t, directory, "a", "b")
		for _, claimIDs := range [][]string{{"x"}, {"a", "x"}, {"a", "y", "x"}, {"a", "y", "z", "w", "x"}} {
			fork := newFixtureWithLog(t, "", claimIDs...)
			c := fork.newClient(clientKey, Options{EpochDirectory: directory})
			_, err := c.committees[0].GetVoters().Nodes[0].GetRecords(fork.ctx, []uint64{uint64(len(claimIDs) - 1)})
			if len(claimIDs) > 1 {
				require.ErrorContains(t, err, "does not extend the checkpoint", claimIDs)
			} else {
				require.ErrorContains(t, err, "no consistency proof")
			}
			_, isCached := c.committees[0].GetCachedRecord(uint64(len(claimIDs) - 1))
			require.False(t, isCached)
		}

		extension := newFixtureWithLog(t, "", "a", "b", "c", "d", "x")
		extension.decideClaim(extension.newClient(clientKey, Options{EpochDirectory: directory}), newClaim("x"))
		saved := mustGet(deployment.ReadTrustedCheckpoint(directory, 0))
		require.Equal(t, string(extension.signedNote), saved.Checkpoint)
		require.Len(t, mustGet(os.ReadDir(deployment.GetTrustedCheckpointDirectory(directory, 0))), 1)
	})
}

func TestNodeThatLacksTheTrustedLogAnswersNoRead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		directory := t.TempDir()
		newFixtureWithLog(t, directory, "a")
		restored := newFixture(t)
		c := restored.newClient(clientKey, Options{EpochDirectory: directory})
		restored.setScript(0, replicaCount, editReplies(func(state *wire.HistoryState) { state.IncludesCheckpoints = false }))
		for _, n := range restored.nodes {
			n.stopServer()
			n.startServer()
		}
		_, err := c.Get(restored.ctx, "a")
		require.ErrorIs(t, err, ErrUnavailable)
		require.NotErrorIs(t, err, ErrLogConflict)
	})
}

func TestFaultyNodesNeitherHaltTheClientNorStartAGeneration(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		forged := checkpoint.LossAcceptance{Origin: f.config.GetOrigin(0), Generation: 1}
		forged.AddSignature(clientKey)
		for _, haltedCount := range []int{faultLimit, faultLimit + 1} {
			f.setScript(0, haltedCount, editReplies(func(state *wire.HistoryState) { state.Problem, state.LossAcceptance = "halted", forged.Encode() }))
			lossacceptance.CollectStates(f.ctx, c.committees[0], &wire.HistoryReport{IsStarting: true})
			require.Zero(t, c.committees[0].GetGeneration())
			if err := c.CheckReady(); haltedCount == faultLimit {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ErrLogConflict)
				require.ErrorContains(t, err, fmt.Sprint(haltedCount, " of the 7 nodes"))
			}
		}
	})
}

func TestNodesThatRecoverBeforeWatchDoNotCountAsHalted(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		c := f.newClient(clientKey, Options{})
		f.decideClaim(c, newClaim("a"))
		f.setScript(0, replicaCount, editReplies(func(state *wire.HistoryState) { state.Problem = "halted" }))
		for _, n := range f.nodes {
			n.stopServer()
			n.startServer()
		}
		time.Sleep(10 * time.Second)
		require.NoError(t, c.CheckReady())
	})
}

func TestDamagedCheckpointIsReported(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		directory := t.TempDir()
		f := newFixtureWithLog(t, directory, "a")
		checkpointDirectory := deployment.GetTrustedCheckpointDirectory(directory, 0)
		require.NoError(t, os.WriteFile(filepath.Join(checkpointDirectory, "9.json"), []byte(`{"checkpoint":"x"}`), 0o600))
		_, err := New(f.config, clientKey, Options{EpochDirectory: directory})
		require.ErrorContains(t, err, checkpointDirectory+" holds no valid checkpoint")
	})
}

func TestClientThatCannotSaveItsCheckpointRefusesUntilItCan(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f, directory := newFixture(t), t.TempDir()
		c := f.newClient(clientKey, Options{EpochDirectory: directory})
		f.decideClaim(c, newClaim("a"))
		// Unlike a permission, a file in place of the directory also stops the superuser.
		checkpointDirectory := deployment.GetTrustedCheckpointDirectory(directory, 0)
		require.NoError(t, os.RemoveAll(checkpointDirectory))
		require.NoError(t, os.WriteFile(checkpointDirectory, nil, 0o600))

		pending := mustGet(c.Submit(f.ctx, newClaim("b")))
		ctx, cancel := context.WithTimeout(f.ctx, 2*quorumclient.SaveRetryInterval)
		defer cancel()
		_, err := pending.Wait(ctx)
		require.ErrorIs(t, err, ErrPending)
		_, submitError := c.Submit(f.ctx, newClaim("c"))
		_, readError := c.Get(f.ctx, "b")
		for _, err := range []error{submitError, readError, c.CheckReady()} {
			require.ErrorIs(t, err, ErrCheckpointNotSaved)
			require.ErrorContains(t, err, "make "+checkpointDirectory+" writable")
		}

		require.NoError(t, os.Remove(checkpointDirectory))
		result := mustGet(pending.Wait(f.ctx))
		require.Equal(t, result.Certificate.Checkpoint, mustGet(deployment.ReadTrustedCheckpoint(directory, 0)).Checkpoint)
		require.NoError(t, c.CheckReady())
	})
}

func TestClientNeedsAWritableDirectory(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		directory := t.TempDir()
		require.NoError(t, os.Symlink("absent/directory", deployment.GetTrustedCheckpointDirectory(directory, 0)))
		_, err := New(newFixture(t).config, clientKey, Options{EpochDirectory: directory})
		require.ErrorIs(t, err, ErrCheckpointNotSaved)
	})
}

func TestClientsOnOneDirectoryKeepEachOthersCheckpoints(t *testing.T) {
	for _, forkIDs := range [][]string{{"x"}, {"x", "y"}, {"x", "y", "z"}} {
		t.Run(fmt.Sprint(len(forkIDs), " records"), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				directory, fork := t.TempDir(), newFixture(t)
				idle := fork.newClient(clientKey, Options{EpochDirectory: directory})
				original := newFixtureWithLog(t, directory, "a", "b")
				writer := fork.newClient(clientKey, Options{})
				for _, claimID := range forkIDs {
					fork.decideClaim(writer, newClaim(claimID))
				}
				_, err := idle.Get(fork.ctx, "x")
				require.ErrorIs(t, err, ErrUnavailable)
				require.Equal(t, string(original.signedNote), mustGet(deployment.ReadTrustedCheckpoint(directory, 0)).Checkpoint)
			})
		})
	}
}

func TestClientsOnOneDirectoryFollowOneLog(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f, options := newFixture(t), Options{EpochDirectory: t.TempDir()}
		clients := []*Client{f.newClient(clientKey, options), f.newClient(clientKey, options)}
		for index := range 6 {
			f.decideClaim(clients[index%2], newClaim(fmt.Sprint("A", index/3)))
			require.Equal(t, f.ledger.GetLogSize(), mustGet(checkpoint.ParseUnverified([]byte(mustGet(deployment.ReadTrustedCheckpoint(options.EpochDirectory, 0)).Checkpoint))).Size)
		}
	})
}
