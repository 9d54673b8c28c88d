package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
)

const (
	sampleHistoryCount = 32
	maxSampledBytes    = 512 << 10
	// dictionaryExtentCount is the number of extents between two samples.
	dictionaryExtentCount = 16384
)

// Dictionary holds frequent words of up to 8 bytes. Each pack that needs it has a copy as a part.
type Dictionary struct {
	Stored []byte
	// NamePrefix starts the name of such a part.
	NamePrefix string

	encoder *codec.Dictionary
}

func formatDictionaryPrefix(stored []byte) string {
	digest := sha256.Sum256(stored)
	return "dictionary-" + hex.EncodeToString(digest[:12]) + "-"
}

// hasDictionaryName reports whether stored is the content of the part that has name.
func hasDictionaryName(name string, stored []byte) bool {
	return strings.HasPrefix(name, formatDictionaryPrefix(stored))
}

// Compressor learns dictionaries from the extents that it writes. An erasure leaves a dictionary as it is, so each
// of its words occurs in codec.MinTokenReplyCount different histories. The zero value is ready and safe for concurrent use.
type Compressor struct {
	mutex sync.Mutex
	// current is nil at first, and if zstd has compressed the last sample better.
	current *Dictionary
	// sample holds the content of one extent by original claim ID, and skipCount is the number of extents before the next sample.
	sample    map[string][]byte
	skipCount int
}

// selectDictionary may add content to the sample. The call that completes it builds the next dictionary.
func (c *Compressor) selectDictionary(claimID string, content []byte) *Dictionary {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.skipCount--; c.skipCount >= 0 {
		return c.current
	}
	if len(c.sample) < sampleHistoryCount {
		if c.sample == nil {
			c.sample = map[string][]byte{}
		}
		c.sample[claim.GetOriginalID(claimID)] = bytes.Clone(content[:min(len(content), maxSampledBytes)])
		return c.current
	}
	built := &Dictionary{}
	built.encoder, built.Stored = codec.BuildDictionary(slices.Collect(maps.Values(c.sample))...)
	built.NamePrefix, built.encoder.Locator.Digest = formatDictionaryPrefix(built.Stored), sha256.Sum256(built.Stored)
	c.current, c.sample, c.skipCount = nil, nil, dictionaryExtentCount
	// content is not in the sample, so it is a fair test.
	var plainBytes, dictionaryBytes int
	compressContent(content, nil, func(compressed []byte) { plainBytes = len(compressed) })
	compressContent(content, built, func(compressed []byte) { dictionaryBytes = len(compressed) + len(built.Stored)/BundleSize })
	if dictionaryBytes < plainBytes {
		c.current = built
	}
	return c.current
}
