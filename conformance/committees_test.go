package main

import (
	"slices"
	"testing"
)

func TestCommitteeCertifiesOnlyItsOwnClaims(t *testing.T) {
	f := newFixture(t)
	f.options.cluster.Committees = slices.Repeat(f.options.cluster.Committees, 2)
	v, err := newVerifier(&f.options.cluster, 0)
	if err != nil {
		t.Fatal(err)
	}
	// The SHA-256 of A starts with 0x55, and that of B with 0xdf.
	for claimID, isOwned := range map[string]bool{"A": true, "A~B": true, "B": false, "B~A": false} {
		f.records[0].ClaimID = claimID
		if _, err := v.verifyDocument(new(f.certifyRecord(0, 1, 0, 0, 1, 2)), nil); (err == nil) != isOwned {
			t.Errorf("claim %s: error %v", claimID, err)
		}
	}
	for origin, expected := range map[string]bool{"quorate/test/0": false, "quorate/test/1": true, "quorate/test/2": false} {
		if actual := v.isOtherCommitteeDocument(document{Certificate: certificate{Checkpoint: origin + "\n1\n"}}); actual != expected {
			t.Errorf("isOtherCommitteeDocument is %t for %s, expected %t", actual, origin, expected)
		}
	}
}
