package quorumclient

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

// GetChain returns the verified epochs and the log generation. The value is immutable.
func (c *Committee) GetChain() *epochchain.Chain { return c.epochs.Load() }

// GetMembership returns the membership of the newest verified epoch.
func (c *Committee) GetMembership() *cluster.Membership { return c.GetChain().GetMembership() }

// GetEpoch returns the newest verified epoch.
func (c *Committee) GetEpoch() uint32 { return c.GetMembership().Epoch }

// GetGeneration returns the newest verified log generation.
func (c *Committee) GetGeneration() uint32 { return c.GetChain().GetGeneration() }

// learnEpochs adopts the certificates of the epochs after knownEpoch, up to the first invalid one.
func (c *Committee) learnEpochs(knownEpoch uint32, encodedCertificates [][]byte) error {
	if len(encodedCertificates) == 0 {
		return nil
	}
	c.epochVerificationMutex.Lock()
	defer c.epochVerificationMutex.Unlock()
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
func (c *Committee) updateChain(deriveChain func(*epochchain.Chain) (*epochchain.Chain, error), adoptLocked func(*epochchain.Chain) error) error {
	for {
		previous := c.GetChain()
		next, err := deriveChain(previous)
		if next == previous {
			return err
		}
		c.epochsMutex.Lock()
		isCurrent := c.GetChain() == previous
		if isCurrent {
			err = cmp.Or(adoptLocked(next), err)
		}
		c.epochsMutex.Unlock()
		if isCurrent {
			return err
		}
	}
}

// adoptChainLocked requires epochsMutex. It connects to each new voter, reconnects to each whose key has changed, and
// disconnects from each former one.
func (c *Committee) adoptChainLocked(chain *epochchain.Chain) {
	previous, next := c.GetMembership(), chain.GetMembership()
	c.epochs.Store(chain)
	chain.ShareEpochs(c.Runtime.Verifier)
	if next == previous || c.isClosed {
		return
	}
	logEpochs(c.Runtime.Logger.With("committee", c.Index), chain, previous.Epoch)
	logger := c.Runtime.Logger.With("committee", c.Index, "epoch", next.Epoch)
	for index := range next.GetVoters().All() {
		if next.Keys[index].Equal(previous.GetVoterKey(index)) && next.Replicas[index].Address == previous.Replicas[index].Address {
			continue
		}
		if err := c.nodes[index].dialReplica(next); err != nil {
			logger.Error("cannot connect to the new replica", "error", err)
		}
	}
	c.storeVoters(next)
	for index := range (previous.GetVoters() &^ next.GetVoters()).All() {
		c.nodes[index].connection.Load().close()
	}
	if c.Runtime.EpochDirectory != "" {
		if err := c.SaveEpochs(c.Runtime.EpochDirectory); err != nil {
			logger.Error("cannot save the epoch certificates, and will retry", "error", err)
			c.Runtime.Workers.Go(c.retryEpochSave)
		}
	}
}

// logEpochs logs what each epoch after knownEpoch has changed. An epoch may be old, because a client learns of
// those that it has missed during its next command.
func logEpochs(logger *slog.Logger, chain *epochchain.Chain, knownEpoch uint32) {
	for epoch := knownEpoch + 1; epoch <= chain.GetMembership().Epoch; epoch++ {
		logger.Info("verified an epoch certificate", "epoch", epoch, "change", describeEpochChange(chain.FindMembership(epoch)))
	}
}

func describeEpochChange(membership *cluster.Membership) string {
	if membership.MembershipEpoch == membership.Epoch {
		return fmt.Sprintf("the membership, which has %d voters", membership.GetVoterCount())
	}
	for index, replica := range membership.Replicas {
		if replica != membership.Previous.Replicas[index] {
			return fmt.Sprint("the key of replica ", index)
		}
	}
	return "the admin keys"
}

// retryEpochSave returns once the epoch certificates are saved or the client is closed.
func (c *Committee) retryEpochSave() {
	for isSaved := false; !isSaved && c.Runtime.SleepUnlessClosed(c.Runtime.Lifetime, SaveRetryInterval) == nil; {
		c.epochsMutex.Lock()
		isSaved = c.SaveEpochs(c.Runtime.EpochDirectory) == nil
		c.epochsMutex.Unlock()
	}
}

// loadEpochs adopts the saved certificates. The nodes supply any that are missing or damaged.
func (c *Committee) loadEpochs(directory string) {
	encodedCertificates, readErr := deployment.ReadEpochs(directory, c.Index)
	chain, err := c.GetChain().Extend(0, encodedCertificates)
	c.epochs.Store(chain)
	chain.ShareEpochs(c.Runtime.Verifier)
	if err = cmp.Or(readErr, err); err != nil {
		c.Runtime.Logger.Warn("cannot load the epoch certificates", "committee", c.Index, "error", err)
	}
}

// SaveEpochs writes the verified epoch certificates to directory.
func (c *Committee) SaveEpochs(directory string) error {
	chain := c.GetChain()
	if len(chain.Certificates) == 0 && chain.GetGeneration() == 0 {
		return nil
	}
	return deployment.WriteEpochs(directory, c.Index, chain.EncodedCertificates)
}

// fetchEpochs asks a node that has announced a later epoch for the certificates. Each node gets
// one request at a time and a delay after a failure, so a false announcement costs little.
func (n *Node) fetchEpochs() {
	if !n.isFetchingEpochs.CompareAndSwap(false, true) {
		return
	}
	c := n.Committee
	c.Runtime.Workers.Go(func() {
		defer n.isFetchingEpochs.Store(false)
		ctx, cancel := context.WithTimeout(c.Runtime.Lifetime, c.getReadCallTimeout())
		defer cancel()
		knownEpoch := c.GetEpoch()
		response, err := n.GetService().ReadLog(ctx, &wire.ReadLogRequest{MaxCount: 1, KnownEpoch: knownEpoch})
		if err != nil || c.learnEpochs(knownEpoch, response.EpochCertificates) != nil || c.GetEpoch() == knownEpoch {
			_ = c.Runtime.SleepUnlessClosed(ctx, 250*time.Millisecond)
		}
	})
}

// fetchEpochsUnauthenticated asks the holder of an unknown key at addresses for the epoch certificates. A client
// that has missed the replacement of every key has no other source. The certificates prove themselves, and
// nothing else in the reply is used.
func (c *Committee) fetchEpochsUnauthenticated(ctx context.Context, addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	options := append([]grpc.DialOption{transport.WithGenesis(c.GetMembership().GenesisDigest)}, c.Runtime.DialOptions...)
	var group sync.WaitGroup
	defer group.Wait()
	for _, address := range addresses {
		group.Go(func() {
			channel, err := transport.DialUnauthenticated(address, c.Runtime.Key, options...)
			if err != nil {
				return
			}
			defer channel.Close()
			// The report must show the checkpoint, because a restored node takes it for all that this key has seen.
			// The caller repeats the request while the key is unknown.
			_, _ = c.exchangePages(c.BuildTrustedReport(), func(report *wire.HistoryReport) (*wire.HistoryState, error) {
				return rpc.NewClientServiceClient(channel).ExchangeHistory(ctx, report)
			})
		})
	}
}
