# `verify` accepted edits to an export

**Found by** an independent model tester of the gateway.

**Symptom.** An export still verified, with unchanged output, after an audit had gained a `superseded_by` or lost a member whose value was zero. No edit of a certified value passed.

**Cause.** Unlike other documents, the lines of an export were not compared with their standard encoding, and the summary did not mention uncertified members.

**Fix.** Each line must equal its encoding, and may have no `superseded_by`, which no release writes there.

**Cost.** The verifier encodes each line once more.

**Test.** `TestExportWithAnUncertifiedEditIsInvalid` in `verify`.
