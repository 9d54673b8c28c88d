# The console did not say whether a resolution was saved

An independent model tester of the console found it in Chromium.

- **Symptom:** Leaving the page during a resolution gave no outcome. The tester suspected the same of an expiring token, and "Nothing was saved" for a refused second request after a saved first one. After skipping to the end, "No further claim is available" stood above a full queue, and the chart of amounts was unreadable on a phone.
- **Cause:** Closing a page aborted its request, and each request was judged alone.
- **Fix:** An action outlives its page, and its outcome stays until it is dismissed. A refusal after an unknown outcome says so. The end of the queue mentions skipped claims, and the chart scrolls instead of shrinking.
- **Cost:** None.
- **Test:** `TestOutcomeOfResolutionOutlivesItsPage`, `TestDoubleClickDoesNotReachTheNextClaim` and `TestConsoleInBrowser`.
