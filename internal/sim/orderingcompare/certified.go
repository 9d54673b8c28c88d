package orderingcompare

import (
	"encoding/binary"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

var committee = simkeys.NewCommittee("comparison", replicaCount)

// certifiedNode hosts the production core, with the fetches of a replica that follows its peers.
type certifiedNode struct {
	*network
	self          int
	core          *consensus.Core
	blocks        map[block.Reference]*block.Block
	certificates  map[uint64]block.RoundCertificate
	isOutstanding [replicaCount]bool
	requestTimes  [replicaCount]time.Duration
	lastPeer      int
}

func newCertifiedNode(n *network, index int) protocolNode {
	return &certifiedNode{
		network: n, self: index, core: consensus.New(0, consensus.NewConfig(replicaCount, index), committee.Membership, nil),
		blocks: map[block.Reference]*block.Block{}, certificates: map[uint64]block.RoundCertificate{},
	}
}

func (c *certifiedNode) getPeer(index int) *certifiedNode {
	return c.hosts[index].node.(*certifiedNode)
}

func (c *certifiedNode) advance() time.Duration {
	for {
		if commit, found := c.core.NextCommit(c.now); found {
			for _, b := range commit.Blocks {
				c.recordExecution(c.self, payload{firstItem: int(binary.BigEndian.Uint32(b.Items[0])), endItem: int(binary.BigEndian.Uint32(b.Items[0][4:]))})
			}
		} else if proposal, found := c.core.NextProposal(c.now, true); found {
			c.broadcastBlock(proposal)
		} else if acknowledgement := c.core.NextAcknowledgement(c.now); acknowledgement != nil {
			c.broadcastAcknowledgement(acknowledgement)
		} else {
			break
		}
	}
	effects := c.core.TakeEffects()
	for _, b := range effects.Blocks {
		c.blocks[b.Reference] = b
	}
	for _, certificate := range effects.Certificates {
		c.certificates[certificate[0].Round] = append(c.certificates[certificate[0].Round], certificate...)
	}
	return min(c.core.GetDeadline(c.now), c.requestAncestors())
}

func (c *certifiedNode) broadcastBlock(proposal consensus.Proposal) {
	taken := c.takePayload(c.self, min(proposal.Budget-512, block.MaxPayloadBytes))
	item := make([]byte, 8+taken.byteCount)
	binary.BigEndian.PutUint64(item, uint64(taken.firstItem)<<32|uint64(taken.endItem))
	draft := block.Draft{Round: proposal.Round, Author: c.self, Parents: proposal.Parents, Items: [][]byte{item}}
	signed := block.Sign(draft, committee.Membership, committee.Keys[c.self])
	c.core.AddBlock(c.now, c.self, signed)
	for peer := range replicaCount {
		sent := signed
		if c.equivocates && c.byzantine.Contains(c.self) {
			draft.Incarnation++
			sent = block.Sign(draft, committee.Membership, committee.Keys[c.self])
		}
		if c.isShownTo(c.self, peer, quorum-faultLimit) {
			c.sendMessage(c.self, peer, c.getBlockDelay(c.self, sent.Round), len(sent.Encoded), 1, func() { c.getPeer(peer).core.AddBlock(c.now, c.self, sent) })
		}
	}
}

func (c *certifiedNode) broadcastAcknowledgement(acknowledgement *block.Acknowledgement) {
	acknowledgement.Sign(committee.Membership, committee.Keys[c.self])
	c.core.AddAcknowledgement(c.now, acknowledgement)
	for peer := range replicaCount {
		if c.isShownTo(c.self, peer, 3) {
			c.sendMessage(c.self, peer, fsyncDelay, acknowledgement.ToWire().SizeVT(), 1, func() { c.getPeer(peer).core.AddAcknowledgement(c.now, acknowledgement) })
		}
	}
}

func (c *certifiedNode) requestAncestors() time.Duration {
	deadline, firstPeer := consensus.NoDeadline, c.lastPeer+1
	for offset := range replicaCount {
		peer := (firstPeer + offset) % replicaCount
		round, roundDeadline := c.core.FindBlockedRound(c.now, peer)
		if deadline = min(deadline, roundDeadline); round == 0 || c.isOutstanding[peer] {
			continue
		}
		if dueTime := max(c.requestTimes[peer]+consensus.SyncDelay, c.requestTimes[c.lastPeer]+c.core.ComputeSyncSpacing()); c.now < dueTime {
			deadline = min(deadline, dueTime)
			continue
		}
		c.isOutstanding[peer], c.requestTimes[peer], c.lastPeer = true, c.now, peer
		request := c.core.BuildSyncRequest(round - 1)
		c.sendMessage(c.self, peer, 0, request.SizeVT(), 0, func() { c.getPeer(peer).serveRequest(c, request) })
	}
	return deadline
}

func (c *certifiedNode) serveRequest(requester *certifiedNode, request *wire.SyncRequest) {
	if !c.isShownTo(c.self, requester.self, 0) {
		return
	}
	for round := request.FirstRound; round <= request.LastRound; round++ {
		certified, held := consensus.GetRequesterSlots(request, round)
		if round > c.core.GetGarbageRound() && c.core.GetAcceptedAuthors(round)&^(certified&held) == 0 {
			continue
		}
		certificate := c.certificates[round]
		c.sendMessage(c.self, requester.self, 0, certificate.ToWire().SizeVT(), quorum, func() { requester.core.AddCertificate(c.now, certificate) })
		for _, reference := range certificate.ListCertified(quorum) {
			if b := c.blocks[reference]; b != nil && !held.Contains(b.Author) {
				c.sendMessage(c.self, requester.self, 0, len(b.Encoded), 1, func() { requester.core.AddBlock(c.now, c.self, b) })
			}
		}
	}
	c.sendMessage(c.self, requester.self, 0, 0, 0, func() { requester.isOutstanding[c.self] = false })
}
