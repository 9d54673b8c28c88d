package verify

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

var exampleAbort = claim.Decision{Kind: record.KindDecision, ClaimID: "CLM-1", Attempt: 1, Sequence: 1, Outcome: claim.Abort, AbortReason: claim.Expired}

func TestResultNeedsQuorum(t *testing.T) {
	f := newFixture(t, 1)
	require.NoError(t, f.verifier.VerifyResult(new(f.newResult(exampleAbort, 9))))
	require.ErrorContains(t, f.verifier.VerifyResult(new(f.newResult(exampleAbort, 8))), "8 distinct replicas; a quorum is 9")
}

func TestResultOfOtherClusterIsRejected(t *testing.T) {
	f := newFixture(t, 1)
	f.config.ID = "other"
	verifier, err := New(f.config)
	require.NoError(t, err)
	require.ErrorContains(t, verifier.VerifyResult(new(f.newResult(exampleAbort, 9))), "not a committee of cluster other")
}

func TestCommitteeMustOwnClaimID(t *testing.T) {
	f := newFixture(t, 2)
	countByOwner := map[int]int{}
	for number := range 10 {
		decided := exampleAbort
		decided.ClaimID = fmt.Sprintf("CLM-%d~1", number)
		owner := f.config.FindCommittee(decided.ClaimID)
		countByOwner[owner]++
		if err := f.verifier.VerifyResult(new(f.newResult(decided, 9))); owner == 0 {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "belongs to committee quorate/test/1")
		}
	}
	require.Len(t, countByOwner, 2)
}

func TestResultErrorNamesChangedField(t *testing.T) {
	f := newFixture(t, 1)
	result := f.newAudit().Result
	result.Decision.PayoutCents = new(int64(1))
	require.EqualError(t, f.verifier.VerifyResult(&result), "decision.payout_cents differs from the certified record")
}

func TestCertificatesOfEveryEpochVerifyFromGenesis(t *testing.T) {
	f := newFixture(t, 1)
	membership := f.membership
	results := []Result{f.newResult(exampleAbort, 9)}
	for replica := range 3 {
		f.replaceKey(replica, 9)
		results = append(results, f.newResult(exampleAbort, 9))
		var err error
		membership, err = AdvanceEpoch(membership, &f.epochs[replica])
		require.NoError(t, err)
		require.Equal(t, f.membership, membership)
	}
	for _, result := range results {
		require.NoError(t, f.verifier.VerifyResult(&result))
	}

	// The checkpoint is now cached, which must not excuse a broken chain.
	first, second, third := f.epochs[0], f.epochs[1], f.epochs[2]
	for name, epochs := range map[string][]Certificate{
		"no chain":      nil,
		"truncated":     {first, second},
		"gap":           {first, third},
		"reordered":     {second, first, third},
		"repeated":      {first, second, third, third},
		"not an epoch":  {results[0].Certificate, second, third},
		"nested epochs": {first, func() Certificate { nested := second; nested.Epochs = []Certificate{first}; return nested }(), third},
	} {
		broken := results[3]
		broken.Certificate.Epochs = epochs
		require.Error(t, f.verifier.VerifyResult(&broken), name)
	}
}

func TestEpochChangeNeedsQuorumOfPreviousKeys(t *testing.T) {
	f := newFixture(t, 1)
	f.replaceKey(0, 8)
	require.ErrorContains(t, f.verifier.VerifyResult(new(f.newResult(exampleAbort, 9))), "epochs[0]: checkpoint has valid signatures of 8")
}

func TestReplacedKeyCannotSignInNewEpoch(t *testing.T) {
	f := newFixture(t, 1)
	replacedKey := f.keys[0]
	f.replaceKey(0, 9)
	f.keys[0] = replacedKey
	require.ErrorContains(t, f.verifier.VerifyResult(new(f.newResult(exampleAbort, 9))), "invalid signature for key replica-0")
}

func TestSupersededByMustBeInSameHistory(t *testing.T) {
	f := newFixture(t, 1)
	result := f.newResult(exampleAbort, 9)
	result.SupersededBy = "CLM-1~2"
	description, err := f.verifier.VerifyDocument(encodeJSON(t, result))
	require.NoError(t, err)
	require.Equal(t, "valid result: claim CLM-1, attempt 1: abort, expired; superseded_by CLM-1~2 is not certified", description)
	for _, result.SupersededBy = range []string{"CLM-1", "CLM-2~1", "CLM-1~\nvalid"} {
		require.ErrorContains(t, f.verifier.VerifyResult(&result), "superseded_by")
	}
}

func BenchmarkVerifyResultWithCachedCheckpoint(b *testing.B) {
	f := newFixture(b, 1)
	result := f.newAudit().Result
	for b.Loop() {
		if err := f.verifier.VerifyResult(&result); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkVerifyAuditWithCachedSignatures(b *testing.B) {
	f := newFixture(b, 1)
	bundle := f.newAudit()
	b.ReportAllocs()
	for b.Loop() {
		if err := f.verifier.VerifyAudit(bundle); err != nil {
			b.Fatal(err)
		}
	}
}
