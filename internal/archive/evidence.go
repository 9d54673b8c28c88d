package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/evidence"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

const (
	// MaxPartBytes limits a part.
	MaxPartBytes = 96 << 20
	cacheSize    = 64
	// maxAuditDownloads covers a dictionary, a policy, a claim and its late votes.
	maxAuditDownloads = 4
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

// Pack is the evidence of the records of one bundle, as of one version of its Index.
type Pack struct {
	Index
	// Version is bucket.Absent if the index does not exist. The pack then has no slots.
	Version bucket.Version

	reader    *EvidenceReader
	directory string
	parts     map[string][]byte
	// The mutexes make concurrent reads download a dictionary or a policy once.
	dictionaryMutex, policyMutex sync.Mutex
}

// OpenPack reads the index that covers recordIndex. With ErrCorrupt, it also returns a pack without slots, which can replace that index.
func (r *EvidenceReader) OpenPack(ctx context.Context, recordIndex uint64) (*Pack, error) {
	pack := &Pack{Index: Index{Slots: map[uint64]*Slot{}}, reader: r, directory: getPackDirectory(r.committee, recordIndex)}
	index, version, err := ReadJSON[Index](ctx, r.objects, pack.GetIndexKey())
	switch pack.Version = version; {
	case errors.Is(err, bucket.ErrNotFound):
		return pack, nil
	case errors.Is(err, ErrCorrupt):
		return pack, err
	case err != nil:
		return nil, err
	}
	for _, slot := range index.Slots {
		if slot == nil || (slot.Absence == "") == (len(slot.Extents) == 0) || slices.ContainsFunc(slot.ListAllExtents(), func(extent Extent) bool {
			return extent.Offset < 0 || extent.Offset > MaxPartBytes || extent.Length <= 0 || extent.Length > maxExtentBytes
		}) {
			return pack, newCorruptError(pack.GetIndexKey(), errors.New("a slot has invalid extents"))
		}
	}
	if index.Slots != nil {
		pack.Index = index
	}
	return pack, nil
}

// GetIndexKey returns the key of the pack's Index.
func (p *Pack) GetIndexKey() string { return p.directory + ".json" }

// GetPartKey returns the key of the part that has name. A damaged index can have any name. One that no writer
// generates gets a key that none uses, so that its part is missing, whatever a bucket would make of that name.
func (p *Pack) GetPartKey(name string) string {
	if name == "" || len(name) > maxPartNameLength || strings.ContainsFunc(name, isInvalidInPartName) {
		name = "invalid-name"
	}
	return p.directory + "/" + name
}

const maxPartNameLength = 128

func isInvalidInPartName(character rune) bool {
	return character > unicode.MaxASCII || character != '-' && !unicode.IsLetter(character) && !unicode.IsDigit(character)
}

// ListParts returns the names of the parts that the slots refer to, in ascending order.
func (p *Pack) ListParts() (names []string) {
	for _, slot := range p.Slots {
		for _, extent := range slot.ListAllExtents() {
			if names = append(names, extent.Part); extent.Dictionary != "" {
				names = append(names, extent.Dictionary)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Prefetch downloads the parts that exist, so that ReadAudit sends no request for them. It must not run concurrently with ReadAudit.
func (p *Pack) Prefetch(ctx context.Context) error {
	parts := map[string][]byte{}
	for _, name := range p.ListParts() {
		if part, _, err := p.reader.objects.Get(ctx, p.GetPartKey(name), MaxPartBytes); err == nil {
			parts[name] = part
		} else if !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
	}
	p.parts = parts
	return nil
}

// ReadAudit is DownloadAudit and SealedAudit.OpenBundle with rationales.
func (p *Pack) ReadAudit(ctx context.Context, recordIndex uint64, encoded []byte) (*verify.AuditBundle, error) {
	sealed, err := p.DownloadAudit(ctx, recordIndex, encoded)
	if err != nil {
		return nil, err
	}
	return sealed.OpenBundle(WithRationales)
}

// SealedAudit is the downloaded evidence of a record, which is still encrypted and compressed.
type SealedAudit struct {
	pack               *Pack
	recordIndex        uint64
	slot               *Slot
	decided            *claim.Decision
	extents            [][]byte
	dictionary, policy []byte
	// texts, if set, receives the rationales.
	texts *TextBuffer
}

// GetSlot returns the slot that describes the evidence.
func (s *SealedAudit) GetSlot() *Slot { return s.slot }

// hasSameContent reports whether OpenBundle decodes the same bytes for both audits, which must be of one record.
func (s *SealedAudit) hasSameContent(other *SealedAudit) bool {
	return slices.EqualFunc(s.slot.Extents, other.slot.Extents, func(left, right Extent) bool {
		return bytes.Equal(left.Key, right.Key) && (left.Dictionary == "") == (right.Dictionary == "")
	}) && slices.EqualFunc(s.extents, other.extents, bytes.Equal) && bytes.Equal(s.dictionary, other.dictionary) && bytes.Equal(s.policy, other.policy)
}

// locateAudit returns the audit of the encoded record at recordIndex, without its decision and with nothing downloaded.
func (p *Pack) locateAudit(recordIndex uint64, encoded []byte) (*SealedAudit, error) {
	slot := p.FindSlot(recordIndex, encoded)
	if slot == nil {
		return nil, fmt.Errorf("%s: the evidence of record %d: %w", p.GetIndexKey(), recordIndex, bucket.ErrNotFound)
	}
	if slot.Absence != "" {
		cause := map[Absence]error{Erased: ErrErased, Dropped: ErrDropped, Lost: ErrLost, NotApplicable: bucket.ErrNotFound}[slot.Absence]
		return nil, fmt.Errorf("%s: record %d: %w", p.GetIndexKey(), recordIndex, cmp.Or(cause, ErrCorrupt))
	}
	if byteCount := slot.CountBytes(); byteCount > MaxPartBytes {
		return nil, newCorruptError(p.GetIndexKey(), fmt.Errorf("the extents of record %d have %d bytes, and the limit is %d", recordIndex, byteCount, MaxPartBytes))
	}
	return &SealedAudit{pack: p, recordIndex: recordIndex, slot: slot, extents: make([][]byte, len(slot.Extents))}, nil
}

// DownloadAudit concurrently reads all that the bundle of the encoded record at recordIndex needs.
func (p *Pack) DownloadAudit(ctx context.Context, recordIndex uint64, encoded []byte) (*SealedAudit, error) {
	sealed, err := p.locateAudit(recordIndex, encoded)
	if err != nil {
		return nil, err
	}
	entry, err := record.Decode(encoded)
	if err != nil {
		return nil, err
	}
	slot := sealed.slot
	sealed.decided = entry.Decision
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.SetLimit(maxAuditDownloads)
	downloads.Go(func() (err error) {
		sealed.dictionary, err = p.readDictionary(ctx, slot.Extents[0].Dictionary)
		return err
	})
	if entry.Decision != nil {
		downloads.Go(func() (err error) {
			sealed.policy, err = p.readPolicy(ctx, entry.Decision.PolicyDigest)
			return err
		})
	}
	for position, extent := range slot.Extents {
		downloads.Go(func() (err error) {
			sealed.extents[position], err = p.readExtent(ctx, extent)
			return err
		})
	}
	if err := downloads.Wait(); err != nil {
		return nil, fmt.Errorf("record %d: %w", recordIndex, err)
	}
	return sealed, nil
}

// OpenBundle returns the bundle without a certificate, and sends no request.
// The bundle of a resolution has only its claim and its note. The caller must verify the bundle.
func (s *SealedAudit) OpenBundle(selection Selection) (bundle *verify.AuditBundle, _ error) {
	for position, extent := range s.slot.Extents {
		var dictionary []byte
		if extent.Dictionary != "" {
			dictionary = s.dictionary
		}
		opened, err := openExtent(s.extents[position], extent.Key, dictionary, selection, s.texts)
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", s.recordIndex, newCorruptError(s.pack.GetPartKey(extent.Part), err))
		}
		bundle = overlayBundle(bundle, opened)
	}
	s.slot.markUnreachable(bundle)
	if s.decided != nil {
		bundle.Result.Decision, bundle.Policy = *s.decided, s.policy
	}
	return bundle, nil
}

func (p *Pack) readExtent(ctx context.Context, extent Extent) ([]byte, error) {
	part, isPrefetched := p.parts[extent.Part]
	if !isPrefetched {
		sealed := make([]byte, extent.Length)
		if err := p.reader.objects.GetRange(ctx, p.GetPartKey(extent.Part), extent.Offset, sealed); err != nil {
			return nil, err
		}
		return sealed, nil
	}
	return extent.slicePart(part), nil
}

func (p *Pack) readPolicy(ctx context.Context, digest claim.Digest) ([]byte, error) {
	p.policyMutex.Lock()
	defer p.policyMutex.Unlock()
	if document, found := p.reader.policies.Get(digest); found {
		return document, nil
	}
	key := GetPolicyKey(p.reader.committee, digest)
	document, _, err := p.reader.objects.Get(ctx, key, MaxMetadataBytes)
	if err != nil {
		return nil, err
	}
	if actual, err := evidence.HashPolicy(document); err != nil || actual != digest {
		return nil, newCorruptError(key, errors.New("it does not have the digest in its name"))
	}
	p.reader.policies.Add(digest, document)
	return document, nil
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
