package leader

import (
	"fmt"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/hyperledger/SmartBFT/pkg/types"

	"github.com/lorvane/quorate/internal/protocol/block"
)

// Settings holds the tuning parameters. journal/leader-based-peer.md measures each.
type Settings struct {
	// BlockInterval is the least time between two blocks of one node.
	BlockInterval time.Duration `yaml:"block_interval"`
	// BatchInterval is how long the leader collects requests for a proposal.
	BatchInterval time.Duration `yaml:"batch_interval"`
	// BatchCount is the number of requests that ends BatchInterval early, and a proposal's limit.
	BatchCount uint64 `yaml:"batch_count"`
	// DecisionsPerLeader above 0 turns on leader rotation. Use 1 against a leader that delays
	// proposals: it halves the median latency. It is off because it adds 75% to the bytes under load.
	DecisionsPerLeader uint64 `yaml:"decisions_per_leader"`
	// LeaderTimeout bounds both the leader's silence and the time that a request stays in a pool.
	LeaderTimeout time.Duration `yaml:"leader_timeout"`
	// StallMode selects what a scenario's stall adversary does as leader: StallDelay or StallOmit.
	StallMode string `yaml:"stall_mode"`
}

// ParseSettings applies the keys of a YAML mapping, which may be empty, to the defaults.
func ParseSettings(text string) (Settings, error) {
	settings := Settings{
		BlockInterval: 20 * time.Millisecond, BatchInterval: 5 * time.Millisecond, BatchCount: 256,
		LeaderTimeout: time.Second, StallMode: StallDelay,
	}
	if err := yaml.UnmarshalWithOptions([]byte("{"+text+"}"), &settings, yaml.Strict()); err != nil {
		return settings, fmt.Errorf("settings %q: %w", text, err)
	}
	if settings.StallMode != StallDelay && settings.StallMode != StallOmit {
		return settings, fmt.Errorf("stall_mode is %q; it must be %s or %s", settings.StallMode, StallDelay, StallOmit)
	}
	return settings, settings.buildConfiguration(0).Validate()
}

// getBroadcastDelay returns how long only the leader has a request. A fixed leader gets it first,
// which halves the bytes; with rotation every node needs it at once.
func (s Settings) getBroadcastDelay() time.Duration {
	if s.DecisionsPerLeader > 0 {
		return 0
	}
	return s.LeaderTimeout / 4
}

func (s Settings) buildConfiguration(self int) types.Configuration {
	configuration := types.DefaultConfig
	configuration.SelfID = toNodeID(self)
	configuration.RequestBatchMaxCount = s.BatchCount
	configuration.RequestBatchMaxBytes = maxProposalBytes
	configuration.RequestBatchMaxInterval = s.BatchInterval
	configuration.RequestMaxBytes = block.MaxEncodedBytes
	configuration.RequestPoolSize = maxPooledRequests
	configuration.IncomingMessageBufferSize = maxQueuedMessages
	configuration.LeaderRotation, configuration.DecisionsPerLeader = s.DecisionsPerLeader > 0, s.DecisionsPerLeader
	// Followers complain LeaderTimeout after a request was signed.
	poolTimeout := s.LeaderTimeout - s.getBroadcastDelay()
	configuration.RequestForwardTimeout, configuration.RequestComplainTimeout = poolTimeout/2, poolTimeout/2
	configuration.LeaderHeartbeatTimeout = s.LeaderTimeout
	configuration.ViewChangeResendInterval, configuration.ViewChangeTimeout = s.LeaderTimeout/2, 2*s.LeaderTimeout
	configuration.CollectTimeout = s.LeaderTimeout / 10
	// A follower that complains stops its view, so f+1 complaints leave no quorum in that view.
	configuration.SpeedUpViewChange = true
	return configuration
}

// SmartBFT numbers nodes from 1.

func toNodeID(replica int) uint64 { return uint64(replica) + 1 }

func toReplica(nodeID uint64) int { return int(nodeID) - 1 }
