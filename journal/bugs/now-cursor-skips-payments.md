# `after=now` skipped payments that awaited the archive

**Found by** the tester of the API (api-5).

**Symptom.** A reader that listed the payments and continued from `after=now` missed those that were certified and not yet archived.

**Cause.** The gateway took the end of the certified log.

**Fix.** The payments routes use `GetPaymentsEndCursor`, which ends at the archived size.

**Cost.** `after=now` answers 503 whenever a page from the start would.

**Test.** `TestEndCursorOfThePaymentsPrecedesThoseThatAwaitTheArchive`.
