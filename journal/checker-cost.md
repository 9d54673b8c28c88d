# Bounding the checker

**Problem.** The insurer edits CEL rules, every node evaluates them 15 times a claim, and a failed check
excludes a replica. So a rule must be cheap, and must give one result on every host.

**Options.** A runtime cost limit stops a slow rule, but only on the inputs that reach it: the policy
would be accepted and then fail votes in production. It was not built or measured. The static estimate,
given the maximum size of each variable, rejects the policy when it is parsed and adds nothing to a check.

**What failed.** The estimate alone is not an upper bound. It prices `==` on lists by the outer length,
so `[[1]]`, mapped 20 times through `[x, x, x, x]` and compared with itself, was accepted although it
compares 4^20 elements. A test of expensive expressions found it. Containers now hold scalars only.
Comprehensions and map literals are limited to 8 before type checking, since `.map(x, {x: x})` doubles
the size of the type at each step.

**Determinism.** Map iteration order and time zone names vary between hosts, so iteration over maps and
timestamps are refused; `day_number` covers date arithmetic.

**Choice.** The static bound. Variables are converted only when a rule reads them, and a code's
requirement runs only when the code is present. `go test -bench . ./checker`, three runs on a loaded
32-core EPYC: `Check` 1.3 to 1.5 µs, `ParsePolicy` 0.72 to 0.86 ms.
