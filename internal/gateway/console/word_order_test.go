package console_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/selection"
)

// phrase is a range of the narrative, in characters, that a reader takes in one direction.
type phrase struct {
	Start, End    int
	IsRightToLeft bool
}

type mixedLine struct {
	IsRightToLeft bool
	Phrases       []phrase
}

// generateMixedText returns sentences of either direction that contain names in the other direction, and numbers.
func generateMixedText(random *rand.Rand, lineCount int) (text []rune, lines []mixedLine) {
	pick := func(options ...string) string { return options[random.IntN(len(options))] }
	for range lineCount {
		line := mixedLine{IsRightToLeft: random.IntN(3) == 0}
		addPhrase := func(words string, isRightToLeft bool, separator string) {
			line.Phrases = append(line.Phrases, phrase{len(text), len(text) + len([]rune(words)), isRightToLeft})
			text = slices.Concat(text, []rune(words), []rune(separator))
		}
		addName := func(separator string) {
			if line.IsRightToLeft {
				addPhrase(pick("David", "Sara Levi", "BMW"), false, separator)
			} else {
				addPhrase(pick("דוד", "שרה לוי", "محمد", "بن علي", "בן-דוד"), true, separator)
			}
		}
		addWords := func(separator string) {
			if line.IsRightToLeft {
				addPhrase(pick("יש לשלם לדוד", "שילמנו את הסכום עבור", "لقد دفعنا المبلغ إلى"), true, separator)
			} else {
				addPhrase(pick("hit", "and", "was paid by"), false, separator)
			}
		}
		if random.IntN(2) == 0 {
			addWords(" ")
		}
		for range 1 + random.IntN(4) {
			switch random.IntN(3) {
			case 0:
				addName(pick(", ", ". ", "; "))
			case 1:
				addName(", ")
				addPhrase(pick("$4,325.00", "12 500", "2027-01-03", "$825.00 - $500.00"), false, pick(", ", ". "))
			}
			addName(" ")
			addWords(" ")
			if random.IntN(2) == 0 {
				addPhrase(pick("$100.00", "-$7.50", "15%"), false, ", ")
			}
		}
		if line.IsRightToLeft && random.IntN(2) == 0 {
			addPhrase(pick("paypal", "km"), false, ".\n")
		} else {
			addName(".\n")
		}
		lines = append(lines, line)
	}
	return text, lines
}

// listMisplacedText returns the neighboring phrases that share a row and are drawn against the direction of their line,
// and the neighboring characters of a phrase that are drawn against its direction.
func (b *browser) listMisplacedText(selector string, lines []mixedLine) any {
	encoded, err := json.Marshal(lines)
	require.NoError(b.t, err)
	return b.evaluateScript(fmt.Sprintf(`{
		const [root, range, boxes, misplaced] = [document.querySelector(%q), new Range(), [], []];
		const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
		while (walker.nextNode()) for (let index = 0; index < walker.currentNode.length; index++) {
			range.setStart(walker.currentNode, index);
			range.setEnd(walker.currentNode, index + 1);
			boxes.push(/\S/.test(walker.currentNode.data[index]) && [...range.getClientRects()].find(({ width }) => width > 0));
		}
		const checkOrder = (first, second, isRightToLeft) => {
			const [a, b] = [boxes[first], boxes[second]];
			if (a && b && (b.bottom <= a.top || b.top < a.bottom - 4 && (isRightToLeft ? b.left > a.left : b.left < a.left))) {
				misplaced.push(innerWidth + " px: " + root.textContent.slice(Math.max(0, first - 10), second + 10));
			}
		};
		for (const line of %s) for (const [index, { Start, End, IsRightToLeft }] of line.Phrases.entries()) {
			if (!boxes[Start]) misplaced.push("character " + Start + " is not drawn");
			if (index > 0) checkOrder(line.Phrases[index - 1].End - 1, Start, line.IsRightToLeft);
			let previous = Start;
			for (let offset = Start + 1; offset < End; offset++) if (boxes[offset]) {
				checkOrder(previous, offset, IsRightToLeft);
				previous = offset;
			}
		}
		misplaced.slice(0, 8);
	}`, selector, encoded))
}

func TestMixedDirectionTextKeepsItsOrderInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	text, lines := generateMixedText(rand.New(rand.NewPCG(1, 2)), 80)
	subject := newClaim("SPLIT-ORDER", 1)
	subject.Narrative = string(text)
	_, err := s.gateway.Decide(t.Context(), subject)
	require.NoError(t, err)
	s.openClaim(s.cluster.Token, subject.ID)
	s.checkAtEachWidth("word-order", func() {
		require.Equal(t, []string{subject.Narrative}, s.readTexts("#narrative"))
		assert.Empty(t, s.listMisplacedText("#narrative", lines))
	})
	require.Empty(t, s.listErrors())
}
