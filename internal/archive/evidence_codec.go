package archive

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"unicode/utf8"
	"unsafe"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/auditbatch"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

const (
	// maxExtentBytes limits an extent before and after compression. It exceeds two replies of 256 KiB from each of 64 replicas.
	maxExtentBytes = 48 << 20
	// maxSegmentContentBytes leaves space for the framing within codec.MaxSegmentBytes.
	maxSegmentContentBytes = 4 << 20
	keyBytes               = 32
)

// An extent is the AES-256-GCM ciphertext of compressed content. The nonce is zero, because no key encrypts two extents.
// With a dictionary, the content is the only reply of a rationale segment, and otherwise a zstd frame holds it.
// The content is a sequence of fields, each after its length as a varint: a wire.CompactAudit without its policy,
// and then for each of its ballots either an empty field or the byte 1 and the rationale.
var zeroNonce = make([]byte, 12)

var (
	zstdEncoder, _    = zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithWindowSize(512<<10)) // The options are valid.
	contentBuffers    = sync.Pool{New: func() any { return new([]byte) }}
	decryptionBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

func newCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func appendContent(content []byte, bundle *verify.AuditBundle) ([]byte, error) {
	audit, err := auditbatch.EncodeAudit(bundle)
	content = protowire.AppendBytes(content, wire.Encode(audit))
	for _, vote := range bundle.ListBallots() {
		switch {
		case vote.Rationale != nil:
			content = append(append(protowire.AppendVarint(content, uint64(len(*vote.Rationale)+1)), 1), *vote.Rationale...)
		case vote.RationaleBytes != nil:
			content = append(append(protowire.AppendVarint(content, uint64(len(vote.RationaleBytes)+1)), 1), vote.RationaleBytes...)
		default:
			content = append(content, 0)
		}
	}
	return content, err
}

// compressContent calls use with the compressed content. dictionary may be nil.
func compressContent(content []byte, dictionary *Dictionary, use func([]byte)) {
	if dictionary == nil {
		use(zstdEncoder.EncodeAll(content, nil))
	} else {
		codec.PackSegment([][]byte{content}, dictionary.encoder, use)
	}
}

// AppendExtent appends the extent of bundle to part. It returns its new key, and the dictionary that it needs, if any.
func (c *Compressor) AppendExtent(part []byte, bundle *verify.AuditBundle) (_, key []byte, dictionary *Dictionary, _ error) {
	buffer := contentBuffers.Get().(*[]byte)
	defer contentBuffers.Put(buffer)
	key = make([]byte, keyBytes)
	_, randomErr := rand.Read(key)
	aead, cipherErr := newCipher(key)
	content, contentErr := appendContent((*buffer)[:0], bundle)
	if err := errors.Join(randomErr, cipherErr, contentErr); err != nil {
		return nil, nil, nil, err
	}
	// Late votes go to old packs, which would need a copy of the current dictionary for a few kilobytes.
	if *buffer = content; bundle.Result.Decision.ClaimID != "" && len(content) <= maxSegmentContentBytes {
		dictionary = c.selectDictionary(bundle.Result.Decision.ClaimID, content)
	}
	compressContent(content, dictionary, func(compressed []byte) {
		// Seal would grow part to its exact length, and so copy it for each extent.
		part = aead.Seal(slices.Grow(part, len(compressed)+aead.Overhead()), zeroNonce, compressed, nil)
	})
	return part, key, dictionary, nil
}

// Selection says how much of a bundle to decode.
type Selection int

// The rationales take three quarters of the time to decode a bundle.
const (
	WithRationales Selection = iota
	WithoutRationales
)

// TextBuffer holds the rationales of a bundle, so that consecutive bundles need no memory of their own. The zero value is ready.
type TextBuffer struct{ content []byte }

// cloneContent returns a copy of content that is valid until the buffer is reset. A nil buffer allocates it.
func (b *TextBuffer) cloneContent(content []byte) []byte {
	if b == nil {
		return bytes.Clone(content)
	}
	b.content = append(b.content, content...)
	return slices.Clip(b.content[len(b.content)-len(content):])
}

func (b *TextBuffer) resetContent() {
	if b != nil {
		b.content = b.content[:0]
	}
}

// openExtent is the inverse of AppendExtent, but omits what exceeds the bounds of a reply. dictionary is the stored form, or nil.
// texts may be nil.
func openExtent(sealed, key, dictionary []byte, selection Selection, texts *TextBuffer) (*verify.AuditBundle, error) {
	aead, err := newCipher(key)
	if err != nil {
		return nil, err
	}
	buffer := decryptionBuffers.Get().(*[]byte)
	defer decryptionBuffers.Put(buffer)
	if *buffer, err = aead.Open((*buffer)[:0], zeroNonce, sealed, nil); err != nil {
		return nil, err
	}
	content, err := decompressContent(*buffer, dictionary, selection, texts)
	if err != nil {
		return nil, err
	}
	var audit wire.CompactAudit
	field, consumed := protowire.ConsumeBytes(content)
	if err := audit.UnmarshalVT(field); err != nil {
		return nil, err
	}
	bundle, err := auditbatch.DecodeBundle(&wire.CompactAudits{Audits: []*wire.CompactAudit{&audit}}, 0)
	if bundle == nil || err != nil {
		return nil, cmp.Or(err, errors.New("the extent has no bundle"))
	}
	if selection == WithoutRationales {
		return omitOversizedVotes(bundle), nil
	}
	for _, vote := range bundle.ListBallots() {
		content = content[consumed:]
		if field, consumed = protowire.ConsumeBytes(content); consumed < 0 {
			return nil, errors.New("the extent has fewer rationale fields than ballots")
		}
		switch {
		case len(field) == 0 || len(field)-1 > claim.MaxReplyBytes:
		case utf8.Valid(field[1:]):
			// SetRationale would copy the text, and nothing changes content while the bundle is valid.
			vote.Rationale = new(unsafe.String(unsafe.SliceData(field[1:]), len(field)-1))
		default:
			vote.RationaleBytes = slices.Clip(field[1:])
		}
	}
	return omitOversizedVotes(bundle), nil
}

// omitOversizedVotes removes the late votes that the ledger cannot have ordered, and that no reply to a client could hold.
func omitOversizedVotes(bundle *verify.AuditBundle) *verify.AuditBundle {
	bundle.Votes, bundle.SecondVotes = slices.DeleteFunc(bundle.Votes, auditbatch.IsOversized), slices.DeleteFunc(bundle.SecondVotes, auditbatch.IsOversized)
	return bundle
}

// decompressContent may omit the fields that selection does not need.
func decompressContent(compressed, dictionary []byte, selection Selection, texts *TextBuffer) (content []byte, err error) {
	if dictionary == nil {
		return codec.DecompressFrames(compressed, maxExtentBytes)
	}
	loadDictionary := func(codec.Locator) ([]byte, error) { return dictionary, nil }
	if selection == WithoutRationales {
		return codec.ReadTextPrefix(compressed, loadDictionary, func(prefix []byte) bool {
			_, auditBytes := protowire.ConsumeBytes(prefix)
			return auditBytes > 0
		})
	}
	err = codec.VisitTexts(compressed, loadDictionary, func(text []byte) bool {
		content = texts.cloneContent(text)
		return false
	})
	return content, err
}
