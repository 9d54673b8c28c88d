package simmodel

import (
	"slices"
	"strings"
	"sync"
)

const (
	// A word occupies a fixed-size cell, so copying it is one 16-byte move. The
	// last byte of the cell holds the word's length.
	cellBytes = 16
	// One random byte selects a word of a class.
	maxClassSize     = 256
	maxSentenceWords = 24
	// proseSlackBytes is the capacity that appendProse needs beyond its output.
	proseSlackBytes = maxSentenceWords * cellBytes
)

type wordClass [][cellBytes]byte

// sentencePatterns lists the word classes of each sentence; see newWordClasses.
var sentencePatterns = []string{
	"O a n v d n p d a n m # 9 .",
	"O n # 9 v d a n p $ c d n v $ .",
	"O a n p d n v d n # 9 m @ .",
	"O n # 9 v d n c d a n v d n p $ .",
	"O n # 9 m v $ p d a n # 9 @ .",
	"O a n v $ p d n c d n v $ p d n @ .",
	"O n p d n v d n @ c d n # 9 m v $ .",
	"O n v d n p d n # 9 p d a n @ .",
}

var getGrammar = sync.OnceValue(func() [][]wordClass {
	classes := newWordClasses()
	var grammar [][]wordClass
	for _, pattern := range sentencePatterns {
		var sentence []wordClass
		for symbol := range strings.FieldsSeq(pattern) {
			sentence = append(sentence, classes[symbol])
		}
		grammar = append(grammar, sentence)
	}
	return grammar
})

// newWordClass returns the class of words, each preceded by prefix.
func newWordClass(prefix string, words []string) wordClass {
	class := make(wordClass, len(words))
	for index := range class {
		class[index][cellBytes-1] = byte(copy(class[index][:cellBytes-1], prefix+words[index]))
	}
	return class
}

// appendProse appends exactly size bytes of sentences that need no JSON escaping.
func appendProse(text []byte, random stream, size int) []byte {
	start, end := len(text), len(text)+size
	buffer := slices.Grow(text, size+proseSlackBytes)[:end+proseSlackBytes]
	grammar := getGrammar()
	for offset := start; offset < end; {
		var selectors uint64
		for index, class := range drawElement(&random, grammar) {
			if index%8 == 0 {
				selectors = random.drawUint64()
			}
			cell := &class[int(byte(selectors))*len(class)/maxClassSize]
			selectors >>= 8
			*(*[cellBytes]byte)(buffer[offset:]) = *cell
			offset += int(cell[cellBytes-1])
		}
	}
	return buffer[:end]
}
