# The console showed $1004 as $4001

An independent model tester of the console found it in Chromium.

- **Symptom:** A direction override in a narrative reversed an amount. One in the coverage type reversed the dates after it.
- **Cause:** Text nodes kept control characters, and U+2069 ends the isolation of a `bdi` element.
- **Fix:** One function makes the text nodes, and shows control and format characters as marks such as `[U+202E]`. That includes the right-to-left mark, which also reorders digits, and the invisible tag characters.
- **Cost:** Right-to-left text with legitimate direction marks shows them too.
- **Test:** `TestControlCharactersCannotReorderOrHideText` measures where the browser draws each digit.
