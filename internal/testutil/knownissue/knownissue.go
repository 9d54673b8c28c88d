// Package knownissue marks the assertions that an open bug is expected to fail.
package knownissue

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// ExpectFailure runs check, which asserts the correct behavior, and fails t unless check fails. journalFile names
// the bug's file in journal/bugs/. The setup belongs outside check, so that its failure is not taken for the bug.
func ExpectFailure(t testing.TB, journalFile string, check func(t testing.TB)) {
	t.Helper()
	if !recordFailure(t, check) {
		t.Errorf("the check of %s passes: remove ExpectFailure, and its entry in docs/known-issues.md", journalFile)
	}
}

// recordFailure uses a goroutine because FailNow ends the one that calls it.
func recordFailure(t testing.TB, check func(t testing.TB)) (hasFailed bool) {
	recorder := &failureRecorder{TB: t}
	var group sync.WaitGroup
	group.Go(func() { check(recorder) })
	group.Wait()
	return recorder.Failed()
}

// failureRecorder logs failures without passing them to the embedded test.
type failureRecorder struct {
	testing.TB
	hasFailed atomic.Bool
}

func (r *failureRecorder) Failed() bool { return r.hasFailed.Load() }

func (r *failureRecorder) Fail() { r.hasFailed.Store(true) }

func (r *failureRecorder) FailNow() {
	r.Fail()
	runtime.Goexit()
}

func (r *failureRecorder) Error(arguments ...any) {
	r.Log("expected failure:", fmt.Sprint(arguments...))
	r.Fail()
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.Error(fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) Fatal(arguments ...any) {
	r.Error(arguments...)
	r.FailNow()
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.Fatal(fmt.Sprintf(format, arguments...))
}
