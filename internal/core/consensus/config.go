package consensus

import (
	"time"

	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Config parameterizes a Core. Ordering must be equal on all replicas.
type Config struct {
	rules.Ordering
	// ReplicaCount is n. New takes it from the membership.
	ReplicaCount int
	Self         int
	// MinRoundInterval is the least mean time between own proposals while work is pending.
	MinRoundInterval time.Duration
	// ThrottledRoundInterval replaces MinRoundInterval while the blocks of a peer lag by over GarbageDepth/2
	// rounds. The other half must last for the longest round trip that lets a ballot precede the expiry,
	// and a pair of rounds must take less than HeartbeatInterval.
	ThrottledRoundInterval time.Duration
	// HeartbeatInterval separates rounds while no work is pending.
	HeartbeatInterval time.Duration
	// MinLeaderTimeout and MaxLeaderTimeout bound the wait for the leader's block after the quorum
	// of its round.
	MinLeaderTimeout, MaxLeaderTimeout time.Duration
}

// NewConfig returns the production configuration of replica self. Core.SetOrdering selects the budgets of the active rules.
func NewConfig(replicaCount, self int) Config {
	return Config{
		Ordering:               rules.GetDefinition(rules.LatestVersion).Ordering,
		ReplicaCount:           replicaCount,
		Self:                   self,
		MinRoundInterval:       40 * time.Millisecond,
		ThrottledRoundInterval: 350 * time.Millisecond,
		HeartbeatInterval:      time.Second,
		MinLeaderTimeout:       30 * time.Millisecond,
		MaxLeaderTimeout:       4 * time.Second,
	}
}

// GetLeader returns the replica that owns the leader slot of round, if the voters have the indexes below n.
func (c Config) GetLeader(round uint64) int { return int(round % uint64(c.ReplicaCount)) }

// ComputeGarbageRound returns the highest round that no commit after position delivers.
func ComputeGarbageRound(config Config, position *wire.ConsensusPosition) uint64 {
	return config.computeGarbageRound(position.GetGenesisRound(), position.GetCommittedRound())
}

func (c Config) computeGarbageRound(genesisRound, committedRound uint64) uint64 {
	return max(genesisRound, committedRound-min(committedRound, c.GarbageDepth))
}
