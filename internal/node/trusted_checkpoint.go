package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

// trustedCheckpointSaveInterval bounds the age of the saved checkpoint, and separates the retries of a failed write.
const trustedCheckpointSaveInterval = time.Second

// maxReportedRevokedKeys is the bound of HistoryState.revoked_client_keys.
const maxReportedRevokedKeys = 1024

// trustedState is immutable.
type trustedState struct {
	deployment.NodeTrustedCheckpoint
	// logSize is that of Checkpoint.
	logSize           uint64
	epochCertificates [][]byte
}

// trustedCheckpointStore keeps the certified state beside the node's key, where a restore of the data directory does not roll it back.
type trustedCheckpointStore struct {
	config    *deployment.NodeConfig
	directory *storage.Directory
	logger    *slog.Logger
	// hadFile is set if an earlier incarnation has saved a trusted checkpoint.
	hadFile bool
	latest  atomic.Pointer[trustedState]
	// isUnwritable is set from a failed write at the start, or a failed retry, until a save succeeds.
	isUnwritable atomic.Bool

	// saveMutex guards saved and hasSaveFailed.
	saveMutex     sync.Mutex
	hasSaveFailed bool
	saved         trustedState
	errorLog      rate.Sometimes
}

func openTrustedCheckpointStore(config *deployment.NodeConfig, directory *storage.Directory, logger *slog.Logger) (*trustedCheckpointStore, error) {
	stored, err := deployment.ReadNodeState[deployment.NodeTrustedCheckpoint](config.Directory, deployment.NodeTrustedCheckpointFileName)
	if err != nil {
		return nil, err
	}
	w := &trustedCheckpointStore{config: config, directory: directory, logger: logger, hadFile: stored != nil, errorLog: rate.Sometimes{Interval: time.Minute}}
	var writeErr error
	if stored != nil {
		asserted, _ := checkpoint.ParseUnverified([]byte(stored.Checkpoint)) // The replica verifies it.
		if origin := config.Cluster.GetOrigin(config.Committee); asserted.Origin != "" && asserted.Origin != origin {
			return nil, fmt.Errorf("%s in %s is of committee %s, and cluster.json names %s; correct cluster.json, or, if the cluster is new, move that file, "+
				"%s and epochs-*.jsonl away", deployment.NodeTrustedCheckpointFileName, config.Directory, asserted.Origin, origin, deployment.EndorsedLossFileName)
		}
		w.saved.NodeTrustedCheckpoint, w.saved.logSize = *stored, asserted.Size
		writeErr = deployment.WriteNodeState(config.Directory, deployment.NodeTrustedCheckpointFileName, stored)
	} else {
		writeErr = deployment.CheckWritable(config.Directory)
	}
	// The store may be a snapshot from before the first failed save. The mark is durable, because a start
	// with a writable config.Directory cannot detect that rollback.
	if writeErr != nil {
		if err := directory.MarkTrustedCheckpointStale(); err != nil {
			return nil, err
		}
		w.isUnwritable.Store(true)
		logger.Error("cannot write "+deployment.NodeTrustedCheckpointFileName+", so the store counts as restored until the node has recovered, also after a restart; make the directory writable",
			"directory", config.Directory, "error", writeErr)
	}
	if w.saved.Sequence, err = directory.ReconcileTrustedCheckpointSequence(w.saved.Sequence); err != nil {
		return nil, fmt.Errorf("compare the data directory with %s: %w", deployment.NodeTrustedCheckpointFileName, err)
	}
	w.saved.epochCertificates, err = deployment.ReadEpochs(config.Directory, config.Committee)
	w.latest.Store(new(w.saved))
	return w, err
}

// observeView saves a change of keys or of the generation at once, and leaves a new checkpoint to runSaver.
func (w *trustedCheckpointStore) observeView(previous, current *view) {
	last := w.latest.Load()
	next := *last
	// A store that has a conflict may hold void epochs.
	if _, hasConflict := errors.AsType[*replica.Conflict](current.logProblem); !hasConflict {
		next.epochCertificates = current.chain.EncodedCertificates
	}
	isNewGeneration := !bytes.Equal(current.lossAcceptance, last.LossAcceptance)
	if isNewGeneration {
		next.TrustedCheckpoint, next.logSize = deployment.TrustedCheckpoint{LossAcceptance: current.lossAcceptance}, 0
	}
	// A ready log includes every checkpoint that its epochs verify, so a larger one is of a discarded fork.
	// A later epoch could make it verifiable again.
	isCheckpointVoid := current.ready && current.logSize < next.logSize
	if isCheckpointVoid {
		w.logger.Warn("replacing the checkpoint of "+deployment.NodeTrustedCheckpointFileName+", which the committee's epochs do not verify", "checkpoint", next.Checkpoint)
	}
	if isCheckpointVoid || current.certifiedSize > next.logSize {
		next.Checkpoint, next.logSize = string(current.certifiedNote), current.certifiedSize
	}
	if !slices.Equal(current.clients, previous.clients) || current.ready != previous.ready {
		next.RevokedClientKeys = updateRevokedKeys(last.RevokedClientKeys, previous, current)
	}
	if current.ready {
		next.Archives = current.status.Archives
	}
	w.latest.Store(&next)
	if isNewGeneration || isCheckpointVoid || current.membership != previous.membership || len(next.RevokedClientKeys) != len(last.RevokedClientKeys) {
		w.saveState()
	}
}

func updateRevokedKeys(revokedKeys [][]byte, previous, current *view) [][]byte {
	revokedKeys = slices.Clone(revokedKeys)
	for _, client := range previous.clients {
		if !current.clients.ContainsKey(client.PublicKey) {
			revokedKeys = append(revokedKeys, client.PublicKey)
		}
	}
	// A state transfer skips revocations, which the ledger lists from rules version 4.
	for _, client := range current.status.RevokedClientKeys {
		revokedKeys = append(revokedKeys, client.PublicKey)
	}
	// Only a current ledger shows that a key has been authorized again.
	if current.ready {
		revokedKeys = slices.DeleteFunc(revokedKeys, current.clients.ContainsKey)
	}
	slices.SortFunc(revokedKeys, bytes.Compare)
	return slices.CompactFunc(revokedKeys, bytes.Equal)
}

// listRevokedKeys returns up to maxReportedRevokedKeys revoked keys, beginning with those in authorized.
func (w *trustedCheckpointStore) listRevokedKeys(authorized ledger.ClientSet) (keys [][]byte) {
	for _, key := range w.latest.Load().RevokedClientKeys {
		if authorized.ContainsKey(key) {
			keys = slices.Insert(keys, 0, key)
		} else {
			keys = append(keys, key)
		}
	}
	return keys[:min(len(keys), maxReportedRevokedKeys)]
}

// runSaver saves the state periodically until ctx ends.
func (w *trustedCheckpointStore) runSaver(ctx context.Context) {
	for delay.Sleep(ctx, trustedCheckpointSaveInterval) {
		w.saveOrMarkStale()
	}
}

// saveOrMarkStale marks the store if a save fails again, because a trusted checkpoint that does not advance cannot show a
// later rollback of the data volume. One failure is like a power loss, and a node whose data volume is full too stops first.
func (w *trustedCheckpointStore) saveOrMarkStale() {
	w.saveMutex.Lock()
	defer w.saveMutex.Unlock()
	isRetry := w.hasSaveFailed
	if w.saveLocked(); isRetry && w.hasSaveFailed {
		w.isUnwritable.Store(true)
		if w.latest.Load().Checkpoint != w.saved.Checkpoint {
			_ = w.directory.MarkTrustedCheckpointStale() // The next call repeats it, and a failed data volume stops the node.
		}
	}
}

func (w *trustedCheckpointStore) saveState() {
	w.saveMutex.Lock()
	defer w.saveMutex.Unlock()
	w.saveLocked()
}

func (w *trustedCheckpointStore) saveLocked() {
	err := w.writeChangedFiles(*w.latest.Load())
	if w.hasSaveFailed = err != nil; w.hasSaveFailed {
		w.errorLog.Do(func() {
			w.logger.Error("cannot save the certified state beside the node's key, and will retry; make the directory writable, or the next start counts as a restore",
				"directory", w.config.Directory, "error", err)
		})
	} else {
		w.isUnwritable.Store(false)
	}
}

// writeChangedFiles writes the epochs first, because they prove the keys of the checkpoint.
func (w *trustedCheckpointStore) writeChangedFiles(latest trustedState) error {
	if !slices.EqualFunc(latest.epochCertificates, w.saved.epochCertificates, bytes.Equal) {
		if err := deployment.WriteEpochs(w.config.Directory, w.config.Committee, latest.epochCertificates); err != nil {
			return err
		}
	}
	latest.Sequence = w.saved.Sequence
	var sequenceErr error
	if w.hasSaveFailed || w.isUnwritable.Load() || !reflect.DeepEqual(latest.NodeTrustedCheckpoint, w.saved.NodeTrustedCheckpoint) {
		// The clock keeps the sequence above that of older snapshots after a loss of both files.
		nextSequence := max(latest.Sequence+1, uint64(max(0, time.Now().UnixMicro())))
		// The checkpoint is saved even if the data volume has failed.
		if sequenceErr = w.directory.WriteTrustedCheckpointSequence(nextSequence); sequenceErr == nil {
			latest.Sequence = nextSequence
		}
		if err := deployment.WriteNodeState(w.config.Directory, deployment.NodeTrustedCheckpointFileName, latest.NodeTrustedCheckpoint); err != nil {
			return err
		}
		if sequenceErr == nil {
			sequenceErr = w.directory.ConfirmTrustedCheckpointSequence(nextSequence)
		}
	}
	w.saved = latest
	return sequenceErr
}

// detectRestore reports whether the store may lack what the node has signed. It otherwise marks the store as current.
func (w *trustedCheckpointStore) detectRestore() (isRestored bool, err error) {
	provenance, err := w.directory.ReadProvenance()
	if err != nil {
		return false, fmt.Errorf("check whether the data directory was restored: %w", err)
	}
	// A start with a read-only directory leaves the file, and a sequence in the store.
	isFirstStart := deployment.ConsumeFirstStart(w.config.Directory) && w.saved.Sequence == 0
	// Without a trusted checkpoint, an unmarked store is that of a node that is being upgraded.
	if provenance == storage.StoreCurrent || !w.hadFile && (provenance == storage.StoreUnmarked || provenance == storage.StoreCreated && isFirstStart) {
		return false, w.directory.MarkCurrent()
	}
	w.logger.Info("the data directory is empty or a copy, so it counts as restored until the node is ready")
	return true, nil
}
