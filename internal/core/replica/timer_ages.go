package replica

import "github.com/lorvane/quorate/internal/protocol/wire"

// buildTimerAges returns nil unless the replica votes, because its ledger may otherwise be of a void log.
func (e *executor) buildTimerAges() *wire.TimerAges {
	ages := e.voting.BuildTimerAges()
	if ages == nil || !e.isVoting || !e.allowsSigning() {
		return nil
	}
	ages.Generation = e.epochs.GetChain().GetGeneration()
	return ages
}

// adoptTimerAges ignores the ages of other log generations, whose indexes can name other claims.
func (e *executor) adoptTimerAges() {
	peerAges := make([]*wire.TimerAges, len(e.peers))
	for peer := range e.peers {
		if ages := e.peers.GetStatus(e.now, peer).GetTimerAges(); ages != nil && ages.Generation == e.epochs.GetChain().GetGeneration() {
			peerAges[peer] = ages
		}
	}
	e.voting.AdoptTimerAges(peerAges)
}
