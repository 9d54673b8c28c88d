package rationale

// Each author builds a vocabulary from a sample of its replies and disperses it as if it were a
// reply. The vocabulary therefore follows the model, the prompt and the language.

// vocabularySegmentCount is the number of segments after which the vocabulary is renewed.
const vocabularySegmentCount = 4096

// selectVocabulary returns the vocabulary for segment or nil, and offers segment as a sample.
func (s *Service) selectVocabulary(segment *dispersal) *vocabulary {
	if segment.hasVocabulary {
		return nil
	}
	if s.skippedSampleCount.Add(-1) < 0 {
		select {
		case s.samples <- segment.texts:
		default:
		}
	}
	return s.vocabulary.Load()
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
		// No segment refers to the vocabulary until a quorum has stored it.
		var err error
		if built.locator, err = s.disperseText(s.ctx, stored, true); err != nil {
			return
		}
		s.vocabulary.Store(built)
	}
}
