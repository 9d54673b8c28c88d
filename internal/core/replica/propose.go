package replica

// maySign reports whether the replica may sign blocks and acknowledgements.
func (r *Replica) maySign() bool {
	return r.history.hasCompletedColdStart() && r.recovery.hasRecovered() && r.history.getProblem() == nil && !r.epochs.isBeforeGeneration()
}

func (r *Replica) canAcknowledge() bool {
	return r.dag.isRunning() && r.maySign() && r.config.isMember(r.epochs.getActiveMembership())
}

// acknowledgeBlocks signs the next acknowledgement if consensus calls for one, and reports whether
// it did. The stored blocks are the durable record of it.
func (r *Replica) acknowledgeBlocks() bool {
	if !r.canAcknowledge() {
		return false
	}
	acknowledgement := r.dag.core.NextAcknowledgement(r.now)
	if acknowledgement == nil {
		return false
	}
	acknowledgement.Sign(r.epochs.getActiveMembership(), r.config.Key)
	r.dag.core.AddAcknowledgement(r.now, acknowledgement)
	r.applyConsensusEffects()
	r.output.Sync = true
	r.sendMessage(Broadcast, wrapAcknowledgement(acknowledgement))
	return true
}

// proposeBlock signs the next block if consensus calls for one, and reports whether it did.
func (r *Replica) proposeBlock() bool {
	if !r.canAcknowledge() || r.catchUp.isFarBehind(r.now) {
		return false
	}
	signed := r.proposer.signNextBlock(r.now, r.recovery.isReady())
	if signed == nil {
		return false
	}
	r.dag.core.AddBlock(r.now, r.self, signed)
	r.applyConsensusEffects()
	r.output.Sync = true
	r.sendMessage(Broadcast, wrapBlock(signed.Encoded))
	// A status that shares the block's envelope costs the peers no wakeup of its own.
	if r.now-r.lastStatusTime >= tickInterval {
		r.broadcastStatus()
	}
	return true
}
