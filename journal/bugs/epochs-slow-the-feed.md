# Membership changes slowed the feeds

**Found by** the [recorded check](../promise-check-5.md), whose final read of the feed reached 29,000 of 32,016 records within its 60 s. All of those were correct.

**Cause.** A certificate verifies alone, so it has the certificate of every epoch, about 4 KB each. After 15 epochs one reader got 480 records a second.

**Fix.** With `Prefer: omit-epochs`, every response omits them, and `/v1/epochs` lists them in pages. The commands restore them, and the payer stores them once.
A query parameter was rejected, because an earlier gateway refuses unknown ones. The chain once in each page would still be 8.5 MB after 2,000 epochs.
Without the header, a page now shrinks to one record instead of 100, which would be 850 MB. The console's lists send the header, so that their pages stay full.

| Records a second, 13 nodes on 4 cores | 1 epoch | 2,001 epochs |
|---|---|---|
| Decisions with the header | 8,500 to 15,900 | 12,300 to 15,700 |
| Payments with the header | 9,600 to 12,400 | 11,900 to 14,500 |
| The payer's reader, first and second pass | 4,600 and 7,000 | 1,900 and 8,200 |
| Payments without the header | 7,000 | 10 |
| The reader of the payer of `61b2c117` | 3,300 and 4,200 | 0.1 and 0.2 |

The first pass includes the check of all epochs. The first build, beside other load, gave 4,100 to 4,900 decisions a second.

**Tests.** `TestResponsesOmitTheEpochsOnRequest`, `TestVerifiedEpochsAreNotCheckedAgain` and `TestPayerFollowsEpochsAndRefusesForgeries`.

## Open

Each audit in an export with claims still has all epochs. The fix needs a version of that format with lines of epoch certificates, and is not built.

Expected to fail: the assertion on the export in `TestPagesShrinkWithTheEpochsAndOmitNoRecord`.
