# A double click filled in the next claim's form

An independent model tester of the console found it in Chromium.

- **Symptom:** The second click on "Resolve and take next" ticked a reason code or selected "Keep the total" on the next claim. On "Next in the queue" it skipped a claim.
- **Cause:** The delay of 1 s covered only the form's buttons, and started before the page was shown.
- **Fix:** It covers the whole form and the skip button, and starts when the page is shown. The button for the median is hidden while an amount is typed, because Tab and Enter replaced that amount.
- **Cost:** A claim's form takes no input for 1 s.
- **Test:** `TestDoubleClickDoesNotReachTheNextClaim`, and `TestConsoleInBrowser` for the median.
