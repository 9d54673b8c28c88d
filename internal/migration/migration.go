// Package migration converts a data directory of format 1 to format 2.
//
// A format 1 store holds a snapshot, and the records and archive entries that the node executed
// after it. Nodes stop at different positions of that one sequence, which this package calls cuts.
// The conversion needs no replay under the old rules: the snapshot, the records and the archive up
// to a cut determine a snapshot of format 2 (convert.go).
//
// All nodes must convert the same cut, and it must contain every certified record, although a
// client may hold the only certificate. A node therefore signs the checkpoint of a converted cut
// only if that log is at least as long as its own (agreement.go). A quorum of such signatures
// shares an honest signer with every earlier certificate.
//
// If the honest nodes have stopped at one cut, no f Byzantine nodes can fail the agreement. Otherwise they
// can, by staying silent: records that at most f nodes hold can be neither trusted nor dropped.
//
// The directory does not change until the node holds that quorum's note. One atomic batch then
// replaces the state (rewrite.go), and every later step can be repeated after a crash. A late node that
// cannot obtain the note sets its store aside, and recovers from its peers.
package migration

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/signing"
)

// Run migrates the format 1 data directory at path, together with the node's peers. It returns what is
// left of the cold-start wait, so that the committee waits for an absent peer only once.
func Run(ctx context.Context, config *deployment.NodeConfig, path string, logger *slog.Logger) (remainingWait time.Duration, err error) {
	identity, err := storage.NewIdentity(config.Cluster, config.Committee, config.Replica, signing.GetPublicKey(config.Key))
	if err != nil {
		return 0, err
	}
	directory, err := storage.OpenFormat1Directory(path, identity)
	if err != nil {
		return 0, err
	}
	defer func() {
		if !errors.Is(err, errNoteUnavailable) {
			err = errors.Join(err, directory.Close())
			return
		}
		logger.Warn("moving the store of format 1 to store.corrupt; recovering from the peers, which needs no action", "cause", err)
		if remainingWait, err = config.ColdStartWait, directory.CloseAndQuarantine(markReplacement); err == nil {
			err = storage.WriteIdentity(path, identity)
		}
	}()
	finishMigration := func() error {
		logger.Info("indexing the migrated log")
		state, err := ledger.Open(config.Cluster, config.Committee, directory.Store)
		if err != nil {
			return err
		}
		if err := errors.Join(state.RebuildRows(), directory.Store.Sync()); err != nil {
			return err
		}
		return storage.WriteIdentity(path, identity)
	}
	if note, err := directory.Store.Get([]byte{keyCertificate}); err != nil {
		return 0, err
	} else if note != nil {
		return config.ColdStartWait, finishMigration()
	}
	old, err := openSource(config, directory.Store)
	if err != nil {
		return 0, err
	}
	logger.Info("the data directory is of format 1; waiting for the peers to migrate it", "log_size", old.cut.LogSize)
	err = runExchange(ctx, old, logger, func(note []byte, elapsedWait time.Duration) error {
		remainingWait = max(time.Millisecond, config.ColdStartWait-elapsedWait)
		if err := old.rewriteStore(note); err != nil {
			return err
		}
		return finishMigration()
	})
	return remainingWait, err
}
