package rationale

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

const (
	// maxAuthorRetrievals bounds the memory of the segments that are being decoded. It applies to each
	// author, so that one whose segments are unavailable delays only the readers of its own replies.
	maxAuthorRetrievals = 8
	// maxCachedVocabularies also applies to each author.
	maxCachedVocabularies = 4
	retrievalHedgeDelay   = 250 * time.Millisecond
	// retrievalTimeout lets a client hear from a quorum of nodes within its read timeout, even if
	// the faulty holders never answer. It includes the wait for a turn, so that the timeouts of queued
	// calls overlap. The holders beyond a quorum have at least minRetrievalTimeout.
	retrievalTimeout    = 3 * time.Second
	minRetrievalTimeout = 2 * retrievalHedgeDelay
)

// Retrieve rebuilds the reply of replica author from the committee's shards. The result always
// has the digest of locator. If too few valid shards are reachable, the error is ErrUnavailable.
func (s *Service) Retrieve(ctx context.Context, author int, locator Locator) ([]byte, error) {
	if author < 0 || author >= len(s.peers) {
		return nil, fmt.Errorf("author %d does not exist; the committee has %d replicas", author, len(s.peers))
	}
	if locator.Segment < s.getRetentionCutoff() {
		return nil, fmt.Errorf("segment %d of replica %d: %w", locator.Segment, author, ErrDropped)
	}
	if s.isExcluded(s.config.Self) {
		return nil, fmt.Errorf("%w: %w, because this replica is excluded", ErrUnavailable, ErrNoQuorum)
	}
	deadline := time.Now().Add(retrievalTimeout)
	release, err := s.peers[author].retrievals.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	return s.rebuildText(ctx, deadline, author, locator, func(vocabulary Locator) ([]byte, error) {
		return s.loadVocabulary(ctx, deadline, author, vocabulary)
	})
}

// loadVocabulary caches its result, because a vocabulary is about 15 times as large as a compressed reply.
func (s *Service) loadVocabulary(ctx context.Context, deadline time.Time, author int, locator Locator) ([]byte, error) {
	cache := s.peers[author].vocabularies
	if cached, exists := cache.Get(locator); exists {
		return cached, nil
	}
	stored, err := s.rebuildText(ctx, deadline, author, locator, func(Locator) ([]byte, error) {
		return nil, errors.New("a vocabulary must not depend on another vocabulary")
	})
	if err == nil {
		cache.Add(locator, bytes.Clone(stored))
	}
	return stored, err
}

// rebuildText retries until deadline while needed holders do not answer, because a call fails at
// once during a connection's backoff, also if the holder has just returned.
func (s *Service) rebuildText(ctx context.Context, deadline time.Time, author int, locator Locator, loadVocabulary vocabularyLoader) ([]byte, error) {
	finishDownload, err := s.downloads.startDownload(ctx)
	if err != nil {
		return nil, err
	}
	defer finishDownload()
	var text []byte
	segments := []*wire.ShardSummary{{Author: uint32(author), Segment: locator.Segment}}
	// The answers of a quorum rebuild a segment of either code or show its absence, in one round trip.
	quorum := cluster.ComputeQuorum(len(s.peers))
	// Requested shards use the links even if their calls are canceled, so neither ctx nor deadline ends the turn.
	collectContext, cancel := context.WithTimeout(s.ctx, retrievalTimeout)
	defer cancel()
	reportQuorum := func() {
		finishDownload()
		timer := time.AfterFunc(max(time.Until(deadline), minRetrievalTimeout), cancel)
		context.AfterFunc(collectContext, func() { timer.Stop() })
	}
	decode := func(set []*wire.Shard) bool {
		finishDownload() // The vocabulary needs a turn of its own.
		text, err = s.coder.decodeText(set, locator.Digest, loadVocabulary)
		// A set includes a shard of an honest holder, so no other set of an honest author exists.
		return true
	}
	result := s.collectShards(collectContext, collectRequest{
		segments: segments, holders: s.rankHolders(), firstCount: quorum, hedgeDelay: s.downloads.getHedgeDelay(),
		retryInterval: transport.StreamRetryInterval, reportQuorum: reportQuorum, decode: decode,
	})[0]
	switch {
	case result.isComplete && err == nil:
		return text, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case err == nil && !result.isSettled() && result.answerCount < quorum:
		err = ErrNoQuorum
	case err == nil && !result.isSettled():
		err = ErrHoldersUnreachable
	case err == nil:
		err = fmt.Errorf("%d replicas answered with %d matching shards, and at least %d more are needed",
			result.answerCount, result.largestSetSize, result.missingCount)
	}
	return nil, fmt.Errorf("%w: segment %d of replica %d: %w", ErrUnavailable, locator.Segment, author, err)
}
