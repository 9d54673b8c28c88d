# An abort of rules version 2 with eight denials held no retry

**Found by** two independent model testers, of the core and of the operator's tools.

**Symptom.** Eight denials and five malformed replies aborted under version 2. After `activate-rules`, a retry was paid without a hold.

**Cause.** The absence of the member `ballots` was read as fewer than two answers, but no record of version 2 has it.

**Fix** (rules version 4). The counts of the abort's explanation decide, also across later aborts of version 3.

**Cost.** Those ballots are not in the record, so no retry can close that dissent, and the claim needs a person.

**Test.** `TestAbortOfRulesVersion2WithTooFewAnswersOpensDissent`.
