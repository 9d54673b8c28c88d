package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/wire"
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
	// A concurrent reply may have delivered some of the certificates since the request left.
	learnedCount := min(int(c.getEpoch()-knownEpoch), len(encodedCertificates))
	for _, encoded := range encodedCertificates[learnedCount:] {
		var certificate verify.Certificate
		if err := json.Unmarshal(encoded, &certificate); err != nil {
			return fmt.Errorf("epoch certificate: %w", err)
		}
		certificate.Epochs = nil
		previous := c.getMembership()
		next, err := verify.AdvanceEpoch(previous, &certificate)
		if err != nil {
			return fmt.Errorf("certificate of epoch %d: %w", previous.Epoch+1, err)
		}
		chain := c.epochs.Load()
		c.epochs.Store(&epochChain{
			memberships:  append(slices.Clip(chain.memberships), next),
			certificates: append(slices.Clip(chain.certificates), certificate),
		})
		for _, node := range c.nodes {
			if next.Replicas[node.index] == previous.Replicas[node.index] {
				continue
			}
			logger := c.client.options.Logger.With("committee", c.index, "epoch", next.Epoch, "replica", node.index)
			logger.Info("replica replaced")
			if err := node.connect(next); err != nil {
				logger.Error("cannot connect to the new replica", "error", err)
			}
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
	c.client.workers.Go(func() {
		defer n.isFetchingEpochs.Store(false)
		ctx, cancel := context.WithTimeout(c.client.lifetime, callTimeout)
		defer cancel()
		knownEpoch := c.getEpoch()
		response, err := n.getService().ReadLog(ctx, &wire.ReadLogRequest{MaxCount: 1, KnownEpoch: knownEpoch})
		if err != nil || c.learnEpochs(knownEpoch, response.EpochCertificates) != nil || c.getEpoch() == knownEpoch {
			_ = c.client.sleep(ctx, 250*time.Millisecond)
		}
	})
}
