package client

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

// getChain returns the verified epochs and the log generation. The value is immutable.
func (c *committee) getChain() *epochchain.Chain { return c.epochs.Load() }

func (c *committee) getMembership() *cluster.Membership { return c.getChain().GetMembership() }

func (c *committee) getEpoch() uint32 { return c.getMembership().Epoch }

func (c *committee) getGeneration() uint32 { return c.getChain().GetGeneration() }

// learnEpochs adopts the certificates of the epochs after knownEpoch, up to the first invalid one.
func (c *committee) learnEpochs(knownEpoch uint32, encodedCertificates [][]byte) error {
	return c.updateChain(
		func(chain *epochchain.Chain) (*epochchain.Chain, error) {
			return chain.Extend(knownEpoch, encodedCertificates)
		},
		func(next *epochchain.Chain) error {
			c.adoptChainLocked(next)
			return nil
		})
}

// updateChain calls adoptLocked, under epochsMutex, if deriveChain returns another chain. deriveChain decodes and
// verifies the bytes of one node, so it runs without the lock, and again if the chain has changed meanwhile.
func (c *committee) updateChain(deriveChain func(*epochchain.Chain) (*epochchain.Chain, error), adoptLocked func(*epochchain.Chain) error) error {
	for {
		previous := c.getChain()
		next, err := deriveChain(previous)
		if next == previous {
			return err
		}
		c.epochsMutex.Lock()
		isCurrent := c.getChain() == previous
		if isCurrent {
			err = cmp.Or(adoptLocked(next), err)
		}
		c.epochsMutex.Unlock()
		if isCurrent {
			return err
		}
	}
}

// adoptChainLocked requires epochsMutex. It reconnects to each replica whose key has changed.
func (c *committee) adoptChainLocked(chain *epochchain.Chain) {
	previous, next := c.getMembership(), chain.GetMembership()
	c.epochs.Store(chain)
	if next == previous || c.isClosed {
		return
	}
	logEpochs(c.runtime.Logger.With("committee", c.index), chain, previous.Epoch)
	logger := c.runtime.Logger.With("committee", c.index, "epoch", next.Epoch)
	for _, node := range c.nodes {
		if next.Replicas[node.index] == previous.Replicas[node.index] {
			continue
		}
		if err := node.dialReplica(next); err != nil {
			logger.Error("cannot connect to the new replica", "error", err)
		}
	}
	if c.runtime.EpochDirectory != "" {
		if err := c.saveEpochs(c.runtime.EpochDirectory); err != nil {
			logger.Error("cannot save the epoch certificates, and will retry", "error", err)
			c.runtime.workers.Go(c.retryEpochSave)
		}
	}
}

// logEpochs logs what each epoch after knownEpoch has changed. An epoch may be old, because a client learns of
// those that it has missed during its next command.
func logEpochs(logger *slog.Logger, chain *epochchain.Chain, knownEpoch uint32) {
	for epoch := knownEpoch + 1; epoch <= chain.GetMembership().Epoch; epoch++ {
		change := "the admin keys"
		for index, replica := range chain.FindMembership(epoch).Replicas {
			if replica != chain.FindMembership(epoch - 1).Replicas[index] {
				change = fmt.Sprint("the key of replica ", index)
			}
		}
		logger.Info("verified an epoch certificate", "epoch", epoch, "change", change)
	}
}

// retryEpochSave returns once the epoch certificates are saved or the client is closed.
func (c *committee) retryEpochSave() {
	for isSaved := false; !isSaved && c.runtime.sleepUnlessClosed(c.runtime.lifetime, saveRetryInterval) == nil; {
		c.epochsMutex.Lock()
		isSaved = c.saveEpochs(c.runtime.EpochDirectory) == nil
		c.epochsMutex.Unlock()
	}
}

// loadEpochs adopts the saved certificates. The nodes supply any that are missing or damaged.
func (c *committee) loadEpochs(directory string) {
	encodedCertificates, readErr := deployment.ReadEpochs(directory, c.index)
	chain, err := c.getChain().Extend(0, encodedCertificates)
	c.epochs.Store(chain)
	if err = cmp.Or(readErr, err); err != nil {
		c.runtime.Logger.Warn("cannot load the epoch certificates", "committee", c.index, "error", err)
	}
}

func (c *committee) saveEpochs(directory string) error {
	chain := c.getChain()
	if len(chain.Certificates) == 0 && chain.GetGeneration() == 0 {
		return nil
	}
	return deployment.WriteEpochs(directory, c.index, chain.EncodedCertificates)
}

// ExportEpochs waits until the client has verified minEpoch of committee, and then writes the
// committee's epoch certificates to directory, as Options.EpochDirectory would hold them.
func (c *Client) ExportEpochs(ctx context.Context, committee int, minEpoch uint32, directory string) error {
	if err := c.waitForEpoch(ctx, committee, minEpoch); err != nil {
		return err
	}
	return c.committees[committee].saveEpochs(directory)
}

// ListMemberships returns the membership of each epoch of committee up to lastEpoch, once the client has verified that epoch.
func (c *Client) ListMemberships(ctx context.Context, committee int, lastEpoch uint32) (memberships []*cluster.Membership, err error) {
	if err := c.waitForEpoch(ctx, committee, lastEpoch); err != nil {
		return nil, err
	}
	chain := c.committees[committee].getChain()
	for epoch := range min(lastEpoch, chain.GetMembership().Epoch) + 1 {
		memberships = append(memberships, chain.FindMembership(epoch))
	}
	return memberships, nil
}

func (c *Client) waitForEpoch(ctx context.Context, committee int, minEpoch uint32) error {
	if err := c.checkCommittee(committee); err != nil {
		return err
	}
	for c.committees[committee].getEpoch() < minEpoch {
		if err := c.runtime.sleepUnlessClosed(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

// fetchEpochs asks a node that has announced a later epoch for the certificates. Each node gets
// one request at a time and a delay after a failure, so a false announcement costs little.
func (n *node) fetchEpochs() {
	if !n.isFetchingEpochs.CompareAndSwap(false, true) {
		return
	}
	c := n.committee
	c.runtime.workers.Go(func() {
		defer n.isFetchingEpochs.Store(false)
		ctx, cancel := context.WithTimeout(c.runtime.lifetime, c.getReadCallTimeout())
		defer cancel()
		knownEpoch := c.getEpoch()
		response, err := n.getService().ReadLog(ctx, &wire.ReadLogRequest{MaxCount: 1, KnownEpoch: knownEpoch})
		if err != nil || c.learnEpochs(knownEpoch, response.EpochCertificates) != nil || c.getEpoch() == knownEpoch {
			_ = c.runtime.sleepUnlessClosed(ctx, 250*time.Millisecond)
		}
	})
}

// fetchEpochsUnauthenticated asks the holder of an unknown key at addresses for the epoch certificates. A client
// that has missed the replacement of every key has no other source. The certificates prove themselves, and
// nothing else in the reply is used.
func (c *committee) fetchEpochsUnauthenticated(ctx context.Context, addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	options := append([]grpc.DialOption{transport.WithGenesis(c.getMembership().GenesisDigest)}, c.runtime.dialOptions...)
	var group sync.WaitGroup
	defer group.Wait()
	for _, address := range addresses {
		group.Go(func() {
			channel, err := transport.DialUnauthenticated(address, c.runtime.key, options...)
			if err != nil {
				return
			}
			defer channel.Close()
			// The report must show the checkpoint, because a restored node takes it for all that this key has seen.
			if state, err := rpc.NewClientServiceClient(channel).ExchangeHistory(ctx, c.buildTrustedReport()); err == nil {
				_ = c.learnEpochs(0, state.EpochCertificates) // The caller repeats the request while the key is unknown.
			}
		})
	}
}
