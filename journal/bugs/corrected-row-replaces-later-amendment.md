# A corrected row was admitted after the amendment that follows it

**Found by** an independent model tester of the clients.

**Symptom.** A file had `X`, `X~1` with a mistyped ID, and `X~2`. The first run admitted `X~2`. After the correction, the documented second run admitted `X~1` last and exited with 0, so its $9,000 stood instead of $3,000.

**Cause.** An invalid row stopped only the history that its ID named. The ledger orders an amendment after a named predecessor, but nothing can require it to precede one that is already admitted.

**Fix.**
- An invalid row that names no history stops all later amendments.
- Before it submits a regular file, `submit` reads each history with several amendments in it, and fails a new row that precedes a decided one. It waits for undecided attempts first, which a second tester found missing. That also covers a forgotten row, and a typing error that gives another valid ID.
- A third tester let the spreadsheet spoil the later row, which the look-ahead skipped. A decided amendment that no valid row lists now counts as the last invalid row that may be of its history.
- A fourth tester deleted that row's ID cell, or cut the file inside the ID, and another text passed for the ID. A row that is cut off or shifted may now be of any history, unless it names an amendment (`TestLaterRowThatHasLostItsIDMayBeADecidedAmendment`). So may a footer that could be the start of a row, such as `Total`, and, after a fifth tester, a row whose ID is refused or has no closing quote in JSON. If damage gives the later row another valid ID, the file is one that omits it, and no check can tell.
- The same check covers a pipe that ends within 2 s and 128 MiB of its first amendment. A first version checked every 2 s of an open pipe. A tester showed that it missed rows across two such periods, and that its waits for pending histories delayed other rows by up to 52 s.
- It cannot check a longer pipe, nor with a token without `read`. It then reports an inversion from the results' sequences, and exits with 1.

**Limit.** In that last case the wrong amount is owed until a person acts. At the corrected row, a pipe that lists the later amendment next has the same bytes as one that omits it, which is valid input.
Only reading to the end can tell, and an endless pipe has none. A refusal would have to meet every further amendment that a long-lived pipe sends, and every amendment of a token that may only submit.
`TestAmendmentFromAPipeIsNotAdmittedAfterARowThatArrivesMuchLater` is expected to fail.

**Cost.** A claim row without a readable ID fails the earlier amendments of each history that another file has amended, until it is corrected. A footer does not. One more pass over the file, and two reads for each history with several amendments. A pipe that stays open is held once for 2 s.

**Tests.** `TestOpenPipeIsHeldOnceAndAwaitsNoHistory`, `TestAmendmentFromAPipeIsNotAdmittedAfterALaterRow`, `TestRowWithAnUnreadableIDStopsAllLaterAmendments`, `TestAmendmentIsNotAdmittedAfterALaterRow`, `TestAmendmentIsNotAdmittedAfterALaterRowThatHasBecomeInvalid` and `TestAmendmentsThatWereDecidedInAnotherOrderAreReported`.
