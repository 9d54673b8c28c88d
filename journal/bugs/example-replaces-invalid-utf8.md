# The JavaScript example changed a claim that was not UTF-8

**Found by** an independent model tester of the commands.

**Symptom.** Accents and `£` in a Windows-1252 file were certified as U+FFFD.

**Cause.** Its decoder replaced invalid bytes.

**Fix.** The decoder fails on them.

**Cost.** None is known.

**Test.** `TestExampleRefusesAClaimThatIsNotUTF8` in `examples/javascript`.
