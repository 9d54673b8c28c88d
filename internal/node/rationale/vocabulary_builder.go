package rationale

import (
	"math"
	"slices"
	"time"
)

// Each author builds a vocabulary from a sample of its replies and disperses it as if it were a
// reply. The vocabulary therefore follows the model, the prompt and the language.

const (
	// vocabularySegmentCount is the number of segments after which the vocabulary is renewed.
	vocabularySegmentCount = 4096
	// vocabularyLifetime is added to the number of a vocabulary's segment, and only segments with lower
	// numbers use the vocabulary. Retention drops segments by number, so it drops a vocabulary last.
	vocabularyLifetime = 6 * time.Hour
)

// selectVocabulary returns the vocabulary for segment or nil, and offers segment as a sample.
func (s *Service) selectVocabulary(segment *dispersal) *vocabulary {
	if segment.hasVocabulary {
		return nil
	}
	current := s.vocabulary.Load()
	if current != nil && segment.number >= current.locator.Segment {
		if s.vocabulary.CompareAndSwap(current, nil) {
			s.skippedSampleCount.Store(0)
		}
		current = nil
	}
	if s.skippedSampleCount.Add(-1) < 0 {
		select {
		case s.samples <- segment.texts:
		default:
		}
	}
	if current != nil && segment.byteCount < current.segmentByteLimit {
		return current
	}
	return nil
}

func (s *Service) runVocabularyBuilder() {
	for {
		var sample []byte
		for len(sample) < s.settings.sampleBytes {
			select {
			case texts := <-s.samples:
				for _, text := range texts {
					sample = append(sample, text...)
				}
			case <-s.ctx.Done():
				return
			}
		}
		s.skippedSampleCount.Store(vocabularySegmentCount)
		built, stored := buildVocabulary(sample[:s.settings.sampleBytes])
		built.segmentByteLimit = measureSegmentByteLimit(sample[:s.settings.sampleBytes])
		// No segment refers to the vocabulary until a quorum has stored it.
		var err error
		if built.locator, err = s.disperseText(s.ctx, stored, true); err != nil {
			return
		}
		s.vocabulary.Store(built)
	}
}

// measureSegmentByteLimit returns the size below which a segment of text like sample is smaller
// with a vocabulary. zstd gains on repeated phrases, and the more so the larger the segment.
func measureSegmentByteLimit(sample []byte) int {
	const smallSegmentBytes = 16 << 10
	training, heldOut := sample[:len(sample)*3/4], sample[len(sample)*3/4:]
	candidate, _ := buildVocabulary(training)
	measurePackedBytes := func(vocabulary *vocabulary, segmentBytes int) (byteCount int) {
		for text := range slices.Chunk(heldOut, segmentBytes) {
			packSegment([][]byte{text}, vocabulary, func(segment []byte) { byteCount += len(segment) })
		}
		return byteCount
	}
	switch {
	case measurePackedBytes(candidate, len(heldOut)) < measurePackedBytes(nil, len(heldOut)):
		return math.MaxInt
	case measurePackedBytes(candidate, smallSegmentBytes) < measurePackedBytes(nil, smallSegmentBytes):
		return 4 * smallSegmentBytes
	default:
		return 0
	}
}
