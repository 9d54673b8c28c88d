package httpserver

import (
	"bytes"

	"golang.org/x/net/http2"
)

const frameHeaderBytes = 9

// frameScanner finds the ends of the frames in one direction of an HTTP/2 connection.
type frameScanner struct {
	partialHeader bytes.Buffer
	frame         http2.FrameHeader
	// payloadByteCount is the number of bytes before the next frame header.
	payloadByteCount int
}

// getMissingByteCount returns the distance to the end of the current header or payload.
func (s *frameScanner) getMissingByteCount() int {
	if s.payloadByteCount > 0 {
		return s.payloadByteCount
	}
	return frameHeaderBytes - s.partialHeader.Len()
}

// scanBytes calls visitFrame for each frame that ends within data.
func (s *frameScanner) scanBytes(data []byte, visitFrame func(http2.FrameHeader)) {
	for len(data) > 0 {
		count := min(len(data), s.getMissingByteCount())
		if s.payloadByteCount > 0 {
			s.payloadByteCount -= count
		} else if s.partialHeader.Write(data[:count]); s.partialHeader.Len() == frameHeaderBytes {
			s.frame, _ = http2.ReadFrameHeader(&s.partialHeader) // Only a short input causes an error.
			s.payloadByteCount = int(s.frame.Length)
		}
		if s.payloadByteCount == 0 && s.partialHeader.Len() == 0 {
			visitFrame(s.frame)
		}
		data = data[count:]
	}
}
