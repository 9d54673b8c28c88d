package simmodel

import (
	"math"
	"math/bits"
)

// stream is a SplitMix64 generator. It is a value, so deriving an independent
// stream for each claim, family and replica allocates nothing.
type stream uint64

// deriveStream returns a stream that is determined by s and label, without advancing s.
func (s stream) deriveStream(label uint64) stream {
	child := s ^ stream(label*0xd1342543de82ef95)
	return stream(child.drawUint64())
}

// deriveFromText is deriveStream for a string label, which it hashes with FNV-1a.
func (s stream) deriveFromText(label string) stream {
	hash := uint64(0xcbf29ce484222325)
	for index := range len(label) {
		hash = (hash ^ uint64(label[index])) * 0x100000001b3
	}
	return s.deriveStream(hash)
}

func (s *stream) drawUint64() uint64 {
	*s += 0x9e3779b97f4a7c15
	value := uint64(*s)
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// drawIndex returns a uniform integer in [0, count).
func (s *stream) drawIndex(count int) int {
	index, _ := bits.Mul64(s.drawUint64(), uint64(count))
	return int(index)
}

// drawFraction returns a uniform number in (0, 1).
func (s *stream) drawFraction() float64 { return (float64(s.drawUint64()>>12) + 0.5) / (1 << 52) }

func (s *stream) drawUniform(low, high float64) float64 { return low + (high-low)*s.drawFraction() }

func (s *stream) drawBernoulli(probability float64) bool { return s.drawFraction() < probability }

// drawNormal returns a standard normal variate.
func (s *stream) drawNormal() float64 { return math.Sqrt2 * math.Erfinv(2*s.drawFraction()-1) }

func drawElement[T any](s *stream, elements []T) T { return elements[s.drawIndex(len(elements))] }
