package consensus

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Config parameterizes a Core. ReplicaCount and GarbageDepth must be equal on all replicas.
type Config struct {
	ReplicaCount int
	Self         int
	// GarbageDepth is the number of rounds retained below the last commit.
	GarbageDepth uint64
	// MinRoundInterval separates own proposals while work is pending. Load at most doubles it.
	MinRoundInterval time.Duration
	// HeartbeatInterval separates rounds while no work is pending.
	HeartbeatInterval time.Duration
	// MinQuorumTimeout is the least timeout, outside a back-off, for a quorum without equivocators,
	// and caps the grace period. It must exceed the scheduling and fsync stalls of a healthy node.
	MinQuorumTimeout time.Duration
	// MaxLeaderTimeout caps both the adaptation to network delay and the back-off.
	MaxLeaderTimeout time.Duration
	// MaxBufferBytes bounds, for each sender, the blocks that await ancestors, and separately
	// the blocks beyond maxBlocksPerSlot.
	MaxBufferBytes int
}

// NewConfig returns the production configuration of replica self.
func NewConfig(replicaCount, self int) Config {
	return Config{
		ReplicaCount:      replicaCount,
		Self:              self,
		GarbageDepth:      128,
		MinRoundInterval:  20 * time.Millisecond,
		HeartbeatInterval: time.Second,
		MinQuorumTimeout:  time.Second,
		MaxLeaderTimeout:  4 * time.Second,
		MaxBufferBytes:    32 << 20,
	}
}

// GetLeader returns the replica that owns the leader slot of round.
func (c Config) GetLeader(round uint64) int { return int(round % uint64(c.ReplicaCount)) }

// ComputeGarbageRound returns the highest round that no commit after position delivers.
func ComputeGarbageRound(config Config, position *wire.ConsensusPosition) uint64 {
	return config.computeGarbageRound(position.GetCommittedRound())
}

func (c Config) computeGarbageRound(committedRound uint64) uint64 {
	return committedRound - min(committedRound, c.GarbageDepth)
}
