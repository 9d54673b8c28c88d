package client

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/stallguard"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// witnessedCheckpoint is the largest checkpoint that the client has verified in the current log
// generation. The client accepts records only from a log that is consistent with it, and saves it
// before it returns them. It therefore never returns two certificates that contradict each other,
// even if a quorum has lost its disks and signs both. The value is immutable.
type witnessedCheckpoint struct {
	checkpoint.Checkpoint
	note string
	// isFromOtherProcess is set if another process on the same directory has saved the checkpoint.
	isFromOtherProcess bool
}

const (
	saveRetryInterval = time.Second
	saveTimeout       = DefaultReadTimeout
)

var errInconsistentLog = errors.New("the log does not extend the checkpoint that this client has verified before")

// loadWitness restores the epochs, the generation and the checkpoint that directory holds.
func (c *committee) loadWitness(directory string) error {
	c.witnessed.Store(&witnessedCheckpoint{})
	if directory == "" {
		return nil
	}
	saved, readErr := deployment.ReadWitness(directory, c.index)
	chain, acceptanceErr := c.epochs.Load().AcceptLoss(saved.LossAcceptance, 0)
	c.epochs.Store(chain)
	c.loadEpochs(directory)
	err := errors.Join(readErr, acceptanceErr)
	if err == nil && saved.Checkpoint != "" {
		var witnessed *witnessedCheckpoint
		witnessed, err = c.parseSavedCheckpoint(saved.Checkpoint)
		c.witnessed.Store(witnessed)
	}
	if err != nil {
		return fmt.Errorf("%s holds no valid checkpoint of this cluster; copy that directory from another gateway, or delete it: %w",
			deployment.GetWitnessDirectory(directory, c.index), err)
	}
	// Only the start creates the directory, so one that vanishes later is reported instead of replaced.
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("%w: %w", ErrCheckpointNotSaved, err)
	}
	// A directory that is not writable is reported before any claim is admitted.
	return c.writeWitness(c.epochs.Load(), c.witnessed.Load())
}

func (c *committee) parseSavedCheckpoint(note string) (_ *witnessedCheckpoint, err error) {
	witnessed := &witnessedCheckpoint{note: note}
	// If the epoch certificates are lost, the nodes verify the signatures when they see the note.
	if witnessed.Checkpoint, err = checkpoint.ParseUnverified([]byte(note)); err == nil && witnessed.Epoch <= c.getEpoch() {
		_, err = c.epochs.Load().VerifyNote([]byte(note))
	}
	return witnessed, err
}

func (c *committee) writeWitness(chain *epochchain.Chain, witnessed *witnessedCheckpoint) error {
	directory := c.client.options.EpochDirectory
	if directory == "" {
		return nil
	}
	saved := deployment.Witness{Checkpoint: witnessed.note, LossAcceptance: chain.EncodedAcceptance}
	previousSize := c.witnessed.Load().Size
	// A write that finishes after its timeout is like that of another process.
	_, err := stallguard.RunWithTimeout(&c.saveGuard, saveTimeout, func() (struct{}, error) {
		return struct{}{}, deployment.WriteWitness(directory, c.index, chain.GetGeneration(), previousSize, witnessed.Size, saved)
	})
	if err != nil && !errors.Is(err, deployment.ErrNewerWitness) {
		return fmt.Errorf("%w; make %s writable, or free space on its disk: %w", ErrCheckpointNotSaved, deployment.GetWitnessDirectory(directory, c.index), err)
	}
	return err
}

// saveWitnessLocked requires epochsMutex. After an error the client refuses all calls until the
// directory is writable again, because a restart would forget what it has returned.
func (c *committee) saveWitnessLocked(chain *epochchain.Chain, witnessed *witnessedCheckpoint) error {
	if c.isClosed {
		return newUnavailableError(context.Cause(c.client.lifetime))
	}
	err := c.writeWitness(chain, witnessed)
	if err == nil {
		c.saveError.Store(nil)
	} else if !errors.Is(err, deployment.ErrNewerWitness) && c.saveError.Swap(&err) == nil {
		c.client.options.Logger.Error("refusing all requests", "committee", c.index, "error", err)
		c.client.workers.Go(c.retrySave)
	}
	return err
}

func (c *committee) retrySave() {
	for c.saveError.Load() != nil && c.client.sleepUnlessClosed(c.client.lifetime, saveRetryInterval) == nil {
		c.epochsMutex.Lock()
		_ = c.saveWitnessLocked(c.epochs.Load(), c.witnessed.Load()) // saveError holds the result.
		c.epochsMutex.Unlock()
	}
}

// witnessCheckpoint proves that a verified checkpoint from n is consistent with the witnessed one,
// and replaces that if it is larger. ranges are verified against the new checkpoint.
func (n *node) witnessCheckpoint(ctx context.Context, received *witnessedCheckpoint, ranges []*merklelog.Range) error {
	c := n.committee
	for {
		previous := c.witnessed.Load()
		if received.Generation != c.getGeneration() {
			return errGenerationChanged
		}
		err := n.proveConsistency(ctx, previous.Checkpoint, received.Checkpoint, ranges)
		if errors.Is(err, errInconsistentLog) || err != nil && previous.isFromOtherProcess {
			// The next call shows the witnessed checkpoint to the node, which then halts.
			n.hasConfirmedLog.Store(false)
		}
		if err != nil || received.Size <= previous.Size {
			return err
		}
		if isReplaced, err := c.replaceWitnessed(previous, received); isReplaced || err != nil {
			return err
		}
	}
}

// replaceWitnessed reports false if a concurrent call or another process has replaced previous.
func (c *committee) replaceWitnessed(previous, next *witnessedCheckpoint) (isReplaced bool, err error) {
	c.epochsMutex.Lock()
	defer c.epochsMutex.Unlock()
	if c.witnessed.Load() != previous {
		return false, nil
	}
	if err := c.saveWitnessLocked(c.epochs.Load(), next); errors.Is(err, deployment.ErrNewerWitness) {
		return false, c.adoptSavedCheckpointLocked()
	} else if err != nil {
		return false, err
	}
	c.witnessed.Store(next)
	return true, nil
}

// adoptSavedCheckpointLocked replaces the witnessed checkpoint by the extension of it that another process has saved.
func (c *committee) adoptSavedCheckpointLocked() error {
	saved, err := stallguard.RunWithTimeout(&c.saveGuard, saveTimeout, func() (deployment.Witness, error) {
		return deployment.ReadWitness(c.client.options.EpochDirectory, c.index)
	})
	if err != nil {
		return err
	}
	adopted, err := c.parseSavedCheckpoint(saved.Checkpoint)
	switch {
	case err != nil:
		return err
	case adopted.Generation != c.getGeneration():
		return errGenerationChanged
	case adopted.Size <= c.witnessed.Load().Size:
		return fmt.Errorf("the newest saved checkpoint has size %d, which is less than its file name states", adopted.Size)
	}
	adopted.isFromOtherProcess = true
	c.witnessed.Store(adopted)
	return nil
}

// proveConsistency returns nil if the shorter log of two checkpoints is a prefix of the longer one.
// A client that follows the log finds the proof in the ranges that it has just read.
func (n *node) proveConsistency(ctx context.Context, witnessed, received checkpoint.Checkpoint, ranges []*merklelog.Range) error {
	if witnessed.Size == 0 || received.Size == 0 {
		return nil
	}
	if witnessed.Size == received.Size {
		return compareRoots(witnessed.Root, received.Root)
	}
	for _, verified := range ranges {
		if root, found := verified.FindPrefixRoot(witnessed.Size); found {
			return compareRoots(witnessed.Root, root)
		}
	}
	return n.fetchConsistencyProof(ctx, witnessed, received)
}

// fetchConsistencyProof fetches the last record of each checkpoint's log. Their proofs yield the
// roots of two prefixes of one tree, so the signatures on that tree do not matter.
func (n *node) fetchConsistencyProof(ctx context.Context, checkpoints ...checkpoint.Checkpoint) error {
	request := &wire.RecordsRequest{KnownEpoch: n.committee.getEpoch()}
	for _, prefix := range checkpoints {
		request.Indexes = append(request.Indexes, prefix.Size-1)
	}
	response, err := n.getService().GetRecords(ctx, request)
	if err != nil {
		// The status code is dropped, because a NOT_FOUND says nothing about the caller's records.
		return errors.New("the node has supplied no consistency proof: " + err.Error())
	}
	tree, err := checkpoint.ParseUnverified(response.Checkpoint)
	if err != nil {
		return err
	}
	if len(response.Ranges) != len(checkpoints) {
		return fmt.Errorf("the consistency proof has %d ranges for %d indexes", len(response.Ranges), len(checkpoints))
	}
	for position, prefix := range checkpoints {
		verified, err := merklelog.VerifyRange(response.Ranges[position], tree.Size, tree.Root)
		if err != nil {
			return err
		}
		if root, _ := verified.FindPrefixRoot(prefix.Size); root != prefix.Root {
			return errInconsistentLog
		}
	}
	return nil
}

func compareRoots(expected, actual [32]byte) error {
	if expected != actual {
		return errInconsistentLog
	}
	return nil
}
