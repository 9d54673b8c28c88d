# An unsent note was lost, or shown to the next person

An independent model tester of the console found it in Chromium.

- **Symptom:** An amendment left the note on a page without a form. After a token expired, typing continued in the token field, and the next person got the draft.
- **Cause:** Drafts were stored by claim ID alone, and the sign-in form always took the focus.
- **Fix:** Drafts are stored by token name and history. The sign-in form takes no focus from a field.
- **Cost:** None.
- **Test:** `TestDraftFollowsItsHistoryAndItsToken`.
