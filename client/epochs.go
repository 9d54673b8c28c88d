package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

// epochChain is the verified sequence of a committee's memberships. It is immutable.
type epochChain struct {
	// memberships is indexed by epoch. certificates[e] proves the record that starts epoch e+1.
	memberships  []*cluster.Membership
	certificates []verify.Certificate
}

func newEpochChain(genesis *cluster.Membership) *epochChain {
	return &epochChain{memberships: []*cluster.Membership{genesis}}
}

func (c *committee) getMembership() *cluster.Membership {
	memberships := c.epochs.Load().memberships
	return memberships[len(memberships)-1]
}

func (c *committee) getEpoch() uint32 { return c.getMembership().Epoch }

// learnEpochs verifies the certificates of the epochs after knownEpoch, and reconnects to each
// replica whose key they replace.
func (c *committee) learnEpochs(knownEpoch uint32, encodedCertificates [][]byte) error {
	if len(encodedCertificates) == 0 {
		return nil
	}
	c.epochsMutex.Lock()
	defer c.epochsMutex.Unlock()
	previous := c.getMembership()
	// A concurrent reply may have delivered some of the certificates since the request left.
	learnedCount := min(int(previous.Epoch-knownEpoch), len(encodedCertificates))
	err := c.appendEpochs(encodedCertificates[learnedCount:])
	next := c.getMembership()
	if next == previous || c.isClosed {
		return err
	}
	options := c.client.options
	logger := options.Logger.With("committee", c.index, "epoch", next.Epoch)
	for _, node := range c.nodes {
		if next.Replicas[node.index] == previous.Replicas[node.index] {
			continue
		}
		logger.Info("replica replaced", "replica", node.index)
		if err := node.dialReplica(next); err != nil {
			logger.Error("cannot connect to the new replica", "error", err)
		}
	}
	if options.EpochDirectory != "" {
		if err := c.saveEpochs(options.EpochDirectory); err != nil {
			logger.Warn("cannot save the epoch certificates", "error", err)
		}
	}
	return err
}

// appendEpochs adopts the certificates that follow the current epoch, up to the first invalid one.
func (c *committee) appendEpochs(encodedCertificates [][]byte) error {
	for _, encoded := range encodedCertificates {
		var certificate verify.Certificate
		if err := json.Unmarshal(encoded, &certificate); err != nil {
			return fmt.Errorf("certificate of epoch %d: %w", c.getEpoch()+1, err)
		}
		certificate.Epochs = nil
		next, err := verify.AdvanceEpoch(c.getMembership(), &certificate)
		if err != nil {
			return fmt.Errorf("certificate of epoch %d: %w", c.getEpoch()+1, err)
		}
		chain := c.epochs.Load()
		c.epochs.Store(&epochChain{
			memberships:  append(slices.Clip(chain.memberships), next),
			certificates: append(slices.Clip(chain.certificates), certificate),
		})
	}
	return nil
}

// loadEpochs adopts the saved certificates. The nodes supply any that are missing or damaged.
func (c *committee) loadEpochs(directory string) {
	encodedCertificates, err := deployment.ReadEpochs(directory, c.index)
	if err = cmp.Or(err, c.appendEpochs(encodedCertificates)); err != nil {
		c.client.options.Logger.Warn("cannot load the epoch certificates", "committee", c.index, "error", err)
	}
}

func (c *committee) saveEpochs(directory string) error {
	var encodedCertificates [][]byte
	for _, certificate := range c.epochs.Load().certificates {
		encoded, err := json.Marshal(certificate)
		if err != nil {
			return err
		}
		encodedCertificates = append(encodedCertificates, encoded)
	}
	if len(encodedCertificates) == 0 {
		return nil
	}
	return deployment.WriteEpochs(directory, c.index, encodedCertificates)
}

// ExportEpochs waits until the client has verified minEpoch of committee, and then writes the
// committee's epoch certificates to directory, as Options.EpochDirectory would hold them.
func (c *Client) ExportEpochs(ctx context.Context, committee int, minEpoch uint32, directory string) error {
	if err := c.checkCommittee(committee); err != nil {
		return err
	}
	for c.committees[committee].getEpoch() < minEpoch {
		if err := c.sleepUnlessClosed(ctx, pollInterval); err != nil {
			return err
		}
	}
	return c.committees[committee].saveEpochs(directory)
}

// fetchEpochs asks a node that has announced a later epoch for the certificates. Each node gets
// one request at a time and a delay after a failure, so a false announcement costs little.
func (n *node) fetchEpochs() {
	if !n.isFetchingEpochs.CompareAndSwap(false, true) {
		return
	}
	c := n.committee
	c.client.workers.Go(func() {
		defer n.isFetchingEpochs.Store(false)
		ctx, cancel := context.WithTimeout(c.client.lifetime, callTimeout)
		defer cancel()
		knownEpoch := c.getEpoch()
		response, err := n.getService().ReadLog(ctx, &wire.ReadLogRequest{MaxCount: 1, KnownEpoch: knownEpoch})
		if err != nil || c.learnEpochs(knownEpoch, response.EpochCertificates) != nil || c.getEpoch() == knownEpoch {
			_ = c.client.sleepUnlessClosed(ctx, 250*time.Millisecond)
		}
	})
}
