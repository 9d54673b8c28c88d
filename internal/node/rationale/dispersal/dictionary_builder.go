package dispersal

import (
	"time"

	"github.com/lorvane/quorate/internal/node/rationale/codec"
)

// Each author builds a dictionary from a sample of its replies and disperses it as if it were a
// reply. The dictionary therefore follows the model, the prompt and the language.

const (
	// DictionaryLifetime is added to the number of a dictionary's segment, and only segments with lower
	// numbers use the dictionary. Retention drops segments by number, so it drops a dictionary last.
	DictionaryLifetime = 6 * time.Hour
)

// selectDictionary returns the dictionary for segment or nil, and offers segment as a sample.
func (s *Disperser) selectDictionary(segment *pendingSegment) *codec.Dictionary {
	if segment.hasDictionary {
		return nil
	}
	current := s.GetDictionary()
	if current != nil && segment.number >= current.Locator.Segment {
		if s.dictionary.CompareAndSwap(current, nil) {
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
	if current != nil && segment.byteCount < current.SegmentByteLimit {
		return current
	}
	return nil
}

func (s *Disperser) runDictionaryBuilder() {
	for {
		var sample [][]byte
		byteCount := 0
		isSampleFull := func() bool { return byteCount >= s.config.SampleBytes && len(sample) >= codec.MinTokenReplyCount }
		for !isSampleFull() {
			select {
			case texts := <-s.samples:
				for _, text := range texts {
					if !isSampleFull() {
						sample, byteCount = append(sample, text), byteCount+len(text)
					}
				}
			case <-s.ctx.Done():
				return
			}
		}
		s.skippedSampleCount.Store(s.config.DictionarySegmentCount)
		built, stored := codec.BuildDictionary(sample...)
		built.SegmentByteLimit = codec.MeasureSegmentByteLimit(sample)
		// No segment refers to the dictionary until a quorum has stored it.
		var err error
		if built.Locator, err = s.disperseText(s.ctx, stored, true); err != nil {
			return
		}
		s.dictionary.Store(built)
	}
}
