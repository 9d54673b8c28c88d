// Package selection omits from a plain `go test` the tests that two shared processors cannot afford.
package selection

import (
	"flag"
	"testing"
)

// SkipUnlessSelected skips t unless the flag -run has selected it. scripts/run-selected-tests.sh finds each
// top-level test that calls it.
func SkipUnlessSelected(t *testing.T) {
	t.Helper()
	if flag.Lookup("test.run").Value.String() == "" {
		t.Skip("runs only if -run selects it, as in .ci/run")
	}
}
