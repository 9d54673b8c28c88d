package quorumclient

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/stallguard"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// trustedCheckpoint is the largest checkpoint that the client has verified in the current log
// generation. The client accepts records only from a log that is consistent with it, and saves it
// before it returns them. It therefore never returns two certificates that contradict each other,
// even if a quorum has lost its disks and signs both. The value is immutable.
type trustedCheckpoint struct {
	checkpoint.Checkpoint
	note string
	// isFromOtherProcess is set if another process on the same directory has saved the checkpoint.
	isFromOtherProcess bool
}

const (
	// SaveRetryInterval is the delay before a failed write to the epoch directory is repeated.
	SaveRetryInterval = time.Second
	saveTimeout       = DefaultReadTimeout
)

var errInconsistentLog = errors.New("the log does not extend the checkpoint that this client has verified before")

// loadTrustedCheckpoint restores the epochs, the generation and the checkpoint that directory holds.
func (c *Committee) loadTrustedCheckpoint(directory string) error {
	c.trusted.Store(&trustedCheckpoint{})
	if directory == "" {
		return nil
	}
	saved, readErr := deployment.ReadTrustedCheckpoint(directory, c.Index)
	if errors.Is(readErr, fs.ErrPermission) {
		return fmt.Errorf("%w; another user has written that file, so give it to this user with chown, and do not delete it", readErr)
	}
	chain, acceptanceErr := c.GetChain().RestoreAcceptance(saved.LossAcceptance, 0)
	c.epochs.Store(chain)
	c.loadEpochs(directory)
	err := errors.Join(readErr, acceptanceErr)
	if err == nil && saved.Checkpoint != "" {
		var trusted *trustedCheckpoint
		trusted, err = c.parseSavedCheckpoint(saved.Checkpoint)
		c.trusted.Store(trusted)
	}
	if err != nil {
		return fmt.Errorf("%s holds no valid checkpoint of this cluster; copy that directory from another gateway, or delete it: %w",
			deployment.GetTrustedCheckpointDirectory(directory, c.Index), err)
	}
	// Only the start creates the directory, so one that vanishes later is reported instead of replaced.
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("%w: %w", ErrCheckpointNotSaved, err)
	}
	// A directory that is not writable is reported before any claim is admitted.
	if err := c.writeTrustedCheckpoint(c.GetChain(), c.trusted.Load()); err != nil {
		return err
	}
	return c.loadShownLog(directory)
}

func (c *Committee) parseSavedCheckpoint(note string) (_ *trustedCheckpoint, err error) {
	trusted := &trustedCheckpoint{note: note}
	// If the epoch certificates are lost, the nodes verify the signatures when they see the note.
	if trusted.Checkpoint, err = checkpoint.ParseUnverified([]byte(note)); err == nil && trusted.Epoch <= c.GetEpoch() {
		_, err = c.GetChain().VerifyNote([]byte(note))
	}
	return trusted, err
}

func (c *Committee) writeTrustedCheckpoint(chain *epochchain.Chain, trusted *trustedCheckpoint) error {
	directory := c.Runtime.EpochDirectory
	if directory == "" {
		return nil
	}
	saved := deployment.TrustedCheckpoint{Checkpoint: trusted.note, LossAcceptance: chain.EncodedAcceptance}
	previousSize := c.trusted.Load().Size
	// A write that finishes after its timeout is like that of another process.
	_, err := stallguard.RunWithTimeout(&c.saveGuard, saveTimeout, func() (struct{}, error) {
		return struct{}{}, deployment.WriteTrustedCheckpoint(directory, c.Index, chain.GetGeneration(), previousSize, trusted.Size, saved)
	})
	if err != nil && !errors.Is(err, deployment.ErrNewerTrustedCheckpoint) {
		return c.wrapSaveError(err)
	}
	return err
}

func (c *Committee) wrapSaveError(err error) error {
	return fmt.Errorf("%w; make %s writable, or free space on its disk: %w", ErrCheckpointNotSaved, deployment.GetTrustedCheckpointDirectory(c.Runtime.EpochDirectory, c.Index), err)
}

// saveTrustedCheckpointLocked requires epochsMutex. After an error the client refuses all calls until the
// directory is writable again, because a restart would forget what it has returned.
func (c *Committee) saveTrustedCheckpointLocked(chain *epochchain.Chain, trusted *trustedCheckpoint) error {
	if c.isClosed {
		return NewUnavailableError(context.Cause(c.Runtime.Lifetime))
	}
	err := c.writeTrustedCheckpoint(chain, trusted)
	if err == nil {
		c.saveError.Store(nil)
	} else if !errors.Is(err, deployment.ErrNewerTrustedCheckpoint) && c.saveError.Swap(&err) == nil {
		c.Runtime.Logger.Error("refusing all requests", "committee", c.Index, "error", err)
		c.Runtime.Workers.Go(c.retrySave)
	}
	return err
}

func (c *Committee) retrySave() {
	for c.saveError.Load() != nil && c.Runtime.SleepUnlessClosed(c.Runtime.Lifetime, SaveRetryInterval) == nil {
		c.epochsMutex.Lock()
		_ = c.saveTrustedCheckpointLocked(c.GetChain(), c.trusted.Load()) // saveError holds the result.
		c.epochsMutex.Unlock()
	}
}

// advanceTrustedCheckpoint proves that a verified checkpoint from n is consistent with the trusted one,
// and replaces that if it is larger. ranges are verified against the new checkpoint.
func (n *Node) advanceTrustedCheckpoint(ctx context.Context, received *trustedCheckpoint, ranges []*merklelog.Range) error {
	c := n.Committee
	for {
		previous := c.trusted.Load()
		if received.Generation != c.GetGeneration() {
			return errGenerationChanged
		}
		err := n.proveConsistency(ctx, previous.Checkpoint, received.Checkpoint, ranges)
		if errors.Is(err, errInconsistentLog) || err != nil && previous.isFromOtherProcess {
			// The next call shows the trusted checkpoint to the node, which then halts.
			n.hasConfirmedLog.Store(false)
		}
		if err != nil || received.Size <= previous.Size {
			return err
		}
		if isReplaced, err := c.replaceTrustedCheckpoint(previous, received); isReplaced || err != nil {
			return err
		}
	}
}

// replaceTrustedCheckpoint reports false if a concurrent call or another process has replaced previous.
func (c *Committee) replaceTrustedCheckpoint(previous, next *trustedCheckpoint) (isReplaced bool, err error) {
	c.epochsMutex.Lock()
	defer c.epochsMutex.Unlock()
	if c.trusted.Load() != previous {
		return false, nil
	}
	if err := c.saveTrustedCheckpointLocked(c.GetChain(), next); errors.Is(err, deployment.ErrNewerTrustedCheckpoint) {
		return false, c.adoptSavedCheckpointLocked()
	} else if err != nil {
		return false, err
	}
	c.trusted.Store(next)
	return true, nil
}

// adoptSavedCheckpointLocked replaces the trusted checkpoint by the extension of it that another process has saved.
func (c *Committee) adoptSavedCheckpointLocked() error {
	saved, err := stallguard.RunWithTimeout(&c.saveGuard, saveTimeout, func() (deployment.TrustedCheckpoint, error) {
		return deployment.ReadTrustedCheckpoint(c.Runtime.EpochDirectory, c.Index)
	})
	if err != nil {
		return err
	}
	adopted, err := c.parseSavedCheckpoint(saved.Checkpoint)
	switch {
	case err != nil:
		return err
	case adopted.Generation != c.GetGeneration():
		return errGenerationChanged
	case adopted.Size <= c.trusted.Load().Size:
		return fmt.Errorf("the newest saved checkpoint has size %d, which is less than its file name states", adopted.Size)
	}
	adopted.isFromOtherProcess = true
	c.trusted.Store(adopted)
	return nil
}

// proveConsistency returns nil if the shorter log of two checkpoints is a prefix of the longer one.
// A client that follows the log finds the proof in the ranges that it has just read.
func (n *Node) proveConsistency(ctx context.Context, trusted, received checkpoint.Checkpoint, ranges []*merklelog.Range) error {
	if trusted.Size == 0 || received.Size == 0 {
		return nil
	}
	if trusted.Size == received.Size {
		return compareRoots(trusted.Root, received.Root)
	}
	for _, verified := range ranges {
		if root, found := verified.FindPrefixRoot(trusted.Size); found {
			return compareRoots(trusted.Root, root)
		}
	}
	return n.fetchConsistencyProof(ctx, trusted, received)
}

// fetchConsistencyProof fetches the last record of each checkpoint's log. Their proofs yield the
// roots of two prefixes of one tree, so the signatures on that tree do not matter.
func (n *Node) fetchConsistencyProof(ctx context.Context, checkpoints ...checkpoint.Checkpoint) error {
	request := &wire.RecordsRequest{KnownEpoch: n.Committee.GetEpoch()}
	for _, prefix := range checkpoints {
		request.Indexes = append(request.Indexes, prefix.Size-1)
	}
	response, err := n.GetService().GetRecords(ctx, request)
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
