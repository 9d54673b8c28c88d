package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/replica/epochstore"
	"github.com/lorvane/quorate/internal/core/replica/forkdetection"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
)

// ArchivedLog is a certified log in an archive. All its content is verified.
type ArchivedLog struct {
	Chain      *epochchain.Chain
	Checkpoint checkpoint.Certified
	// Snapshot covers a prefix of the log, and is of its generation. It is zero if the archive has none.
	Snapshot     checkpoint.Certified
	SnapshotBody []byte
	// ComputeRoot returns the root of the first size records.
	ComputeRoot func(size uint64) ([32]byte, error)
	// VisitRecords passes the records [firstIndex, endIndex) to visit, in order, until that fails.
	VisitRecords func(firstIndex, endIndex uint64, visit func(records [][]byte) error) error
}

// ReadSnapshotNote returns the note of the newest certified snapshot in store, or nil. It may run beside a Replica.
func ReadSnapshotNote(store kv.Store) ([]byte, error) {
	return store.Get([]byte{replicastore.KeySnapshotNote})
}

// Restore brings the store of a stopped replica to the snapshot of archived, unless it is further, and stages the
// remaining records. The log of store must be a prefix of archived or extend it. Another call resumes an interrupted one.
func Restore(config *cluster.Config, committee int, store kv.LoggedStore, archived ArchivedLog) error {
	protected := &replicastore.FailStop{Store: recordlog.ProtectRecords(store, 0)}
	state, err := ledger.Open(config, committee, protected)
	if err != nil {
		return err
	}
	peers := peering.NewTable(0, 0, 0)
	epochs, err := epochstore.Open(epochstore.Config{Cluster: config, Committee: committee}, protected, state, peers)
	if err != nil {
		return err
	}
	signedText, err := store.GetLog().Get([]byte{replicastore.KeySignedCheckpoint})
	if err != nil {
		return err
	}
	signed, _ := checkpoint.ParseText(signedText) // LoadState rejects a corrupt text.
	if err := checkRestorable(state, signed, epochs.GetChain(), archived); err != nil {
		return err
	}
	if chain := epochs.GetChain(); cmp.Or(
		cmp.Compare(chain.GetGeneration(), archived.Chain.GetGeneration()), cmp.Compare(chain.GetMembership().Epoch, archived.Chain.GetMembership().Epoch),
	) < 0 {
		batch := protected.NewBatch()
		if archived.Chain.Acceptance != nil {
			batch.Put([]byte{replicastore.KeyLossAcceptance}, archived.Chain.EncodedAcceptance)
		}
		epochs.CommitChain(batch, archived.Chain)
	}
	detector := forkdetection.NewDetector(forkdetection.Config{}, protected, store.GetLog(), state, epochs, peers)
	if err := detector.LoadState(); err != nil {
		return err
	}
	detector.RaiseLargestCertified(archived.Checkpoint)
	if archived.Snapshot.CommitIndex > state.GetCommitIndex() {
		if err := archived.VisitRecords(state.GetLogSize(), archived.Snapshot.Size, state.ImportRecords); err != nil {
			return err
		}
		if err := state.InstallSnapshot(archived.SnapshotBody); err != nil {
			return err
		}
		protected.PutValue([]byte{replicastore.KeySnapshotNote}, archived.Snapshot.Note)
	}
	return errors.Join(forkdetection.StageArchivedRecords(store, state.GetLogSize(), archived.Checkpoint, archived.VisitRecords), protected.GetError(), store.GetLog().Sync(), store.Sync())
}

// checkRestorable takes the last checkpoint that the replica has signed, because state ends at its last snapshot.
func checkRestorable(state *ledger.Ledger, signed checkpoint.Checkpoint, chain *epochchain.Chain, archived ArchivedLog) error {
	const instruction = "keep a copy, and restore into an empty data directory"
	generation := archived.Chain.GetGeneration()
	switch {
	case archived.Snapshot.Generation != generation:
		return fmt.Errorf("the archive has no snapshot of log generation %d", generation)
	case state.GetGeneration() > generation:
		return fmt.Errorf("the archive is stale: it has log generation %d, and the data directory has generation %d", generation, state.GetGeneration())
	case chain.GetGeneration() > generation && !chain.PrecedesGeneration(archived.Snapshot.Checkpoint):
		return fmt.Errorf("log generation %d has voided the archived snapshot of generation %d; %s", chain.GetGeneration(), generation, instruction)
	case state.GetCommitIndex() > 0 && state.GetGeneration() != generation:
		return fmt.Errorf("the data directory has log generation %d, and the archive has generation %d; %s", state.GetGeneration(), generation, instruction)
	case signed.Size > 0 && signed.Generation != generation:
		return fmt.Errorf("the data directory has %d records of log generation %d, and the archive has generation %d; %s", signed.Size, signed.Generation, generation, instruction)
	case state.IsImporting() && state.GetLogSize() > archived.Snapshot.Size:
		return fmt.Errorf("the data directory has %d records of an unfinished state transfer, and the archived snapshot covers %d; %s",
			state.GetLogSize(), archived.Snapshot.Size, instruction)
	}
	if signed.Size > 0 && signed.Size <= archived.Checkpoint.Size {
		if root, err := archived.ComputeRoot(signed.Size); err != nil || root != signed.Root {
			return cmp.Or(err, fmt.Errorf("the %d records that the node has signed differ from the archived ones, which proves a fork; %s", signed.Size, instruction))
		}
	}
	size := min(state.GetLogSize(), archived.Checkpoint.Size)
	if size == 0 {
		return nil
	}
	localRoot, localErr := state.ComputeLogRoot(size)
	archivedRoot, err := archived.ComputeRoot(size)
	if err = errors.Join(localErr, err); err == nil && localRoot != archivedRoot {
		return fmt.Errorf("the first %d records of the data directory differ from the archived ones, which proves a fork; %s", size, instruction)
	}
	return err
}
