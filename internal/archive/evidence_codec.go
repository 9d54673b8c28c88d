package archive

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/auditbatch"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

const (
	// maxExtentBytes limits an extent before and after compression. It exceeds two replies of 256 KiB from each of 64 replicas.
	maxExtentBytes = 48 << 20
	keyBytes       = 32
)

// An extent is the AES-256-GCM ciphertext of a zstd frame. The nonce is zero, because no key encrypts two extents.
// The frame holds fields, each after its length as a varint: a wire.CompactAudit without its policy,
// and then for each of its ballots either an empty field or the byte 1 and the rationale.
var zeroNonce = make([]byte, 12)

var (
	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(512<<10))
	})
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxExtentBytes), zstd.WithDecoderConcurrency(0))
	})
	contentBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

func newCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// SealExtent returns the extent of bundle and its new key.
func SealExtent(bundle *verify.AuditBundle) (sealed, key []byte, err error) {
	audit, auditErr := auditbatch.EncodeAudit(bundle)
	key = make([]byte, keyBytes)
	_, randomErr := rand.Read(key)
	aead, cipherErr := newCipher(key)
	encoder, encoderErr := getEncoder()
	if err := errors.Join(auditErr, randomErr, cipherErr, encoderErr); err != nil {
		return nil, nil, err
	}
	buffer := contentBuffers.Get().(*[]byte)
	defer contentBuffers.Put(buffer)
	content := protowire.AppendBytes((*buffer)[:0], wire.Encode(audit))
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
	*buffer = encoder.EncodeAll(content, content)
	return aead.Seal(nil, zeroNonce, (*buffer)[len(content):], nil), key, nil
}

// openExtent is the inverse of SealExtent.
func openExtent(sealed, key []byte) (*verify.AuditBundle, error) {
	aead, cipherErr := newCipher(key)
	decoder, decoderErr := getDecoder()
	if err := errors.Join(cipherErr, decoderErr); err != nil {
		return nil, err
	}
	frame, err := aead.Open(nil, zeroNonce, sealed, nil)
	if err != nil {
		return nil, err
	}
	content, err := decoder.DecodeAll(frame, nil)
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
	for _, vote := range bundle.ListBallots() {
		content = content[consumed:]
		if field, consumed = protowire.ConsumeBytes(content); consumed < 0 {
			return nil, errors.New("the extent has fewer rationale fields than ballots")
		}
		if len(field) > 0 {
			vote.SetRationale(field[1:])
		}
	}
	return bundle, nil
}
