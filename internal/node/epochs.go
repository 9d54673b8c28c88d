package node

import (
	"context"
	"time"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

// epochFetchTimeout bounds the pages from one address. The next attempt continues after the last verified one.
const epochFetchTimeout = 5 * time.Second

// ListEpochs serves every key that the server admits.
func (s *clientService) ListEpochs(_ context.Context, request *wire.EpochsRequest) (*wire.EpochPage, error) {
	return &wire.EpochPage{EpochCertificates: s.node.view.Load().chain.ListNextCertificates(request.KnownEpoch)}, nil
}

// requestEpochFetch implements transport.MeshConfig.ReportKeyMismatch.
func (n *node) requestEpochFetch(peer int) {
	select {
	case n.mismatchedPeers <- peer:
	default:
	}
}

// runEpochFetcher asks the holders of unknown keys for epoch certificates until ctx ends. A node that has missed the
// replacement of every other key has no other source. The certificates prove themselves.
func (n *node) runEpochFetcher(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case peer := <-n.mismatchedPeers:
			// An accepted loss may have voided the epoch that added peer.
			if membership := n.view.Load().membership; peer < membership.GetSize() {
				for _, address := range transport.ListPeerAddresses(membership, n.config.PeerAddresses, peer) {
					n.fetchEpochs(ctx, address)
				}
			}
		}
	}
}

func (n *node) fetchEpochs(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, epochFetchTimeout)
	defer cancel()
	channel, err := transport.DialUnauthenticated(address, n.config.Key, transport.WithGenesis(n.view.Load().membership.GenesisDigest))
	if err != nil {
		return
	}
	defer channel.Close()
	for knownEpoch := n.view.Load().chain.GetEpoch(); ; {
		page, err := rpc.NewClientServiceClient(channel).ListEpochs(ctx, &wire.EpochsRequest{KnownEpoch: knownEpoch})
		if err != nil || len(page.EpochCertificates) == 0 {
			return
		}
		nextEpoch := n.learnEpochs(knownEpoch, page.EpochCertificates)
		if nextEpoch <= knownEpoch {
			return
		}
		knownEpoch = nextEpoch
	}
}

// learnEpochs adopts the valid ones of the certificates after knownEpoch, and returns the node's newest epoch.
func (n *node) learnEpochs(knownEpoch uint32, certificates [][]byte) uint32 {
	report := &wire.HistoryReport{EpochOffset: &knownEpoch, EpochCertificates: certificates}
	inbound, _ := n.replica.Decode(&wire.PeerMessage{Kind: &wire.PeerMessage_HistoryReport{HistoryReport: report}})
	defer n.executor.requestAdvance()
	n.executor.mutex.Lock()
	defer n.executor.mutex.Unlock()
	state, _ := n.replica.ExchangeHistory(&wire.HistoryReport{EpochCertificates: inbound.Content.GetHistoryReport().GetEpochCertificates()})
	return state.GetEpoch()
}
