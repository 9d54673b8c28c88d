package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Responsiveness is judged by comparing a replica with the others, never with a clock, so a new,
// idle or wholly stalled committee suspects nobody. A round lasts at least 20 ms.
const (
	// A replica lags if its newest delivered block is more than maxLagRounds old.
	maxLagRounds = 40
	// maxSilentRounds is the number of rounds without a delivered block that makes a replica silent.
	// It is the garbage-collection depth: a faulty replica can hold up an honest one's blocks for
	// that long, by showing it alone a chain of ancestors that the others must fetch.
	maxSilentRounds = 128
	// A replica is mute if, since its latest vote, maxMissedQuorums tallies have reached a quorum
	// of votes and maxMuteRounds have passed since the first did, or maxMissedExpiries have expired.
	maxMissedQuorums  = 32
	maxMuteRounds     = 200
	maxMissedExpiries = 2
	// Every probeInterval-th tally stays open for mute replicas. A node stops working on a closed
	// tally, so a replica that is merely slow would otherwise never vote again.
	probeInterval = 8
)

// conditions is everything outside a tally that its evaluation depends on.
type conditions struct {
	excludedMask, abstainingMask uint64
	// silentMask and muteMask are disjoint and omit the excluded replicas.
	silentMask, muteMask uint64
	// awaitedMask holds the replicas that a decision waits for.
	awaitedMask uint64
	// laggingMask holds the awaited replicas that a semantic commit does not wait for.
	laggingMask uint64
	caution     decision.Caution
}

// getClosingMask returns the replicas that the tally at admissionIndex stays open for.
func (c conditions) getClosingMask(admissionIndex uint64) uint64 {
	if admissionIndex%probeInterval == 0 {
		return c.awaitedMask | c.muteMask
	}
	return c.awaitedMask
}

func (l *Ledger) computeConditions() conditions {
	current := conditions{caution: l.calibration.GetCaution()}
	var suspects []int
	for index, replica := range l.state.Replicas {
		bit := uint64(1) << index
		switch {
		case replica.Excluded:
			current.excludedMask |= bit
			continue
		case l.state.RoundClock-replica.LastBlockClock > maxSilentRounds:
			current.silentMask |= bit
			suspects = append(suspects, index)
		case l.isMute(replica):
			current.muteMask |= bit
			suspects = append(suspects, index)
		case l.getNewestBlockAge(replica) > maxLagRounds:
			current.laggingMask |= bit
			fallthrough
		default:
			current.awaitedMask |= bit
		}
		if l.calibration.IsAbstaining(index) {
			current.abstainingMask |= bit
		}
	}
	// With more than f suspects some are probably honest and late. Waiting for a quorum turns an
	// immediate abort into a commit or an expiry.
	if shortfall := l.membership.GetQuorum() - bits.OnesCount64(current.awaitedMask); shortfall > 0 {
		slices.SortStableFunc(suspects, func(left, right int) int {
			return cmp.Or(
				cmp.Compare(current.silentMask>>left&1, current.silentMask>>right&1),
				cmp.Compare(l.state.Replicas[left].MissedQuorumCount, l.state.Replicas[right].MissedQuorumCount))
		})
		for _, index := range suspects[:min(shortfall, len(suspects))] {
			current.awaitedMask |= 1 << index
		}
	}
	return current
}

func (l *Ledger) getNewestBlockAge(replica *wire.ReplicaState) uint64 {
	return l.state.RoundClock - replica.LastBlockClock + replica.LastBlockAge
}

func (l *Ledger) isMute(replica *wire.ReplicaState) bool {
	return replica.MissedExpiryCount >= maxMissedExpiries ||
		replica.MissedQuorumCount >= maxMissedQuorums && l.state.RoundClock-replica.FirstMissClock >= maxMuteRounds
}

// observeBlocks advances the round clock to the commit of blocks, and marks their authors as seen.
func (l *Ledger) observeBlocks(blocks []*block.Block) {
	for _, delivered := range blocks {
		if delivered.Round > l.state.HighestRound {
			l.state.RoundClock += delivered.Round - l.state.HighestRound
			l.state.HighestRound = delivered.Round
		}
	}
	for _, delivered := range blocks {
		author, age := l.state.Replicas[delivered.Author], l.state.HighestRound-delivered.Round
		author.LastBlockClock, author.LastBlockAge = l.state.RoundClock, min(age, l.getNewestBlockAge(author))
	}
}

func (l *Ledger) observeVote(replica int) {
	state := l.state.Replicas[replica]
	state.MissedQuorumCount, state.FirstMissClock, state.MissedExpiryCount = 0, 0, 0
}

func (l *Ledger) observeQuorum(open *tally) {
	for index, replica := range l.state.Replicas {
		if open.lacksVote(index) {
			if replica.MissedQuorumCount == 0 {
				replica.FirstMissClock = l.state.RoundClock
			}
			replica.MissedQuorumCount++
		}
	}
}

// observeExpiry ignores a tally without a quorum of votes, which says nothing about any one replica.
func (l *Ledger) observeExpiry(expired *tally) {
	if bits.OnesCount64(expired.votedMask) < l.membership.GetQuorum() {
		return
	}
	for index, replica := range l.state.Replicas {
		if expired.lacksVote(index) {
			replica.MissedExpiryCount++
		}
	}
}
