package verify

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/record"
)

func TestResolutionMustFollowItsDecision(t *testing.T) {
	log := newFixture(t, 1).newExampleLog(2)
	decided, resolution := log.entries[1].Decision, &record.Resolution{ClaimID: "CLM-1~appeal", Sequence: 2, Verdict: claim.Approve}
	decided.Sequence, log.entries[0] = 3, record.Entry{Kind: record.KindResolution, Resolution: resolution}
	verifyResult := func() error {
		return log.verifyTogether(Result{Decision: *decided, Certificate: log.certifyRecord(1, 2).Certificate, Resolution: log.certifyRecord(0, 2)})
	}
	require.ErrorContains(t, verifyResult(), "does not follow the decision's sequence 3")
	resolution.Sequence = 4
	require.NoError(t, verifyResult())
}

func TestListElementsMustBelongToTheirList(t *testing.T) {
	log := newFixture(t, 1).newExampleLog(2)
	var results []Result
	for index, entry := range log.entries {
		results = append(results, Result{Decision: *entry.Decision, Certificate: log.certifyRecord(index, 2).Certificate})
	}
	for _, member := range []string{"evidence", "resolutions", "late_dissents"} {
		require.ErrorContains(t, log.verifyTogether(map[string]any{"results": []Result{}, member: []*Event{log.certifyRecord(0, 2)}}), `has kind "decision"`)
	}
	require.ErrorContains(t, log.verifyTogether(map[string]any{"results": results, "owed_cents": 1}), "records of 2 histories")
	description, err := log.verifier.VerifyDocument(encodeJSON(t, map[string]any{"results": results[:1], "owed_cents": 1, "queue_cause": "contested"}))
	require.NoError(t, err)
	require.Contains(t, description, "queue_cause")
}

func TestConflictResponseAndExportPageVerify(t *testing.T) {
	log := newFixture(t, 1).newExampleLog(3)
	result := Result{Decision: *log.entries[0].Decision, Certificate: log.certifyRecord(0, 2).Certificate}
	require.NoError(t, log.verifyTogether(map[string]any{"status": 409, "standing": result}))
	require.ErrorContains(t, log.verifyTogether(map[string]any{"status": 409, "standing": result, "decision": result.Decision}), "malformed error response")
	result.Decision.Attempt++
	require.ErrorContains(t, log.verifyTogether(map[string]any{"status": 409, "standing": result}), "differs from the certified record")
	require.NoError(t, log.verifyTogether(map[string]any{"lines": log.buildExport(0, 3), "cursor": ""}))
	require.ErrorContains(t, log.verifyTogether(map[string]any{"lines": log.buildExport(0, 3)[:3], "cursor": "c"}), "lines of all pages")
}

func TestExportHoldsNoRecordBeforeItsPeriodAndProvesItsEnd(t *testing.T) {
	log := newFixture(t, 1).newExampleLog(9)
	lines := log.buildExport(3, 6)
	lines[0].Export.Since = getExampleTime(4)
	require.ErrorContains(t, log.verifyExportLines(lines), "record 3 is before the period")

	emptied := slices.Concat(log.buildExport(0, 9)[:2], []ExportLine{{End: &ExportEnd{}}})
	require.ErrorContains(t, log.verifyExportLines(emptied), "no certificate proves")
	require.NoError(t, log.verifier.VerifyStream(log.encodeExport(emptied), io.Discard))
}

func TestFactNamedCheckpointIsNoCheckpoint(t *testing.T) {
	certificate := newFixture(t, 1).newExampleLog(1).certifyRecord(0, 1).Certificate
	notes, err := ReadCheckpoints(bytes.NewReader(encodeJSON(t, []any{map[string]any{"facts": map[string]int{"checkpoint": 7}}, certificate})))
	require.NoError(t, err)
	require.Equal(t, []string{certificate.Checkpoint}, notes)
}
