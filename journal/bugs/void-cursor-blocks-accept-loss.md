# A payer's void cursor makes `accept-loss` refuse (open)

**Found by** the developer of the [check of payers' cursors](dropped-bucket-misses-the-move.md), from a model tester's lead.

**Symptom.** A payer keeps polling with a cursor that an accepted loss has voided, and that lies beyond the log. At the next loss, `accept-loss` refuses, and named only `--discard-archived-records` as a way out. That flag also turns off the checks of the buckets.

**Cause.** A cursor names no generation, and a halted cluster cannot verify a position that it lacks. The cursor looks like one that reveals an unseen move of the archive.

**What changed.** The refusal says to stop that payer, and to restart the gateways and the nodes, which forget the cursor. It loses nothing and gives no wrong answer.
A generation in the cursor would change the format that released payers store, and was not built.

`diagnose` and `accept-loss` now also say that the loss discards the undecided attempts, which only the guide did.

**Test.** `TestPayerThatKeepsAVoidCursorDoesNotBlockARestore` is expected to fail.
