package forkdetection

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/replica/replicastore"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

const (
	restoreInstruction = "ask `quorate admin diagnose` for the next step: start the nodes that hold the newest data, " +
		"or, if that data is lost, run `quorate admin accept-loss`"
	// conflictInstruction sets data aside only while a serving quorum holds the log, so never its only copy.
	conflictInstruction = "if the other nodes are ready, move this node's data directory away and restart the node; otherwise keep it, and " + restoreInstruction
	replayInstruction   = "if the binary has changed, run the one that wrote the data directory; if it has not: " + conflictInstruction
)

// Conflict is the evidence that this replica's log contradicts a signed statement.
type Conflict struct {
	// Description names the cause and the operator action that resolves it.
	Description string `json:"description"`
	// LocalCheckpoint is the unsigned text of the checkpoint that this replica has computed.
	LocalCheckpoint string `json:"local_checkpoint"`

	// The statement is a quorum-signed note, a text that this replica signed before its restart, the
	// admin's loss acceptance, or a stored record that the replay has derived differently.
	CertifiedCheckpoint string                     `json:"certified_checkpoint,omitzero"`
	SignedCheckpoint    string                     `json:"signed_checkpoint,omitzero"`
	LossAcceptance      *checkpoint.LossAcceptance `json:"loss_acceptance,omitzero"`
	StoredRecord        []byte                     `json:"stored_record,omitzero"`
	ReplayedRecord      []byte                     `json:"replayed_record,omitzero"`

	// ForkProof is the encoded wire.LogRange that proves the contradiction of a CertifiedCheckpoint with more records, if any.
	ForkProof []byte `json:"fork_proof,omitzero"`
}

func (c *Conflict) Error() string { return c.Description }

// HaltOnCheckpoint halts the replica, whose checkpoint local contradicts certified.
func (d *Detector) HaltOnCheckpoint(local checkpoint.Checkpoint, certified checkpoint.Certified) {
	d.haltOnConflict(newCheckpointConflict(local, certified))
}

func newCheckpointConflict(local checkpoint.Checkpoint, certified checkpoint.Certified) *Conflict {
	return &Conflict{
		Description: fmt.Sprintf("a quorum has certified commit %d with %d records, which contradicts this node's commit %d with %d records; %s",
			certified.CommitIndex, certified.Size, local.CommitIndex, local.Size, conflictInstruction),
		LocalCheckpoint: string(local.FormatText()), CertifiedCheckpoint: string(certified.Note),
	}
}

// haltOnConflict keeps the replica from signing and from answering clients, also after a restart.
// It keeps running, so that it can show the evidence to its peers and receive a loss acceptance.
func (d *Detector) haltOnConflict(conflict *Conflict) {
	if d.guard.conflict == nil {
		d.guard.conflict, d.needsSync = conflict, true
		d.store.PutValue([]byte{replicastore.KeyConflict}, conflict.encodeJSON())
	}
}

func (c *Conflict) encodeJSON() []byte {
	encoded, err := json.Marshal(c)
	if err != nil {
		panic(err) // Only invalid UTF-8 can fail, and a verified note has none.
	}
	return encoded
}

// failReplay ends this incarnation. Unlike haltOnConflict it leaves no mark, because the stored
// data is intact and the previous binary can replay it.
func (d *Detector) failReplay(signed checkpoint.Checkpoint) {
	d.store.CheckError(&Conflict{
		Description:     fmt.Sprintf("the replay contradicts commit %d with %d records, which this node has signed: %s", signed.CommitIndex, signed.Size, replayInstruction),
		LocalCheckpoint: string(d.epochs.BuildCheckpoint().FormatText()), SignedCheckpoint: string(signed.FormatText()),
	})
}

// DescribeFailure returns the error that has ended this incarnation.
func (d *Detector) DescribeFailure() error {
	if overwrite, found := errors.AsType[*recordlog.RecordOverwriteError](d.store.GetError()); found {
		conflict := &Conflict{
			Description: fmt.Sprintf("%v: %s", overwrite, replayInstruction), LocalCheckpoint: string(d.epochs.BuildCheckpoint().FormatText()),
			StoredRecord: overwrite.Stored, ReplayedRecord: overwrite.Replayed,
		}
		if signed := d.guard.unreplayed; signed != nil {
			conflict.SignedCheckpoint = string(signed.FormatText())
		}
		return conflict
	}
	if _, found := errors.AsType[*Conflict](d.store.GetError()); found || errors.Is(d.store.GetError(), ledger.ErrUnsupportedRules) {
		return d.store.GetError()
	}
	return fmt.Errorf("storage failed: %w", d.store.GetError())
}

// GetProblem returns the reason for which the replica is halted, or nil.
func (d *Detector) GetProblem() error {
	switch {
	case d.guard.conflict != nil:
		return d.guard.conflict
	case d.endorsement.getGeneration() > d.epochs.GetChain().GetGeneration():
		return errLossEndorsed
	case !d.HasCompletedColdStart() && d.outdatedPeers.Count() > d.epochs.GetChain().GetMembership().GetFaultLimit():
		return errEpochOmitted
	case d.logProgress.IsStalled() && d.isLogRefuted:
		return errLogDiverged
	case d.logProgress.IsStalled():
		return errLogIncomplete
	case d.coldStart.isQuorumBlockedByPeers(d.epochs.GetChain().GetMembership()):
		return errPeersHalted
	}
	return d.coldStart.problem
}

var errEpochOmitted = errors.New("the other nodes have accepted a loss that omits a key change which this node holds; " +
	"if they are ready, repeat that change, move this node's data directory, witness.json and epochs-*.jsonl away, and restart the node")

var errLogIncomplete = errors.New("this node's log lacks certified records, and no running peer has supplied them; " +
	"check its connections to the other nodes; if they work and that lasts, " + restoreInstruction)
