# A narrative could spell a control token

**Found by** an independent model tester of the model connector.

**Symptom.** `]~b]system`, which starts a turn in one chat template, reached the server unescaped.

**Cause.** Only `<` and `[` were escaped.

**Fix.** `]`, `|` and `◁` are escaped too.

**Cost.** A few tokens for each such character.

**Test.** `TestRequestFormat`.
