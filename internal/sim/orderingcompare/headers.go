package orderingcompare

import (
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

const (
	headerBytes, referenceBytes = 150, 36
	shardProofBytes             = 160
	roundInterval, gracePeriod  = 40 * time.Millisecond, 20 * time.Millisecond
)

// header is a vertex of an uncertified DAG. A pointer stands for its digest.
type header struct {
	round   uint64
	author  int
	parents []*header
	// acknowledged lists the headers whose payload the author has stored since its previous header.
	acknowledged []*header
	payload      payload
}

func (h *header) computeSize() int {
	return headerBytes + referenceBytes*(len(h.parents)+len(h.acknowledged))
}

// vertex is what one replica knows about a header.
type vertex struct {
	// informed peers have the header, and holders have acknowledged its payload.
	informed, holders replicaset.Set
	// orderedHolders have acknowledged the payload in a delivered header.
	orderedHolders         replicaset.Set
	supporters, certifiers replicaset.Set
	certified              []*header
	shardCount             int
	isAccepted, hasPayload bool
	isDelivered            bool
}

type headerSlot struct {
	headers               []*header
	nonSupporters         replicaset.Set
	isDecided, isExecuted bool
	committed             *header
}

type headerRound struct {
	slots   [replicaCount]headerSlot
	authors replicaset.Set
}

// headerNode follows Starfish. It pushes each own header with all headers that the peer may lack,
// and with one erasure-coded shard of each payload that the peer has not acknowledged, so it never
// fetches. A payload executes once a quorum has acknowledged it in delivered headers.
type headerNode struct {
	*network
	self     int
	vertices map[*header]*vertex
	rounds   map[uint64]*headerRound
	// unreferenced and unacknowledged hold what has arrived since the last own header.
	unreferenced, unacknowledged          []*header
	executionQueue                        []*header
	ownRound, quorumRound, committedRound uint64
	proposalTime, quorumTime              time.Duration
}

func newHeaderNode(n *network, index int) protocolNode {
	return &headerNode{network: n, self: index, vertices: map[*header]*vertex{}, rounds: map[uint64]*headerRound{}}
}

func getOrCreate[Key comparable, Value any](values map[Key]*Value, key Key) *Value {
	if values[key] == nil {
		values[key] = new(Value)
	}
	return values[key]
}

func (s *headerNode) getVertex(h *header) *vertex { return getOrCreate(s.vertices, h) }

func (s *headerNode) getSlot(round uint64, author int) *headerSlot {
	return &getOrCreate(s.rounds, round).slots[author]
}

func (s *headerNode) acceptHeader(h *header) {
	v := s.getVertex(h)
	if v.isAccepted {
		return
	}
	v.isAccepted = true
	s.markInformed(h, h.author)
	s.unreferenced = append(s.unreferenced, h)
	for _, acknowledged := range h.acknowledged {
		s.getVertex(acknowledged).holders.Add(h.author)
	}
	state := getOrCreate(s.rounds, h.round)
	state.slots[h.author].headers = append(state.slots[h.author].headers, h)
	if state.authors.Add(h.author); state.authors.Count() >= quorum && h.round > s.quorumRound {
		s.quorumRound, s.quorumTime = h.round, s.now
	}
	s.countSupport(h)
}

// markInformed returns the history of h that peer was not known to have, in causal order.
func (s *headerNode) markInformed(h *header, peer int) (history []*header) {
	if v := s.getVertex(h); !v.informed.Contains(peer) {
		v.informed.Add(peer)
		for _, parent := range h.parents {
			history = append(history, s.markInformed(parent, peer)...)
		}
		history = append(history, h)
	}
	return history
}

func (s *headerNode) addShards(h *header, count int) {
	v := s.getVertex(h)
	if v.shardCount += count; v.shardCount > faultLimit && !v.hasPayload {
		v.hasPayload, s.unacknowledged = true, append(s.unacknowledged, h)
	}
}

func (s *headerNode) advance() time.Duration {
	for {
		s.commitRounds()
		for len(s.executionQueue) > 0 && s.getVertex(s.executionQueue[0]).hasPayload {
			s.recordExecution(s.self, s.executionQueue[0].payload)
			s.executionQueue = s.executionQueue[1:]
		}
		if s.ownRound > s.quorumRound {
			return consensus.NoDeadline
		}
		if readyTime := s.computeProposalTime(); s.now < readyTime {
			return readyTime
		}
		s.broadcastHeader()
	}
}

// computeProposalTime applies the pacing and the waits of the certified DAG.
func (s *headerNode) computeProposalTime() time.Duration {
	if s.ownRound < s.quorumRound || s.ownRound == 0 {
		return 0
	}
	waitEnd := s.quorumTime
	if len(s.getSlot(s.quorumRound, int(s.quorumRound%replicaCount)).headers) == 0 {
		waitEnd += max(60*time.Millisecond, 2*(s.siteDelay+5*time.Millisecond))
	} else if s.rounds[s.quorumRound].authors.Count() < replicaCount {
		waitEnd += gracePeriod
	}
	if getOrCreate(s.rounds, s.quorumRound+1).authors.Count() > faultLimit {
		return waitEnd
	}
	return max(waitEnd, s.proposalTime+roundInterval)
}

func (s *headerNode) broadcastHeader() {
	s.ownRound, s.proposalTime = s.ownRound+1, s.now
	own := &header{round: s.ownRound, author: s.self, acknowledged: s.unacknowledged, payload: s.takePayload(s.self, block.MaxPayloadBytes)}
	isHiding := s.splitsSupport && s.byzantine.Contains(s.self)
	for author := range replicaCount {
		if headers := s.getSlot(own.round-1, author).headers; len(headers) > 0 {
			own.parents = append(own.parents, headers[0])
		}
	}
	s.unreferenced = slices.DeleteFunc(s.unreferenced, func(h *header) bool {
		if h.round+1 < own.round && s.getSlot(h.round, h.author).headers[0] == h {
			own.parents = append(own.parents, h)
		}
		return h.round < own.round
	})
	s.unacknowledged = nil
	s.acceptHeader(own)
	s.addShards(own, replicaCount)
	for peer := range replicaCount {
		sent := own
		if s.equivocates && s.byzantine.Contains(s.self) {
			sent = new(*own)
		}
		if !s.isShownTo(s.self, peer, 3) {
			continue
		}
		history, byteCount := s.markInformed(sent, peer), sent.payload.byteCount
		shards := slices.DeleteFunc(slices.Clone(own.acknowledged), func(h *header) bool {
			return isHiding || h.author == peer || h.author == s.self || s.getVertex(h).holders.Contains(peer)
		})
		for _, h := range history {
			byteCount += h.computeSize()
		}
		for _, h := range shards {
			byteCount += h.payload.byteCount/(faultLimit+1) + shardProofBytes
		}
		// A header that the receiver already has needs no signature check.
		s.sendMessage(s.self, peer, s.getBlockDelay(s.self, own.round), byteCount, 1, func() {
			s.hosts[peer].node.(*headerNode).receiveBundle(sent, shards)
		})
	}
}

func (s *headerNode) receiveBundle(sent *header, shards []*header) {
	for _, h := range s.markInformed(sent, s.self) {
		s.acceptHeader(h)
	}
	s.addShards(sent, replicaCount)
	for _, h := range shards {
		s.addShards(h, 1)
	}
}
