# `quorate payments` repeated a page that the gateway had truncated

**Found by** a lead of the independent model testers. A developer model showed it with a scripted gateway, not on a slow link.

**Symptom.** The command requested the same page size until its retry timeout, and failed.

**Cause.** It reduced the page only after its own timeout. The gateway's write deadline can close the connection first.

**Fix.** Every incomplete response body reduces the page.

**Cost.** A connection that breaks within a body for another reason also reduces the pages of that run.

**Test.** `TestPaymentsShrinksAPageAfterAnIncompleteResponse` in `cmd/quorate`.
