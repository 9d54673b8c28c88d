package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestDecisionAfterAConflictMustComeFromAnotherRequest(t *testing.T) {
	for _, test := range []struct {
		code                                               string
		hasOtherContent, hasOtherRequest, expectsViolation bool
	}{
		{code: "content_conflict", hasOtherRequest: true, expectsViolation: true},
		{code: "content_conflict", hasOtherRequest: true, hasOtherContent: true},
		{code: "rules_inactive", hasOtherRequest: true},
		{code: "rules_inactive", expectsViolation: true},
	} {
		f := newFixture(t)
		f.createOperations()
		last := *f.claims[1]
		if test.hasOtherContent {
			last.ClaimedCents++
		}
		f.appendBatch(fmt.Sprintf(`{"admitted_count":1,"problem":{"status":409,"code":%q}}`, test.code), *f.claims[0], claim{ID: "A", Attempt: 1}, last)
		for name, o := range f.operations {
			if !test.hasOtherRequest && o.Kind == kindSubmit && o.ClaimID == last.ID {
				delete(f.operations, name)
			}
		}
		violations := f.runChecks().violations[promiseOrdered]
		if slices.ContainsFunc(violations, func(text string) bool { return strings.Contains(text, "after the conflict") }) != test.expectsViolation {
			t.Errorf("%+v: violations %v", test, violations)
		}
	}
}
