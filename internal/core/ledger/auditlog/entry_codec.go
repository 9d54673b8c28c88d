package auditlog

import (
	"bytes"
	"crypto/sha256"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// submissionTextsFieldNumber is the number of ArchiveEntry.submission_texts.
const submissionTextsFieldNumber = 15

// appendHashedPart appends the encoding of entry without its submission texts.
func appendHashedPart(buffer []byte, entry *wire.ArchiveEntry) []byte {
	texts := entry.SubmissionTexts
	entry.SubmissionTexts = nil
	buffer = wire.Append(buffer, entry)
	entry.SubmissionTexts = texts
	return buffer
}

func appendTexts(buffer []byte, entry *wire.ArchiveEntry) []byte {
	for _, text := range entry.SubmissionTexts {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, submissionTextsFieldNumber, protowire.BytesType), text)
	}
	return buffer
}

func encodeEntry(entry *wire.ArchiveEntry) []byte {
	return appendTexts(appendHashedPart(make([]byte, 0, entry.SizeVT()), entry), entry)
}

// cutTexts returns the fields of an untrusted entry that precede its texts. textCount is -1 if the
// encoding is malformed, or if another field follows a text.
func cutTexts(encoded []byte) (hashedPart []byte, textCount int) {
	for remaining := encoded; len(remaining) > 0; {
		number, _, length := protowire.ConsumeField(remaining)
		if length < 0 || number != submissionTextsFieldNumber && textCount > 0 {
			return nil, -1
		}
		if remaining = remaining[length:]; number == submissionTextsFieldNumber {
			textCount++
		} else {
			hashedPart = encoded[:len(encoded)-len(remaining)]
		}
	}
	return hashedPart, textCount
}

// computeEntryDigest returns the digest by which the next entry refers to entry.
func computeEntryDigest(entry *wire.ArchiveEntry) []byte {
	if entry.OriginalDigest != nil {
		return bytes.Clone(entry.OriginalDigest)
	}
	digest := sha256.Sum256(appendHashedPart(nil, entry))
	return digest[:]
}

func hasDigest(content, expectedDigest []byte) bool {
	digest := sha256.Sum256(content)
	return bytes.Equal(digest[:], expectedDigest)
}
