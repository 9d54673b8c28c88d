package forkdetection

import (
	"time"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

// StallTimeout is how long a log size may stand still while it is known to be too small.
const StallTimeout = 5 * time.Second

// logState is the relation of the executed log to one or more checkpoints.
type logState int

const (
	// logConsistent means that the log includes the checkpoint's log.
	logConsistent logState = iota
	// logBehind means that the log is shorter, and may still come to include it.
	logBehind
	// logConflicting means that no further commit can make the log include it.
	logConflicting
)

// logGuard compares the executed log with the checkpoints that it must never contradict: the last
// one that this replica signed, and the largest certified one that it has seen. Both survive a restart.
type logGuard struct {
	ledger *ledger.Ledger
	// unreplayed is the last checkpoint that an earlier incarnation signed, until the log includes it.
	unreplayed *checkpoint.Checkpoint
	largest    checkpoint.Certified
	// lacksLargest holds until the log has been found to include largest.
	lacksLargest bool
	// conflict halts the replica until the next log generation.
	conflict *Conflict
}

func (g *logGuard) getState() logState {
	switch {
	case g.conflict != nil:
		return logConflicting
	case g.unreplayed != nil || g.lacksLargest:
		return logBehind
	}
	return logConsistent
}

func (g *logGuard) compareLog(other checkpoint.Checkpoint) (logState, error) {
	if other.Size > g.ledger.GetLogSize() {
		if other.CommitIndex > g.ledger.GetCommitIndex() {
			return logBehind, nil
		}
		return logConflicting, nil
	}
	root, err := g.ledger.ComputeLogRoot(other.Size)
	if root != other.Root {
		return logConflicting, err
	}
	return logConsistent, err
}

// raiseLargest reports whether certified has become the largest certified checkpoint.
func (g *logGuard) raiseLargest(certified checkpoint.Certified) bool {
	if certified.Size <= g.largest.Size {
		return false
	}
	g.largest, g.lacksLargest = certified, true
	return true
}

// checkReplay returns the signed checkpoint if the replay has contradicted it.
func (g *logGuard) checkReplay() (contradicted *checkpoint.Checkpoint, err error) {
	if g.unreplayed == nil {
		return nil, nil
	}
	state, err := g.compareLog(*g.unreplayed)
	if err != nil || state == logBehind {
		return nil, err
	}
	if state == logConsistent {
		g.unreplayed = nil
	}
	return g.unreplayed, nil
}

// checkLargest reports whether the log contradicts the largest certified checkpoint. It waits for
// the end of the replay, so that a faulty replay is reported as such and halts no later start.
func (g *logGuard) checkLargest() (isContradicted bool, err error) {
	if g.getState() != logBehind || g.unreplayed != nil {
		return false, nil
	}
	state, err := g.compareLog(g.largest.Checkpoint)
	g.lacksLargest = state != logConsistent
	return state == logConflicting, err
}
