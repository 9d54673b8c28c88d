package client

import (
	"errors"

	"github.com/lorvane/quorate/internal/protocol/epochchain"
)

// ErrLossAccepted means that the admin accepted a loss while the call was in progress, so its records or
// its admission may be void. Repeat the call, or submit the claim again. It also matches ErrUnavailable.
var ErrLossAccepted error = refusalError("the admin has accepted a loss during this request, which may have voided its effect; send it again")

var errGenerationChanged = errors.New("the log generation has changed during the call")

// guardGeneration returns a function that sets its argument to ErrLossAccepted if a committee has left its
// log generation since. Every call that returns a certificate defers it, because a record that was
// verified before a wait can be void after it.
func (c *Client) guardGeneration() func(*error) {
	sumVersions := func() (sum uint64) {
		for _, committee := range c.committees {
			sum += committee.getLogVersion()
		}
		return sum
	}
	startSum := sumVersions()
	return func(err *error) {
		if sumVersions() != startSum {
			*err = ErrLossAccepted
		}
	}
}

// getLogVersion returns a number that changes whenever an accepted loss may have voided verified records.
func (c *committee) getLogVersion() uint64 { return c.logVersion.Load() }

// learnGeneration adopts the generation that a loss acceptance starts, if it is a new one.
func (c *committee) learnGeneration(encodedAcceptance []byte) error {
	acceptLoss := func(chain *epochchain.Chain) (*epochchain.Chain, error) {
		return chain.AcceptLoss(encodedAcceptance, 0)
	}
	err := c.updateChain(acceptLoss, c.startGenerationLocked)
	if errors.Is(err, epochchain.ErrRetiredSigners) {
		c.retiredSignersWarning.Do(func() {
			c.runtime.Logger.Warn("ignoring a loss acceptance that omits a certified key change; if the admin has signed it, "+
				"repeat that change, delete epochs-*.jsonl in this client's directory and restart it", "committee", c.index)
		})
	}
	return err
}

// startGenerationLocked forgets everything that the client has read of the earlier log, and fails the calls
// that are in progress. It requires epochsMutex.
func (c *committee) startGenerationLocked(next *epochchain.Chain) error {
	if err := c.saveTrustedCheckpointLocked(next, &trustedCheckpoint{}); err != nil {
		return err
	}
	c.runtime.Logger.Warn("the admin has accepted a loss; certificates beyond the kept records are void",
		"committee", c.index, "generation", next.GetGeneration(), "kept_record_count", next.Acceptance.Size, "proved_record_count", next.Acceptance.GetInheritedSize())
	// A new client learns the generation before any node serves it, so its first calls need not fail.
	if c.wasServed.Load() {
		// The second increment fails the calls that start while the caches still hold void records.
		c.logVersion.Add(1)
		defer c.logVersion.Add(1)
		defer c.follower.dropWaiters()
	}
	c.adoptChainLocked(next)
	c.trusted.Store(&trustedCheckpoint{})
	c.records.Purge()
	for _, n := range c.nodes {
		n.certifiedSize.Store(0)
	}
	c.follower.restartAt(next.Acceptance.Size)
	return nil
}
