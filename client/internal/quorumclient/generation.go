package quorumclient

import (
	"errors"

	"github.com/lorvane/quorate/internal/protocol/epochchain"
)

var errGenerationChanged = errors.New("the log generation has changed during the call")

// GetLogVersion returns a number that changes whenever an accepted loss may have voided verified records.
func (c *Committee) GetLogVersion() uint64 { return c.logVersion.Load() }

// learnGeneration adopts the generation that a loss acceptance starts, if it is a new one.
func (c *Committee) learnGeneration(encodedAcceptance []byte) error {
	acceptLoss := func(chain *epochchain.Chain) (*epochchain.Chain, error) {
		return chain.AcceptLoss(encodedAcceptance, 0)
	}
	err := c.updateChain(acceptLoss, c.startGenerationLocked)
	if errors.Is(err, epochchain.ErrRetiredSigners) {
		c.retiredSignersWarning.Do(func() {
			c.Runtime.Logger.Warn("ignoring a loss acceptance that omits a certified key change; if the admin has signed it, "+
				"repeat that change, delete epochs-*.jsonl in this client's directory and restart it", "committee", c.Index)
		})
	}
	return err
}

// startGenerationLocked forgets everything that the client has read of the earlier log, and fails the calls
// that are in progress. It requires epochsMutex.
func (c *Committee) startGenerationLocked(next *epochchain.Chain) error {
	if err := c.saveTrustedCheckpointLocked(next, &trustedCheckpoint{}); err != nil {
		return err
	}
	c.Runtime.Logger.Warn("the admin has accepted a loss; certificates beyond the kept records are void",
		"committee", c.Index, "generation", next.GetGeneration(), "kept_record_count", next.Acceptance.Size, "proved_record_count", next.Acceptance.GetInheritedSize())
	// A new client learns the generation before any node serves it, so its first calls need not fail.
	if c.wasServed.Load() {
		// The second increment fails the calls that start while the caches still hold void records.
		c.logVersion.Add(1)
		defer c.logVersion.Add(1)
		defer c.Follower.dropWaiters()
	}
	c.adoptChainLocked(next)
	c.trusted.Store(&trustedCheckpoint{})
	c.records.Purge()
	for _, n := range c.nodes {
		n.certifiedSize.Store(0)
	}
	c.Follower.restartAt(next.Acceptance.Size)
	return nil
}
