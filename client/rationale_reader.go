package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"
	"unsafe"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/client/internal/replycache"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

const (
	batchTimeout         = 20 * time.Second
	dictionaryCacheCount = 64
	// maxDecodedChunkBytes bounds the replies in all chunks of a segment. It exceeds twice the content of a valid one.
	maxDecodedChunkBytes = 16 << 20
)

// SegmentDecoder returns the replies in a compressed segment, and must not use their memory again. loadDictionary returns the text with digest in
// another segment of the same author. The decoder is a parameter so that other clients link no part of a node.
type SegmentDecoder func(segment []byte, loadDictionary func(segmentNumber uint64, digest [sha256.Size]byte) ([]byte, error)) ([][]byte, error)

// SegmentSplitter yields copies of the parts of a segment that a SegmentDecoder accepts by themselves, each with the first
// bytes of the digests of its replies. It may yield nothing.
type SegmentSplitter func(segment []byte) iter.Seq2[[]byte, [][3]byte]

// RationaleReader fetches the rationales of many neighboring decisions. It downloads whole segments, and keeps their other
// replies for later calls, compressed if the segment can be split. It is safe for concurrent use.
type RationaleReader struct {
	committee     *quorumclient.Committee
	replies       *replycache.Cache
	dictionaries  *lru.Cache[[sha256.Size]byte, []byte]
	decodeSegment SegmentDecoder
	splitSegment  SegmentSplitter
}

// NewRationaleReader returns a reader that keeps at most cacheBytes of replies. committee must exist.
func (c *Client) NewRationaleReader(committee, cacheBytes int, decodeSegment SegmentDecoder, splitSegment SegmentSplitter) *RationaleReader {
	dictionaries, _ := lru.New[[sha256.Size]byte, []byte](dictionaryCacheCount) // Only a size below 1 fails.
	return &RationaleReader{
		committee: c.committees[committee], replies: replycache.New(cacheBytes), dictionaries: dictionaries, decodeSegment: decodeSegment, splitSegment: splitSegment,
	}
}

type pendingRationale struct {
	vote    *verify.AuditVote
	segment replycache.SegmentID
	digest  [sha256.Size]byte
	// chargeBytes takes the size of the decoded reply. Only its first call counts, because several nodes may supply that.
	chargeBytes func(byteCount int)
}

// ErrRationaleLimit means that the rationales of one call exceed its maxBytes.
var ErrRationaleLimit = errors.New("the rationales exceed the memory of one fetch")

// FillRationales stores in each verified vote its rationale, unless f+1 nodes cannot rebuild it. At most f authors can
// make their own replies time out, which are then marked as unreachable.
func (r *RationaleReader) FillRationales(ctx context.Context, votes []*verify.AuditVote) error {
	return r.FillRationalesWithin(ctx, votes, math.MaxInt64)
}

// FillRationalesWithin is FillRationales that stops with ErrRationaleLimit once it has decoded maxBytes, which no vote announces.
// The votes that it has not finished are then marked as unreachable.
func (r *RationaleReader) FillRationalesWithin(ctx context.Context, votes []*verify.AuditVote, maxBytes int64) error {
	fetchContext, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	var decodedBytes atomic.Int64
	byAuthor, isCharged := map[uint32][]pendingRationale{}, make([]atomic.Bool, len(votes))
	for position, vote := range votes {
		chargeBytes := func(byteCount int) {
			if !isCharged[position].Swap(true) && decodedBytes.Add(int64(byteCount)) > maxBytes {
				cancel()
			}
		}
		if request := evidence.NewRationaleRequest(vote); request != nil {
			vote.RationaleUnreachable = true
			segment := replycache.SegmentID{Author: request.Author, Number: request.Segment}
			byAuthor[request.Author] = append(byAuthor[request.Author], pendingRationale{vote, segment, [sha256.Size]byte(request.Digest), chargeBytes})
		}
	}
	var fetches sync.WaitGroup
	failures := make(chan error, len(byAuthor))
	for _, pending := range byAuthor {
		fetches.Go(func() {
			if err := r.fillFromAuthor(fetchContext, pending); err != nil {
				failures <- err
			}
		})
	}
	if fetches.Wait(); decodedBytes.Load() > maxBytes {
		return ErrRationaleLimit
	} else if len(failures) >= r.committee.GetVoters().WeakQuorumSize {
		return <-failures
	}
	return ctx.Err()
}

// HasSupplied reports whether the reader has recently supplied the rationale of vote. It does not cache such a
// reply again, so a second pass over the same votes needs another reader.
func (r *RationaleReader) HasSupplied(vote *verify.AuditVote) bool {
	request := evidence.NewRationaleRequest(vote)
	return request != nil && r.replies.IsUsed(replycache.SegmentID{Author: request.Author, Number: request.Segment}, [sha256.Size]byte(request.Digest))
}

// fillFromAuthor leaves each segment that a concurrent call is downloading to that call.
func (r *RationaleReader) fillFromAuthor(ctx context.Context, pending []pendingRationale) error {
	slices.SortFunc(pending, func(left, right pendingRationale) int { return cmp.Compare(left.segment.Number, right.segment.Number) })
	var own, shared []pendingRationale
	download := r.replies.NewDownload()
	for _, rationale := range r.takeCached(ctx, pending) {
		if download.ReserveSegment(rationale.segment) {
			own = append(own, rationale)
		} else {
			shared = append(shared, rationale)
		}
	}
	err := r.downloadRationales(ctx, r.takeCached(ctx, own))
	if download.FinishAndWait(ctx); err != nil {
		return err
	}
	return r.downloadRationales(ctx, r.takeCached(ctx, shared))
}

// takeCached returns the elements of pending that the cache lacks.
func (r *RationaleReader) takeCached(ctx context.Context, pending []pendingRationale) []pendingRationale {
	return slices.DeleteFunc(pending, func(rationale pendingRationale) bool {
		if ctx.Err() != nil {
			return false
		}
		text, chunk := r.replies.FindReply(rationale.segment, rationale.digest)
		if chunk != nil {
			replies := r.unpackChunk(ctx, rationale.segment.Author, chunk)
			text = replies[rationale.digest]
			delete(replies, rationale.digest)
			r.replies.AddReplies(rationale.segment, replies, nil)
		}
		if text != nil {
			r.setText(rationale, *text)
		}
		return text != nil
	})
}

func (r *RationaleReader) setText(p pendingRationale, text string) {
	p.chargeBytes(len(text))
	r.replies.MarkUsed(p.segment, p.digest)
	if p.vote.RationaleUnreachable = false; utf8.ValidString(text) {
		p.vote.Rationale = &text
	} else {
		p.vote.SetRationale([]byte(text))
	}
}

// downloadRationales requires that pending is of one author, and sorted by segment.
func (r *RationaleReader) downloadRationales(ctx context.Context, pending []pendingRationale) error {
	if len(pending) == 0 {
		return nil
	}
	c := r.committee
	// absentMasks holds, for each element of pending, the nodes that have proved its absence.
	absentMasks := make([]atomic.Uint64, len(pending))
	texts, err := quorumclient.BatchCall[string]{
		Ranking: c.RationaleRanking, IsSpread: true, Count: len(pending), FinalCount: c.GetVoters().WeakQuorumSize,
		Call: func(ctx context.Context, n *quorumclient.Node, positions []int) (texts []*string, err error) {
			request, groups := &wire.SegmentsRequest{}, map[uint64][]int{}
			for _, position := range positions {
				segment := pending[position].segment
				if groups[segment.Number] == nil {
					if len(groups) == MaxAuditBatchSize {
						break
					}
					request.Segments = append(request.Segments, &wire.ShardSummary{Author: segment.Author, Segment: segment.Number})
				}
				groups[segment.Number] = append(groups[segment.Number], position)
			}
			response, err := n.GetService().GetSegments(ctx, request)
			if err != nil {
				return nil, err
			}
			for offset, packed := range response.Segments[:min(len(response.Segments), len(groups))] {
				if ctx.Err() != nil {
					break
				}
				group := groups[request.Segments[offset].Segment]
				var digests [][sha256.Size]byte
				for _, position := range group {
					digests = append(digests, pending[position].digest)
				}
				found, isUnreachable := r.extractReplies(ctx, pending[group[0]].segment, packed.Data, digests)
				for index, position := range group {
					if found[index] != nil {
						pending[position].chargeBytes(len(*found[index]))
					} else if !isUnreachable && !packed.IsUnreachable {
						absentMasks[position].Or(1 << n.Index)
					}
				}
				texts = append(texts, found...)
			}
			return texts, ctx.Err()
		},
	}.CallNodes(ctx, c)
	for position, text := range texts {
		if text != nil {
			r.setText(pending[position], *text)
		} else {
			pending[position].vote.RationaleUnreachable = bits.OnesCount64(absentMasks[position].Load()) < c.GetVoters().WeakQuorumSize
		}
	}
	return err
}

// extractReplies returns the reply or nil for each of digests, and caches the rest of packed. It decodes only the chunks that
// hold those replies. Nothing proves the index of the chunks, so only the whole segment shows that a reply is absent.
func (r *RationaleReader) extractReplies(ctx context.Context, segment replycache.SegmentID, packed []byte, digests [][sha256.Size]byte) (found []*string, isUnreachable bool) {
	var chunks []*replycache.Chunk
	replies, decodedBytes := map[[sha256.Size]byte]*string{}, &atomic.Int64{}
	for data, prefixes := range r.splitSegment(packed) {
		chunk := &replycache.Chunk{Data: data, DigestPrefixes: prefixes, DecodedBytes: decodedBytes}
		if slices.ContainsFunc(digests, func(digest [sha256.Size]byte) bool {
			return slices.Contains(prefixes, replycache.DigestPrefix(digest[:]))
		}) {
			maps.Copy(replies, r.unpackChunk(ctx, segment.Author, chunk))
		} else {
			chunks = append(chunks, chunk)
		}
	}
	if slices.ContainsFunc(digests, func(digest [sha256.Size]byte) bool { return replies[digest] == nil }) {
		var all map[[sha256.Size]byte]*string
		all, isUnreachable = r.unpackSegment(ctx, segment.Author, packed)
		maps.Copy(replies, all)
	}
	for _, digest := range digests {
		found = append(found, replies[digest])
	}
	for _, digest := range digests {
		delete(replies, digest)
	}
	r.replies.AddReplies(segment, replies, chunks)
	return found, isUnreachable
}

// unpackChunk is unpackSegment, until the chunks of a segment have exceeded maxDecodedChunkBytes.
func (r *RationaleReader) unpackChunk(ctx context.Context, author uint32, chunk *replycache.Chunk) map[[sha256.Size]byte]*string {
	if chunk.DecodedBytes.Load() >= maxDecodedChunkBytes {
		return nil
	}
	replies, _ := r.unpackSegment(ctx, author, chunk.Data)
	for _, text := range replies {
		chunk.DecodedBytes.Add(int64(len(*text)))
	}
	if len(replies) == 0 {
		// An invalid chunk or an absent dictionary is costly too.
		chunk.DecodedBytes.Store(maxDecodedChunkBytes)
	}
	return replies
}

// unpackSegment returns the replies in packed by their digests. It returns none if the node or the author has sent an invalid
// segment, and then whether unreachable nodes may hold its dictionary.
func (r *RationaleReader) unpackSegment(ctx context.Context, author uint32, packed []byte) (replies map[[sha256.Size]byte]*string, isUnreachable bool) {
	texts, _ := r.decodeSegment(packed, func(segmentNumber uint64, digest [sha256.Size]byte) ([]byte, error) {
		if dictionary, found := r.dictionaries.Get(digest); found {
			return dictionary, nil
		}
		dictionary, mayExist, err := fetchText(ctx, r.committee, &wire.RationaleRequest{Author: author, Segment: segmentNumber, Digest: digest[:]})
		if isUnreachable = mayExist || err != nil; dictionary == nil {
			return nil, cmp.Or(err, errors.New("the dictionary is absent"))
		}
		r.dictionaries.Add(digest, dictionary)
		return dictionary, nil
	})
	replies = make(map[[sha256.Size]byte]*string, len(texts))
	for _, text := range texts {
		if len(text) <= claim.MaxReplyBytes {
			replies[sha256.Sum256(text)] = new(unsafe.String(unsafe.SliceData(text), len(text)))
		}
	}
	return replies, isUnreachable
}
