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
	maxSentenceWords = 32
	// proseSlackBytes is the capacity that appendProse needs beyond its output.
	proseSlackBytes = maxSentenceWords * cellBytes
)

type wordClass [][cellBytes]byte

// sentencePatterns lists the word classes of each sentence; see newWordClasses.
var sentencePatterns = []string{
	"O a n v d n p N e N e m # 9 x x x .",
	"O n # 9 x x x v d a n p $ 0 c N e N e v $ 0 .",
	"O a n p N e N e v d n # 9 x x x m @ .",
	"O n # 9 x x x v d n c N e N e v d n p $ 0 .",
	"O n # 9 x x x m v $ 0 p N e N e # 9 @ .",
	"O a n v $ 0 p N e N e c d n v $ 0 p d n @ .",
	"O n p N e N e v d n @ c d n # 9 x x x m v $ 0 .",
	"O n v N e p d n # 9 x x x p d a n p N e N e @ .",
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
