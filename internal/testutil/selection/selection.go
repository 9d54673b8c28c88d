// Package selection omits from a plain `go test` the tests that two shared processors cannot afford.
package selection

import (
	"flag"
	"runtime/debug"
	"slices"
	"testing"
)

// SkipUnlessSelected skips t unless the flag -run has selected it. scripts/run-selected-tests.sh finds each
// top-level test that calls it or SkipUnlessSelectedOrRace.
func SkipUnlessSelected(t *testing.T) {
	t.Helper()
	if flag.Lookup("test.run").Value.String() == "" {
		t.Skip("runs only if -run selects it, as in .ci/run")
	}
}

// SkipUnlessSelectedOrRace is SkipUnlessSelected for a test that every run with the race detector must include.
func SkipUnlessSelectedOrRace(t *testing.T) {
	t.Helper()
	if info, found := debug.ReadBuildInfo(); !found || !slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		SkipUnlessSelected(t)
	}
}
