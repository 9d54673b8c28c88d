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
	// maxQueuedSamples holds a burst of replies until the builder runs.
	maxQueuedSamples = 64
)

type sampledReply struct {
	originalID string
	text       []byte
}

// OfferSample may add a reply on the history of originalID to the sample for the next dictionary. It does not block. The caller
// must not modify reply afterwards.
func (s *Disperser) OfferSample(originalID string, reply []byte) {
	if s.skippedSampleCount.Load() <= 0 {
		select {
		case s.samples <- sampledReply{originalID, reply}:
		default:
		}
	}
}

// selectDictionary returns the dictionary for segment or nil.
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
	s.skippedSampleCount.Add(-1)
	if current != nil && segment.byteCount < current.SegmentByteLimit {
		return current
	}
	return nil
}

// collectSample returns nil if the disperser stops. It takes one reply of each history, because an erasure leaves dictionaries as they are.
func (s *Disperser) collectSample() (sample [][]byte) {
	isSampled := map[string]bool{}
	for byteCount := 0; byteCount < s.config.SampleBytes || len(sample) < codec.MinTokenReplyCount; {
		select {
		case reply := <-s.samples:
			if !isSampled[reply.originalID] {
				sample, byteCount, isSampled[reply.originalID] = append(sample, reply.text), byteCount+len(reply.text), true
			}
		case <-s.ctx.Done():
			return nil
		}
	}
	return sample
}

func (s *Disperser) runDictionaryBuilder() {
	for sample := s.collectSample(); sample != nil; sample = s.collectSample() {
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
