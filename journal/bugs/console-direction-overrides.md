# The console showed $1004 as $4001

An independent model tester of the console found it in Chromium.

- **Symptom:** A direction override in a narrative reversed an amount. One in the coverage type reversed the dates after it.
- **Cause:** Text nodes kept control characters, and U+2069 ends the isolation of a `bdi` element.
- **Fix:** One function makes the text nodes, and shows control and format characters as marks such as `[U+202E]`. That includes the right-to-left mark, which also reorders digits, and the invisible tag characters.
- **Cost:** Right-to-left text with legitimate direction marks shows them too.
- **Test:** `TestControlCharactersCannotReorderOrHideText` measures where the browser draws each digit.

## Letters reorder numbers too

- **Symptom:** Below a line with a Hebrew name, `12 500` was drawn as `500 12`, and a subtraction was reversed. Tables also cut `$1,234,567.89` short, and broke `$4,825.00` over two lines.
- **Cause:** A line without letters inherited the direction of the line before it. Within a line, the Unicode bidirectional algorithm orders any numbers after a right-to-left letter from right to left. The styles that confine users' text also applied to amounts.
- **Fix:** The function that makes text nodes isolates each run of numbers, operators and left-to-right words, and keeps each number on one line. Changing only the inherited direction would have left numbers beside a name reversed. Isolation alone still swaps groups of Arabic digits, so the runs override the direction.
- **Cost:** A range or a formula that its author meant to be read from right to left is drawn from left to right. An input field cannot hold such runs.
- **Test:** `TestRightToLeftTextCannotReorderNumbersInBrowser` and `TestAmountsAreNeitherClippedNorSplitInBrowser` measure the drawn characters.
