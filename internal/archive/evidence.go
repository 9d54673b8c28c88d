package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// MaxPartBytes limits a part.
	MaxPartBytes = 96 << 20
	cacheSize    = 32
)

// EvidenceReader reads the claims, votes and rationales of one committee. It is safe for concurrent use.
type EvidenceReader struct {
	objects      bucket.Reader
	committee    int
	policies     *lru.Cache[claim.Digest, []byte]
	dictionaries *lru.Cache[string, []byte]
}

// NewEvidenceReader sends no request.
func NewEvidenceReader(objects bucket.Reader, committee int) *EvidenceReader {
	policies, _ := lru.New[claim.Digest, []byte](cacheSize) // Only a size below 1 fails.
	dictionaries, _ := lru.New[string, []byte](cacheSize)
	return &EvidenceReader{objects: objects, committee: committee, policies: policies, dictionaries: dictionaries}
}

// GetPolicyKey returns the key of the policy document that has digest.
func GetPolicyKey(committee int, digest claim.Digest) string {
	return fmt.Sprintf("committee-%d/policies/%x.json", committee, digest[:])
}

func (r *EvidenceReader) readPolicy(ctx context.Context, digest claim.Digest) ([]byte, error) {
	if document, found := r.policies.Get(digest); found {
		return document, nil
	}
	key := GetPolicyKey(r.committee, digest)
	document, _, err := r.objects.Get(ctx, key, MaxMetadataBytes)
	if err != nil {
		return nil, err
	}
	if actual, err := evidence.HashPolicy(document); err != nil || actual != digest {
		return nil, newCorruptError(key, errors.New("it does not have the digest in its name"))
	}
	r.policies.Add(digest, document)
	return document, nil
}

// Pack is the evidence of the records of one bundle, as of one version of its Index.
type Pack struct {
	Index
	// Version is bucket.Absent if the index does not exist. The pack then has no slots.
	Version bucket.Version

	reader    *EvidenceReader
	directory string
	parts     map[string][]byte
	// dictionaryMutex makes concurrent reads download a dictionary once.
	dictionaryMutex sync.Mutex
}

// OpenPack reads the index that covers recordIndex.
func (r *EvidenceReader) OpenPack(ctx context.Context, recordIndex uint64) (*Pack, error) {
	pack := &Pack{reader: r, directory: getPackDirectory(r.committee, recordIndex)}
	var err error
	if pack.Index, pack.Version, err = ReadJSON[Index](ctx, r.objects, pack.GetIndexKey()); err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return nil, err
	}
	for _, slot := range pack.Slots {
		if slot == nil || (slot.Absence == "") == (len(slot.Extents) == 0) || slices.ContainsFunc(slot.Extents, func(extent Extent) bool {
			return extent.Offset < 0 || extent.Offset > MaxPartBytes || extent.Length <= 0 || extent.Length > maxExtentBytes
		}) {
			return nil, newCorruptError(pack.GetIndexKey(), errors.New("a slot has invalid extents"))
		}
	}
	if pack.Slots == nil {
		pack.Slots = map[uint64]*Slot{}
	}
	return pack, nil
}

// GetIndexKey returns the key of the pack's Index.
func (p *Pack) GetIndexKey() string { return p.directory + ".json" }

// GetPartKey returns the key of the part that has name.
func (p *Pack) GetPartKey(name string) string { return p.directory + "/" + name }

// ListParts returns the names of the parts that the slots refer to, in ascending order.
func (p *Pack) ListParts() (names []string) {
	for _, slot := range p.Slots {
		for _, extent := range slot.Extents {
			if names = append(names, extent.Part); extent.Dictionary != "" {
				names = append(names, extent.Dictionary)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Prefetch downloads all parts, so that ReadAudit sends no request for them. It must not run concurrently with ReadAudit.
func (p *Pack) Prefetch(ctx context.Context) (err error) {
	parts := map[string][]byte{}
	for _, name := range p.ListParts() {
		if parts[name], _, err = p.reader.objects.Get(ctx, p.GetPartKey(name), MaxPartBytes); err != nil {
			return err
		}
	}
	p.parts = parts
	return nil
}

// ReadAudit returns the bundle of the encoded record at recordIndex, with its rationales but without a certificate.
// The bundle of a resolution has only its claim and its note. The caller must verify the bundle.
func (p *Pack) ReadAudit(ctx context.Context, recordIndex uint64, encoded []byte) (bundle *verify.AuditBundle, err error) {
	slot := p.FindSlot(recordIndex, encoded)
	if slot == nil {
		return nil, fmt.Errorf("%s: the evidence of record %d: %w", p.GetIndexKey(), recordIndex, bucket.ErrNotFound)
	}
	if slot.Absence != "" {
		cause := map[Absence]error{Erased: ErrErased, Dropped: ErrDropped, Lost: ErrLost, NotApplicable: bucket.ErrNotFound}[slot.Absence]
		return nil, fmt.Errorf("%s: record %d: %w", p.GetIndexKey(), recordIndex, cmp.Or(cause, ErrCorrupt))
	}
	for _, extent := range slot.Extents {
		opened, err := p.readExtent(ctx, extent)
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", recordIndex, err)
		}
		if bundle == nil {
			bundle = opened
		} else {
			bundle.Votes, bundle.SecondVotes = mergeVotes(bundle.Votes, opened.Votes), mergeVotes(bundle.SecondVotes, opened.SecondVotes)
		}
	}
	for _, vote := range bundle.ListBallots() {
		vote.RationaleUnreachable = slot.UnreachableVoters>>uint(vote.Replica)&1 != 0 && vote.Rationale == nil && vote.RationaleBytes == nil
	}
	entry, err := record.Decode(encoded)
	if err == nil && entry.Decision != nil {
		bundle.Result.Decision = *entry.Decision
		bundle.Policy, err = p.reader.readPolicy(ctx, entry.Decision.PolicyDigest)
	}
	return bundle, err
}

func (p *Pack) readExtent(ctx context.Context, extent Extent) (_ *verify.AuditBundle, err error) {
	key := p.GetPartKey(extent.Part)
	sealed, isPrefetched := p.parts[extent.Part]
	if isPrefetched {
		size := int64(len(sealed))
		sealed = sealed[min(extent.Offset, size):min(extent.Offset+extent.Length, size)]
	} else if sealed, err = p.reader.objects.GetRange(ctx, key, extent.Offset, extent.Length); err != nil {
		return nil, err
	}
	dictionary, err := p.readDictionary(ctx, extent.Dictionary)
	if err != nil {
		return nil, err
	}
	bundle, err := openExtent(sealed, extent.Key, dictionary)
	if err != nil {
		return nil, newCorruptError(key, err)
	}
	return bundle, nil
}

// readDictionary returns nil if name is empty.
func (p *Pack) readDictionary(ctx context.Context, name string) (stored []byte, err error) {
	p.dictionaryMutex.Lock()
	defer p.dictionaryMutex.Unlock()
	key := p.GetPartKey(name)
	stored, isCached := p.reader.dictionaries.Get(key)
	if isCached || name == "" {
		return stored, nil
	}
	if stored = p.parts[name]; stored == nil {
		if stored, _, err = p.reader.objects.Get(ctx, key, MaxMetadataBytes); err != nil {
			return nil, err
		}
	}
	if !hasDictionaryName(name, stored) {
		return nil, newCorruptError(key, errors.New("it does not have the digest in its name"))
	}
	p.reader.dictionaries.Add(key, stored)
	return stored, nil
}

// mergeVotes returns the union of the votes in replica order. A later vote replaces an earlier one of its replica.
func mergeVotes(earlier, later []verify.AuditVote) []verify.AuditVote {
	merged := slices.Concat(later, earlier)
	slices.SortStableFunc(merged, func(left, right verify.AuditVote) int { return cmp.Compare(left.Replica, right.Replica) })
	return slices.CompactFunc(merged, func(left, right verify.AuditVote) bool { return left.Replica == right.Replica })
}
