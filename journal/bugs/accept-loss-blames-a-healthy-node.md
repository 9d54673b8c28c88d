# `accept-loss` blamed a healthy node

**Found by** an independent model tester, as a lead. The model that fixed it reproduced both cases on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A node "does not answer this key, so it may hold more". | The command's own timeout had ended that call. | The message says so, and advises a longer `--timeout`. |
| A node "refused", with advice to run `accept-loss`. | It ran an earlier release, which cannot endorse. Its answer has the same fields as a refusal. | The message names both causes. |

Both change only messages. `TestTimeoutIsNotReportedAsARefusalOfTheKey`, `TestSlowHolderIsReportedAsATimeout` and `TestDraftRefusalNamesAnEarlierRelease` in `client` cover them.
