package eviction_test

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

// lateAuthorSource is a cluster whose first authorCount replicas disperse their replies only after the archiver has asked for them.
type lateAuthorSource struct {
	*client.Client
	authorCount   int
	hiddenDigests sync.Map
}

func (s *lateAuthorSource) FetchAudits(ctx context.Context, committee int, requests []client.AuditRequest) ([]*verify.AuditBundle, error) {
	bundles, err := s.Client.FetchAudits(ctx, committee, requests)
	for _, bundle := range slices.DeleteFunc(slices.Clone(bundles), func(bundle *verify.AuditBundle) bool { return bundle == nil }) {
		for _, vote := range bundle.ListBallots() {
			if request := evidence.NewRationaleRequest(vote); request != nil && vote.Replica < s.authorCount {
				s.hiddenDigests.Store([sha256.Size]byte(request.Digest), true)
			}
		}
	}
	return bundles, err
}

func (s *lateAuthorSource) NewRationaleReader(committee, _ int, decodeSegment client.SegmentDecoder, splitSegment client.SegmentSplitter) *client.RationaleReader {
	return s.Client.NewRationaleReader(committee, 0, func(segment []byte, loadDictionary func(uint64, [sha256.Size]byte) ([]byte, error)) ([][]byte, error) {
		texts, err := decodeSegment(segment, loadDictionary)
		return slices.DeleteFunc(texts, func(text []byte) bool {
			_, isHidden := s.hiddenDigests.Load(sha256.Sum256(text))
			return isHidden
		}), err
	}, splitSegment)
}

func TestAnAuthorThatDispersesLateDoesNotBlockEviction(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	c.startArchiverOf(&lateAuthorSource{Client: c.NewClient(), authorCount: 1})
	c.decideClaims(5)
	c.waitUntilEvicted()
	c.requireAudits(5, 1)
}

func TestAnArchiveWithoutTheRationaleOfAnHonestAuthorBlocksEviction(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := startEvictingCluster(t, 2, time.Second, testcluster.Options{})
	c.startArchiverOf(&lateAuthorSource{Client: c.NewClient(), authorCount: 2})
	c.decideClaims(5)
	c.waitUntilArchived()
	c.requireNoEviction(0, 1, 2, 3)
}
