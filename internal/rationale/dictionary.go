package rationale

// A segment with one reply has too little text to compress well. Each author therefore disperses
// a sample of its replies as if it were a reply, and uses it as the dictionary of small segments.
const (
	smallSegmentBytes = 64 << 10
	// dictionaryBytes exceeds smallSegmentBytes, so a dictionary never depends on another.
	dictionaryBytes = 128 << 10
	// dictionarySegmentCount is the number of segments after which the sample is renewed.
	dictionarySegmentCount = 4096
)

// selectPacker returns the packer for segment, and offers a small segment as a sample.
func (s *Service) selectPacker(segment *dispersal) *packer {
	if segment.byteCount > smallSegmentBytes {
		return s.plainPacker
	}
	select {
	case s.samples <- segment.texts:
	default:
	}
	return s.smallPacker.Load()
}

func (s *Service) runDictionaryBuilder() {
	var content []byte
	for skipCount := 0; ; skipCount-- {
		select {
		case texts := <-s.samples:
			if skipCount > 0 {
				continue
			}
			for _, text := range texts {
				content = append(content, text...)
			}
		case <-s.ctx.Done():
			return
		}
		if len(content) < dictionaryBytes {
			continue
		}
		// No segment refers to the dictionary until a quorum has stored it.
		locator, err := s.Disperse(s.ctx, content[:dictionaryBytes])
		if err != nil {
			return
		}
		s.smallPacker.Store(newDictionaryPacker(locator, content[:dictionaryBytes]))
		content, skipCount = nil, dictionarySegmentCount
	}
}
