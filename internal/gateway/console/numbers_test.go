package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

// checkAtEachWidth runs check and checkPage on a phone's screen and in a desktop window.
func (s *session) checkAtEachWidth(name string, check func()) {
	s.t.Helper()
	for _, width := range []int64{phoneWidth, viewportWidth} {
		s.runActions(chromedp.EmulateViewport(width, 800))
		check()
		s.checkPage(fmt.Sprintf("%s-%d", name, width))
	}
}

// readDrawnText returns the characters of an element as the browser draws them: each line from left to right.
func (b *browser) readDrawnText(selector string) any {
	b.t.Helper()
	return b.evaluateScript(fmt.Sprintf(`{
		const [walker, range, drawn] = [document.createTreeWalker(document.querySelector(%q), NodeFilter.SHOW_TEXT), new Range(), []];
		while (walker.nextNode()) for (const { 0: character, index } of walker.currentNode.data.matchAll(/./g)) {
			range.setStart(walker.currentNode, index);
			range.setEnd(walker.currentNode, index + 1);
			const box = [...range.getClientRects()].find(({ width }) => width > 0);
			if (box) drawn.push({ character, box });
		}
		[...Map.groupBy(drawn, ({ box }) => Math.round(box.top)).values()]
			.map((line) => line.sort((first, second) => first.box.left - second.box.left).map(({ character }) => character).join("")).join("\n");
	}`, selector))
}

// listUnreadableAmounts returns the amounts that span two lines or leave their cell, and those that need
// horizontal scrolling. On a phone, a column of the table of answers may be wholly outside the screen.
func (b *browser) listUnreadableAmounts() any {
	b.t.Helper()
	return b.evaluateScript(fmt.Sprintf(`{
		const [walker, range, unreadable] = [document.createTreeWalker(document.querySelector("main"), NodeFilter.SHOW_TEXT), new Range(), []];
		while (walker.nextNode()) for (const { 0: amount, index } of walker.currentNode.data.matchAll(/-?\$[\d,]+\.\d\d/g)) {
			const parent = walker.currentNode.parentElement;
			if (parent.closest("svg") || !parent.checkVisibility()) continue;
			range.setStart(walker.currentNode, index);
			range.setEnd(walker.currentNode, index + amount.length);
			const isOffScreen = innerWidth === %d && range.getBoundingClientRect().left >= parent.closest("#answers .scroll")?.getBoundingClientRect().right;
			const containers = [parent.closest("td, dd, .panel"), !isOffScreen && parent.closest(".scroll")].filter(Boolean);
			if (range.getClientRects().length > 1 || containers.some((container) => range.getBoundingClientRect().right > container.getBoundingClientRect().right + 0.5)) {
				unreadable.push(amount + " in #" + parent.closest("[id]").id + " at " + innerWidth);
			}
		}
		unreadable;
	}`, phoneWidth))
}

func TestRightToLeftTextCannotReorderNumbersInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	const formula = "$4,825.00 - $500.00 = $4,325.00"
	var storedLines, drawnLines []string
	for _, line := range []struct{ stored, drawn string }{
		{"Owner: דוד כהן", "Owner: ןהכ דוד"},
		{formula, formula},
		{"12 500", "12 500"},
		{"-$500.00", "-$500.00"},
		{"١٢ ٥٠٠", "١٢ ٥٠٠"},
		{"It was paid to דוד 12 500", "It was paid to דוד 12 500"},
		{"כהן " + formula, formula + " ןהכ"},
		{"כהן -$500.00", "-$500.00 ןהכ"},
		{"دفع 2027-01-03", "2027-01-03 عفد"},
		{"כהן (5 - 3) / 2", "(5 - 3) / 2 ןהכ"},
		{"דוד כהן 12-AB-34", "12-AB-34 ןהכ דוד"},
		{"ב-500. 3 כהן", "ןהכ 3 .500-ב"},
	} {
		storedLines, drawnLines = append(storedLines, line.stored), append(drawnLines, line.drawn)
	}
	subject := newClaim("SPLIT-DIRECTION", 1)
	subject.Narrative, subject.Coverage.Type = strings.Join(storedLines, "\n"), "כהן 12 500"
	subject.DeclaredFacts = claim.DeclaredFacts(fmt.Sprintf(`{"line_items":[],"policy_number":%q}`, "כהן 12 500"))
	_, err := s.gateway.Decide(t.Context(), subject)
	require.NoError(t, err)
	_, err = s.gateway.Resolve(t.Context(), record.ResolutionRequest{ClaimID: subject.ID, ExpectedSequence: 1, Action: record.KeepTotal, Note: subject.Narrative}, nil)
	require.NoError(t, err)
	s.openClaim(s.cluster.Token, subject.ID)
	s.checkAtEachWidth("direction", func() {
		for _, selector := range []string{"#narrative", "#resolution .quoted", ".rationale:first-child .quoted"} {
			assert.Equal(t, []string{subject.Narrative}, s.readTexts(selector))
			assert.Equal(t, strings.Join(drawnLines, "\n"), s.readDrawnText(selector), selector)
		}
		for _, selector := range []string{"#claim dd bdi", "#claim dd:last-child"} {
			assert.Equal(t, "12 500 ןהכ", s.readDrawnText(selector), selector)
		}
	})
	require.Empty(t, s.listErrors())
}

func TestAmountsAreNeitherClippedNorSplitInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSessionWithRules(t, 13, 1, rules.LatestVersion)
	for _, claimID := range []string{"MILLION", "SPLIT-MILLION"} {
		subject := newLargeClaim(claimID)
		subject.DeclaredFacts = claim.DeclaredFacts(fmt.Sprintf(`{"line_items":[{"part":%q,"price_cents":482500},{"part":%q,"price_cents":-123456789}],"policy_number":"P"}`,
			"Replace the rear bumper and both parking sensors, and repaint the tailgate at $1,200.50 each", strings.Repeat("W", 90)))
		_, err := s.gateway.Decide(t.Context(), subject)
		require.NoError(t, err)
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		bundle, err := s.gateway.GetAudit(t.Context(), "MILLION")
		require.NoError(collect, err)
		require.Len(collect, bundle.Votes, 13)
	}, waitTimeout, pollInterval)
	checkAmounts := func() { assert.Empty(t, s.listUnreadableAmounts()) }
	s.openClaim(s.cluster.Token, "MILLION")
	require.Contains(t, s.readTexts("#answers td"), "$1,234,567.89")
	require.Equal(t, []string{"$4,825.00", "-$1,234,567.89"}, s.readTexts("#claim td:last-child"))
	s.checkAtEachWidth("large-claim", checkAmounts)
	s.clickElement(`nav a[href="#/queue"]`)
	s.waitForTexts("#queue td:nth-child(3)", "$2,000,000.00")
	s.checkAtEachWidth("large-queue", checkAmounts)
	s.clickElement(`nav a[href="#/"]`)
	s.waitForTexts("#decisions tr:last-child td:last-child", "Approve $1,234,567.89")
	s.checkAtEachWidth("large-overview", checkAmounts)
}
