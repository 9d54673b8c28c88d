# A birth date of 1955 became 2055

**Found by** an independent model tester of the commands.

**Symptom.** With `--date-order mdy`, the date fact `1/3/55` was submitted as 2055-01-03.

**Cause.** The parser chose the century.

**Fix.** A date fact needs four digits. The dates of a loss and a coverage, which are recent, may still have two.

**Cost.** Such cells must be saved with the whole year.

**Test.** `TestDateFactNeedsItsCentury` in `internal/cli/batch`.
