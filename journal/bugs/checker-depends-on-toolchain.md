# Nothing pinned the Unicode tables and the cost estimates of the checker

**Found by** a model's review of the design.

**Symptom.** None yet. An upgrade of Go or of the CEL library could have changed which votes pass or which policies are adopted, without a new rules
version.

**Cause.** Both come from outside the project, and no test named their values.

**Fix.** A test pins the Unicode version and the estimates of eight expressions. Whoever builds nodes with different Go releases and skips the tests
is not protected.

**Cost.** Such an upgrade now needs a rules version.

**Test.** `TestToolchainAndLibraryKeepTheReplicatedResults` in `checker`.
