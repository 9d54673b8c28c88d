package replica

import (
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// maxBackloggedRounds is the distance from the last commit up to which a replica signs while its executor
// is behind. A slow replica under load never catches up, and every tally would wait for its votes.
const maxBackloggedRounds = 32

func (o *orderer) canAcknowledge() bool {
	return o.dag.IsRunning() && o.execution.allowsSigning && o.recovery.HasRecovered() && o.config.isVoter(o.execution.membership)
}

func (o *orderer) isExecutorBacklogged() bool {
	return o.dag.HasCommit() && o.dag.Core.GetQuorumRound() > o.dag.Core.GetCommittedRound()+maxBackloggedRounds
}

// isLagging reports whether the replica is too far behind to propose.
func (o *orderer) isLagging() bool {
	return o.dag.IsRunning() && (o.isExecutorBacklogged() || o.catchUp.IsFarBehind(o.now))
}

// isCatchingUp asks the peers not to await this replica's ballots. It cannot say so in a report, which needs a block.
func (o *orderer) isCatchingUp() bool { return !o.recovery.IsReady() || o.isLagging() }

// signNextMessage signs a block or an acknowledgement if one is due, and reports whether it did. A replica
// that is not ready takes its commits first, which spares it the blocks of the committed rounds.
func (o *orderer) signNextMessage() bool {
	if !o.canAcknowledge() || o.dag.HasCommit() && !o.recovery.IsReady() || o.isExecutorBacklogged() {
		return false
	}
	o.dag.Core.RestrictSigning(o.recovery.ComputeSigningLimits(o.execution.membership.Epoch))
	return o.proposeBlock() || o.acknowledgeBlocks()
}

// acknowledgeBlocks signs the next acknowledgement if consensus calls for one, and reports whether
// it did. The stored blocks are the durable record of it.
func (o *orderer) acknowledgeBlocks() bool {
	acknowledgement := o.dag.Core.NextAcknowledgement(o.now)
	if acknowledgement == nil {
		return false
	}
	acknowledgement.Sign(o.execution.membership, o.config.Key)
	o.dag.Core.AddAcknowledgement(o.now, acknowledgement)
	o.applyConsensusEffects()
	o.requestSync()
	o.sendMessage(peering.Broadcast, peering.WrapAcknowledgement(acknowledgement))
	return true
}

// proposeBlock signs the next block if consensus calls for one, and reports whether it did.
func (o *orderer) proposeBlock() bool {
	if o.catchUp.IsFarBehind(o.now) {
		return false
	}
	signed := o.proposer.signNextBlock(o.now, o.recovery.IsReady())
	if signed == nil {
		return false
	}
	o.dag.Core.AddBlock(o.now, o.self, signed)
	o.applyConsensusEffects()
	o.requestSync()
	o.sendMessage(peering.Broadcast, peering.WrapBlock(signed.Encoded))
	// A status that shares the block's envelope costs the peers no wakeup of its own.
	if o.now-o.lastStatusTime >= peering.TickInterval {
		o.broadcastStatus()
	}
	return true
}

// sendSignatures sends the executor's signatures on checkpoints after the fsync of the blocks from which
// a replay derives them. They share that fsync with any block or acknowledgement of the same output.
func (o *orderer) sendSignatures(signatures []*wire.CheckpointSignature) {
	for _, signature := range signatures {
		o.requestSync()
		o.sendMessage(peering.Broadcast, wrapSignature(signature))
		o.work = append(o.work, executorWork{syncedSignature: signature})
	}
}

func (o *orderer) applyConsensusEffects() {
	effects := o.dag.Core.TakeEffects()
	for _, accepted := range effects.Blocks {
		if accepted.Author == o.self {
			o.recovery.RecordOwnHeader(accepted.Header)
		}
	}
	o.store.CheckError(o.blocks.AddBlocks(effects.Certificates, effects.Blocks))
	for _, mismatch := range effects.Mismatches {
		o.sendMessage(mismatch.Peer, &wire.PeerMessage{Kind: &wire.PeerMessage_ConflictingHeader{ConflictingHeader: mismatch.Header}})
	}
	accusations, incarnationConflictCount := o.accuser.buildAccusations(o.now, effects.Conflicts, o.execution.excluded)
	o.mempool.AddAccusations(accusations)
	o.counters.IncarnationConflicts += incarnationConflictCount
}
