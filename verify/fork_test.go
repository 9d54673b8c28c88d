package verify

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

func (f *fixture) verifyTogether(documents ...any) error {
	var input bytes.Buffer
	for _, document := range documents {
		input.Write(encodeJSON(f.t, document))
	}
	return f.verifier.VerifyStream(&input, io.Discard)
}

func TestCertificatesOfOneLogShowNoFork(t *testing.T) {
	log := newFixture(t, 1).newExampleLog(11)
	var documents []any
	for size := 1; size <= len(log.entries); size++ {
		log.generation = uint32(size / 6)
		for index := range size {
			documents = append(documents, log.certifyRecord(index, size))
		}
	}
	require.NoError(t, log.verifyTogether(documents...))
}

func TestForksAreReported(t *testing.T) {
	f := newFixture(t, 1)
	first := f.newExampleLog(6).certifyRecord(2, 6)
	for _, test := range []struct {
		edit        func(*claim.Decision)
		index, size int
		generation  uint32
		expected    string
	}{
		{func(d *claim.Decision) { d.Verdict = claim.Deny }, 2, 5, 0, "claim CLM-2 has two different decisions for attempt 1"},
		{func(d *claim.Decision) { d.Attempt, d.Sequence = 2, 2 }, 2, 5, 0, "claim CLM-2 has two commits"},
		{func(d *claim.Decision) { d.ClaimID = "CLM-2~1" }, 2, 5, 0, "the history of claim CLM-2 has two different records with sequence 1"},
		{func(d *claim.Decision) { d.ClaimID = "OTHER" }, 2, 5, 0, "quorate/test/0 has two different records at index 2"},
		{func(d *claim.Decision) { d.ClaimID = "OTHER" }, 0, 6, 0, "quorate/test/0 has two different roots for its first 6 records"},
		{func(d *claim.Decision) { d.ClaimID = "OTHER" }, 3, 5, 0, "quorate/test/0 has two different roots for its first 3 records"},
		{func(d *claim.Decision) { d.ClaimID = "OTHER" }, 2, 5, 1,
			"quorate/test/0 has two different records at index 2; the admin accepted a loss after generation 0, and generation 1 is in force"},
	} {
		other := f.newExampleLog(6)
		other.generation = test.generation
		test.edit(other.entries[2].Decision)
		second := other.certifyRecord(test.index, test.size)
		require.NoError(t, f.verifyTogether(second))
		for _, document := range []any{second, second.Certificate, Result{Decision: *second.Record.Decision, Certificate: second.Certificate}} {
			require.EqualError(t, f.verifyTogether(first, document), "document 2: the log has a fork: "+test.expected)
		}
		require.ErrorIs(t, f.verifyTogether(map[string]any{"events": []*Event{first, second}}), ErrFork)
	}
}

func TestResolutionAndSemanticCommitOfOneClaimAreAFork(t *testing.T) {
	f := newFixture(t, 1)
	committed, resolved := f.newExampleLog(2), f.newExampleLog(6)
	resolved.entries[5] = record.Entry{Kind: record.KindResolution, Resolution: &record.Resolution{ClaimID: "CLM-0", Sequence: 3, Verdict: claim.Approve}}
	require.ErrorIs(t, f.verifyTogether(committed.certifyRecord(0, 2), resolved.certifyRecord(5, 6)), ErrFork)
	committed.entries[0].Decision.Outcome, committed.entries[0].Decision.PayoutCents = claim.VerdictCommit, nil
	require.NoError(t, f.verifyTogether(committed.certifyRecord(0, 2), resolved.certifyRecord(5, 6)))
}

func TestResolutionOfASemanticCommitNeedsAHoldOrLateDissent(t *testing.T) {
	log := newFixture(t, 1).newExampleLog(3)
	committed, resolution := log.entries[0].Decision, &record.Resolution{ClaimID: "CLM-0", Sequence: 2, Verdict: claim.Approve}
	committed.RulesVersion, log.entries[2] = 3, record.Entry{Kind: record.KindResolution, Resolution: resolution}
	verifyBoth := func() error { return log.verifyTogether(log.certifyRecord(0, 3), log.certifyRecord(2, 3)) }
	require.ErrorIs(t, verifyBoth(), ErrFork)
	committed.Hold = claim.PayoutLimit
	require.NoError(t, verifyBoth())
	require.Contains(t, DescribeEntry(log.entries[0]), "HELD for payout_limit")
	payment := paymentItem{ClaimID: "CLM-0", Sequence: 1, OwedCents: 1000, Event: *log.certifyRecord(0, 3)}
	require.ErrorContains(t, log.verifyTogether(payment), "does not follow from the certified record")
	committed.Hold, resolution.Sequence = "", 3
	require.NoError(t, verifyBoth())
}

func TestResponsesMustFollowFromTheirRecords(t *testing.T) {
	log := newFixture(t, 1).newExampleLog(2)
	log.entries[1].Decision.Outcome, log.entries[1].Decision.PayoutCents = claim.VerdictCommit, nil
	paid, queued := *log.certifyRecord(0, 2), *log.certifyRecord(1, 2)
	result := Result{Decision: *paid.Record.Decision, Certificate: paid.Certificate}
	require.NoError(t, log.verifyTogether(
		map[string]any{"payments": []paymentItem{{ClaimID: "CLM-0", Sequence: 1, OwedCents: 1000, Event: paid}}, "cursor": "c"},
		map[string]any{"items": []queueItem{{ClaimID: "CLM-1", Sequence: 1, Cause: "verdict_commit", Event: queued}}, "total": 1},
		latestResponse{Result: result, OwedCents: 1000, Sequence: 1},
	))
	for _, document := range []any{
		paymentItem{ClaimID: "CLM-0", Sequence: 1, OwedCents: 1001, Event: paid},
		paymentItem{ClaimID: "CLM-1", Sequence: 1, OwedCents: 1000, Event: paid},
		paymentItem{ClaimID: "CLM-1", Sequence: 1, Event: queued},
		queueItem{ClaimID: "CLM-0", Sequence: 1, Event: paid},
		queueItem{ClaimID: "CLM-1", Sequence: 1, Cause: "verdict_commit", PredatesMigration: true, Event: queued},
	} {
		require.ErrorContains(t, log.verifyTogether(document), "does not follow from the certified record")
	}
	result.Resolution = &queued
	require.ErrorContains(t, log.verifyTogether(result), "is not a resolution")
	require.ErrorContains(t, log.verifyTogether(latestResponse{Result: result}), "is not a resolution")
}

func TestSubtreesOfTwoProofsShowAFork(t *testing.T) {
	f := newFixture(t, 1)
	for _, test := range []struct{ changedIndex, firstIndex, firstSize, secondIndex, secondSize int }{
		{2, 9, 10, 12, 13}, {6, 0, 9, 2, 10}, {6, 0, 9, 12, 13}, {10, 9, 13, 1, 12},
	} {
		log, forked := f.newExampleLog(13), f.newExampleLog(13)
		forked.entries[test.changedIndex].Decision.ClaimID = "OTHER"
		require.ErrorIs(t, f.verifyTogether(log.certifyRecord(test.firstIndex, test.firstSize), forked.certifyRecord(test.secondIndex, test.secondSize)), ErrFork, test)
	}
}

func TestExportPageIsComparedWithTheOtherDocuments(t *testing.T) {
	f := newFixture(t, 1)
	log, forked, reordered := f.newExampleLog(13), f.newExampleLog(13), f.newExampleLog(13)
	forked.entries[4].Decision.ClaimID = "OTHER"
	reordered.entries[0].Decision.ClaimID = "CLM-5"
	buildPage := func(source *exampleLog, first, end int) any {
		return map[string]any{"lines": source.buildExport(first, end), "cursor": ""}
	}
	page := buildPage(log, 3, 9)
	require.NoError(t, f.verifyTogether(page, buildPage(log, 0, 13), log.certifyRecord(4, 5), log.certifyRecord(0, 7), page))
	for index, other := range []any{buildPage(forked, 0, 13), buildPage(forked, 10, 10), forked.certifyRecord(4, 5), forked.certifyRecord(0, 7)} {
		require.ErrorIs(t, f.verifyTogether(page, other), ErrFork, index)
		require.ErrorIs(t, f.verifyTogether(other, page), ErrFork, index)
	}
	require.ErrorContains(t, f.verifyTogether(page, reordered.certifyRecord(0, 1)), "claim CLM-5 has two different decisions")

	// A record without a valid proof is no evidence of a fork.
	edited := log.buildExport(3, 9)
	edited[3].Record = record.Encode(forked.entries[4])
	err := f.verifyTogether(page, map[string]any{"lines": edited})
	require.ErrorContains(t, err, "do not match the certified root")
	require.NotErrorIs(t, err, ErrFork)
}

func TestExportHoldsNoAuditOfAnotherLog(t *testing.T) {
	f := newFixture(t, 1)
	log, forked, bundle := f.newExampleLog(3), f.newExampleLog(3), f.newAudit()
	forked.entries[0].Decision.ClaimID = "OTHER"
	log.entries[1].Decision, forked.entries[1].Decision = &bundle.Result.Decision, &bundle.Result.Decision
	lines := log.buildExport(0, 3)
	lines[0].Export.Since, lines[3].Audit = time.Time{}, bundle
	bundle.Result.Certificate = log.certifyRecord(1, 2).Certificate
	require.NoError(t, f.verifyExportLines(lines))
	bundle.Result.Certificate = forked.certifyRecord(1, 2).Certificate
	require.ErrorContains(t, f.verifyExportLines(lines), "audit is certified in a log with other records")
}
