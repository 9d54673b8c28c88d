package node

import (
	"errors"
	"log/slog"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/node/storage"
)

var errStoreQuarantined = errors.New("the corrupt store was set aside")

// closeDirectory returns runErr with any error of its own. If runErr is a corrupt value, such as a
// snapshot, it instead sets the store aside and returns errStoreQuarantined.
func closeDirectory(directory *storage.Directory, logger *slog.Logger, runErr error) error {
	if !errors.Is(runErr, kv.ErrUnreadableValue) {
		return errors.Join(runErr, directory.Close())
	}
	if err := directory.CloseAndQuarantine(replicastore.CopySafetyRows); err != nil {
		return errors.Join(runErr, err)
	}
	logger.Error("moved the corrupt store to store.corrupt; recovering from the peers, which needs no action", "error", runErr)
	return errStoreQuarantined
}

// removeQuarantine deletes a store that was set aside, if the node has recovered all its records.
func (n *node) removeQuarantine(directory *storage.Directory) {
	err := directory.RemoveQuarantine(func(quarantined kv.Store) error {
		return recordlog.CheckLogExtends(n.store, n.view.Load().logSize, quarantined)
	})
	if err != nil {
		n.logger.Error("keeping the corrupt store; delete it once its data is known to exist elsewhere", "error", err)
	}
}
