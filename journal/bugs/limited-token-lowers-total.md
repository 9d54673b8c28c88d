# A token limited to $100 could take back $4,325

**Found by** a model's review of rules version 3. An independent model tester showed it on real processes.

**Symptom.** A `resolve` token with `--max-payout 100` overturned a total of $4,325 to 0 with `allow_decrease`.

**Cause.** The ledger compared only the new total with the limit.

**Fix** (rules version 4). A change also needs the old total within the limit. That covers an own answer, an overturn and the acceptance of a held decrease.

**Cost.** Lowering a large total needs a token with a limit as large.

**Test.** `TestPayoutLimitAlsoBoundsTheTotalThatAResolutionReplaces`.
