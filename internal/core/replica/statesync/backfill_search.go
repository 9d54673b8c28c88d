package statesync

import (
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// gapSearch selects the entries that the back-fill requests. Those are the newest missing ones, unless no peer supplies
// them and more than f lack them. It then continues below them, and returns to the newest after the oldest.
// A lost entry interrupts the hash chain, so more than f peers must agree on the first entry below it.
type gapSearch struct {
	// newestEndIndex is the end of the newest gap. limitIndex, unless it is 0, bounds the end of the request.
	newestEndIndex, limitIndex uint64
	faultLimit                 int
	isDisabled                 bool

	// The remaining fields describe the attempts for the entry before endIndex.
	endIndex     uint64
	attemptCount int
	// digests holds the entry's digest by peer, and firstMissingIndexes the answers of the peers that lack it.
	digests             map[int][sha256.Size]byte
	firstMissingIndexes map[int]uint64
}

// buildRequest returns nil if archive is complete.
func (s *gapSearch) buildRequest(archive IncompleteArchive) *wire.ArchiveRequest {
	newest := archive.GetNextRequest()
	if s.limitIndex == 0 || newest.GetEndIndex() != s.newestEndIndex {
		s.newestEndIndex, s.limitIndex = newest.GetEndIndex(), 0
		return newest
	}
	switch gap := archive.FindGapBelow(s.limitIndex); {
	case gap == nil:
		return newest
	case gap.EndIndex > s.limitIndex:
		return &wire.ArchiveRequest{FirstIndex: s.limitIndex - 1, EndIndex: s.limitIndex}
	default:
		return &wire.ArchiveRequest{FirstIndex: gap.FirstIndex, EndIndex: gap.EndIndex}
	}
}

// startFetchAttempt returns the request for the next peer. archive must be incomplete.
func (s *gapSearch) startFetchAttempt(archive IncompleteArchive, peerCount, faultLimit int) *wire.ArchiveRequest {
	s.faultLimit = faultLimit
	request := s.buildRequest(archive)
	isExhausted := request.EndIndex == s.endIndex && s.attemptCount >= peerCount
	if isExhausted {
		s.limitIndex = s.selectLimit(archive)
		request = s.buildRequest(archive)
	}
	if isExhausted || request.EndIndex != s.endIndex {
		s.endIndex, s.attemptCount, s.digests, s.firstMissingIndexes = request.EndIndex, 0, map[int][sha256.Size]byte{}, map[int]uint64{}
	}
	s.attemptCount++
	return request
}

// selectLimit returns the highest index in the gap below which more than f peers may hold an entry, or else the gap's start.
func (s *gapSearch) selectLimit(archive IncompleteArchive) uint64 {
	indexes := slices.Sorted(maps.Values(s.firstMissingIndexes))
	if len(indexes) <= s.faultLimit {
		return 0
	}
	neededCount := max(1, s.faultLimit+1-len(s.digests))
	return max(indexes[len(indexes)-neededCount], archive.FindGapBelow(s.endIndex).GetFirstIndex())
}

// AddResponse trusts the first entry of response once more than f peers have sent it.
func (s *gapSearch) addResponse(archive IncompleteArchive, peer int, response *wire.ArchiveResponse) error {
	if s.isDisabled || response.EndIndex != s.endIndex {
		return nil
	}
	if len(response.Entries) == 0 {
		s.firstMissingIndexes[peer] = min(response.FirstMissingIndex, s.endIndex-1)
		return s.skipDeletedEntries(archive)
	}
	digest, holderCount := sha256.Sum256(response.Entries[0]), 0
	s.digests[peer] = digest
	for _, other := range s.digests {
		if other == digest {
			holderCount++
		}
	}
	if holderCount <= s.faultLimit {
		return nil
	}
	return archive.TrustEntry(s.endIndex, response.Entries[0])
}

// skipDeletedEntries waits for more than f peers that lack the entry before s.endIndex and name no gap below it.
func (s *gapSearch) skipDeletedEntries(archive IncompleteArchive) error {
	peerCount := 0
	for _, index := range s.firstMissingIndexes {
		if index == s.endIndex-1 {
			peerCount++
		}
	}
	if peerCount <= s.faultLimit {
		return nil
	}
	return archive.SkipDeletedEntries(s.endIndex)
}
