package orderingcompare

import (
	"slices"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// This file holds the Mysticeti-C rule, with a slot for every author in every round.

func (s *headerNode) countSupport(h *header) {
	var supported replicaset.Set
	pathCounts := map[*header]int{}
	for _, parent := range h.parents {
		if parent.round != h.round-1 {
			continue
		}
		supported.Add(parent.author)
		s.getVertex(parent).supporters.Add(h.author)
		for _, grandparent := range parent.parents {
			if pathCounts[grandparent]++; grandparent.round == h.round-2 && pathCounts[grandparent] == quorum {
				s.getVertex(grandparent).certifiers.Add(h.author)
				s.getVertex(h).certified = append(s.getVertex(h).certified, grandparent)
			}
		}
	}
	for author := range replicaCount {
		if !supported.Contains(author) {
			s.getSlot(h.round-1, author).nonSupporters.Add(h.author)
		}
	}
}

func (s *headerNode) decideSlot(round uint64, slot *headerSlot) {
	for _, h := range slot.headers {
		if s.getVertex(h).certifiers.Count() >= quorum {
			slot.committed = h
		}
	}
	slot.isDecided = slot.committed != nil || slot.nonSupporters.Count() >= quorum
	for later := round + 3; !slot.isDecided; later++ {
		anchor := s.getSlot(later, int(later%replicaCount))
		if !anchor.isDecided {
			return
		}
		if anchor.committed != nil {
			slot.isDecided, slot.committed = true, s.findCertified(anchor.committed, round, slot, map[*header]bool{})
		}
	}
}

// findCertified returns the header of slot that an ancestor of root certifies, or nil.
func (s *headerNode) findCertified(root *header, round uint64, slot *headerSlot, visited map[*header]bool) *header {
	if visited[root] || root.round < round+2 {
		return nil
	}
	visited[root] = true
	for _, h := range slot.headers {
		if slices.Contains(s.getVertex(root).certified, h) {
			return h
		}
	}
	for _, parent := range root.parents {
		if found := s.findCertified(parent, round, slot, visited); found != nil {
			return found
		}
	}
	return nil
}

func (s *headerNode) commitRounds() {
	for round := s.quorumRound; round > s.committedRound; round-- {
		for author := range replicaCount {
			if slot := s.getSlot(round, author); !slot.isDecided {
				s.decideSlot(round, slot)
			}
		}
	}
	for !slices.ContainsFunc(getOrCreate(s.rounds, s.committedRound+1).slots[:], func(slot headerSlot) bool { return !slot.isDecided }) {
		s.committedRound++
		for _, slot := range s.rounds[s.committedRound].slots {
			if slot.committed != nil {
				s.deliverHistory(slot.committed)
			}
		}
	}
}

func (s *headerNode) deliverHistory(h *header) {
	if s.getVertex(h).isDelivered {
		return
	}
	s.getVertex(h).isDelivered = true
	for _, parent := range h.parents {
		s.deliverHistory(parent)
	}
	for _, acknowledged := range h.acknowledged {
		v, slot := s.getVertex(acknowledged), s.getSlot(acknowledged.round, acknowledged.author)
		if v.orderedHolders.Add(h.author); v.orderedHolders.Count() >= quorum && !slot.isExecuted {
			slot.isExecuted, s.executionQueue = true, append(s.executionQueue, acknowledged)
		}
	}
}
