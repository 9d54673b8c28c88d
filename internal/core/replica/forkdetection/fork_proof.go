package forkdetection

import (
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxForkProofBytes keeps a report within its max_message_bytes.
const maxForkProofBytes = 256 << 10

// buildForkProof returns the fork_proof of a report, or nil unless the replica has a conflict between logs of different sizes.
// The shorter side of a fork needs it, because it executes no commit of the longer side and so cannot compare the roots.
func (d *Detector) buildForkProof() *wire.LogRange {
	if d.guard.conflict == nil {
		return nil
	}
	// An empty replica that copies the shorter side during the repair needs the proof too.
	if received := new(wire.LogRange); d.guard.conflict.ForkProof != nil && received.UnmarshalVT(d.guard.conflict.ForkProof) == nil {
		return received
	}
	shorter, err := checkpoint.ParseUnverified([]byte(d.guard.conflict.CertifiedCheckpoint))
	if err != nil || shorter.Size == 0 || shorter.Size >= d.guard.largest.Size || d.guard.largest.Size > d.ledger.GetLogSize() {
		return nil
	}
	proof, err := d.ledger.ReadRange(shorter.Size-1, 1, d.guard.largest.Size)
	if err != nil || proof.SizeVT() > maxForkProofBytes {
		return nil
	}
	return proof
}

// checkForkProof halts the replica if an untrusted proof shows that the largest certified log does not extend the executed one.
func (d *Detector) checkForkProof(proof *wire.LogRange) {
	if len(proof.GetRecords()) != 1 || proof.SizeVT() > maxForkProofBytes || proof.GetFirstIndex() >= d.ledger.GetLogSize() ||
		d.guard.getState() != logBehind || d.guard.unreplayed != nil || d.epochs.IsBeforeGeneration() {
		return
	}
	verified, err := merklelog.VerifyRange(proof, d.guard.largest.Size, d.guard.largest.Root)
	if err != nil {
		return
	}
	prefixSize := verified.FirstIndex + 1
	certifiedRoot, _ := verified.FindPrefixRoot(prefixSize)
	if root, err := d.ledger.ComputeLogRoot(prefixSize); d.store.CheckError(err) && root != certifiedRoot {
		conflict := newCheckpointConflict(d.epochs.BuildCheckpoint(), d.guard.largest)
		conflict.ForkProof, _ = proof.MarshalVT() // A LogRange always has an encoding.
		d.haltOnConflict(conflict)
	}
}
