package verify

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/record"
)

// buildExport returns the export of the records [first, end).
func (l *exampleLog) buildExport(first, end int) []ExportLine {
	size, start := len(l.entries), NewExportStart(l.verifier.config, 0)
	if first > 0 {
		start.Previous = &l.certifyRecord(first-1, first).Certificate
	}
	lines := []ExportLine{{Export: &ExportHeader{Version: ExportVersion, Since: getExampleTime(first)}}, {Start: start}}
	for index := first; index < end; index++ {
		lines = append(lines, ExportLine{Index: new(uint64(index)), Record: record.Encode(l.entries[index])})
	}
	if end == size {
		return append(lines, ExportLine{End: &ExportEnd{Certificate: &l.certifyRecord(end-1, size).Certificate}})
	}
	return append(lines, ExportLine{End: &ExportEnd{Until: getExampleTime(end), Certificate: &l.certifyRecord(end, size).Certificate}})
}

func (f *fixture) encodeExport(lines []ExportLine) *bytes.Buffer {
	var encoded bytes.Buffer
	for _, line := range lines {
		encoded.Write(append(encodeJSON(f.t, line), '\n'))
	}
	return &encoded
}

func (f *fixture) verifyExportLines(lines []ExportLine, checkpoints ...string) error {
	_, err := f.verifier.VerifyExport(f.encodeExport(lines), checkpoints...)
	return err
}

func TestRemovingAnyLineInvalidatesAnExport(t *testing.T) {
	log := newFixture(t, 1).newExampleLog(7)
	for first := range 8 {
		for end := first; end <= 7; end++ {
			lines := log.buildExport(first, end)
			require.NoError(t, log.verifyExportLines(lines), "[%d, %d)", first, end)
			for removed := range lines {
				require.Error(t, log.verifyExportLines(slices.Delete(slices.Clone(lines), removed, removed+1)), "line %d of [%d, %d)", removed, first, end)
			}
		}
	}
}

func TestExportCannotClaimMoreThanItHolds(t *testing.T) {
	log := newFixture(t, 1).newExampleLog(9)
	description, err := log.verifier.VerifyExport(log.encodeExport(log.buildExport(3, 6)))
	require.NoError(t, err)
	require.Equal(t, "complete export of quorate/test/0: 3 records from 2027-01-01T03:00:00Z until 2027-01-01T06:00:00Z", description)

	for _, test := range []struct {
		expected string
		edit     func([]ExportLine)
	}{
		{"record 2 is missing", func(lines []ExportLine) { lines[0].Export.Since = getExampleTime(2) }},
		{"record 2 is missing", func(lines []ExportLine) { lines[0].Export.Since = time.Time{} }},
		{"record 6 is missing", func(lines []ExportLine) { lines[5].End.Until = getExampleTime(7) }},
		{"record 6 is missing", func(lines []ExportLine) { lines[5].End.Until = time.Time{} }},
		{"record 0 is missing", func(lines []ExportLine) { lines[1].Start.Previous = nil }},
		{"not of the first record", func(lines []ExportLine) { lines[5].End.Certificate = &log.certifyRecord(5, 9).Certificate }},
		{"end.certificate is missing", func(lines []ExportLine) { lines[5].End = &ExportEnd{} }},
		{"do not match the certified root", func(lines []ExportLine) { lines[3].Record = lines[4].Record }},
		{"the claim of record 3 is missing", func(lines []ExportLine) { lines[0].Export.Claims = true }},
		{"audit belongs to another record", func(lines []ExportLine) { lines[2].Audit = log.newAudit() }},
		{"claim does not match", func(lines []ExportLine) { lines[2].Claim = exampleClaim }},
		{"start.families differs", func(lines []ExportLine) { lines[1].Start.Families[0] = "b" }},
		{"malformed", func(lines []ExportLine) { lines[5].Record = lines[4].Record }},
		{"export version is 9", func(lines []ExportLine) { lines[0].Export.Version = 9 }},
	} {
		lines := log.buildExport(3, 6)
		test.edit(lines)
		require.ErrorContains(t, log.verifyExportLines(lines), test.expected)
	}
	require.ErrorContains(t, log.verifyExportLines(nil), "not an export")

	log = newFixture(t, 2).newExampleLog(0)
	require.ErrorContains(t, log.verifyExportLines([]ExportLine{{Export: &ExportHeader{Version: 1}}, {Start: NewExportStart(log.verifier.config, 0)}, {End: &ExportEnd{}}}), "lacks committee 1")
}

func TestExportExtendsOnlyCheckpointsOfItsOwnLog(t *testing.T) {
	f := newFixture(t, 1)
	log, forked := f.newExampleLog(12), f.newExampleLog(12)
	forked.entries[0].Decision.ClaimID = "OTHER"
	for size := 1; size <= 12; size++ {
		lines := log.buildExport(5, 8)
		checkpoints, err := ReadCheckpoints(bytes.NewReader(encodeJSON(t, []*Event{log.certifyRecord(0, size), log.certifyRecord(0, 1)})))
		require.NoError(t, err)
		if isCovered := size >= 4 && size <= 9 || size == 12; !isCovered {
			require.ErrorContains(t, f.verifyExportLines(lines, checkpoints...), "with --extends", size)
			lines[len(lines)-1].End.Extends = &forked.certifyRecord(size-1, 12).Certificate
			require.ErrorContains(t, f.verifyExportLines(lines), "end.extends is not")
			lines[len(lines)-1].End.Extends = &log.certifyRecord(size-1, 12).Certificate
		}
		require.NoError(t, f.verifyExportLines(lines, checkpoints...), size)
		checkpoints, err = ReadCheckpoints(strings.NewReader(forked.certifyRecord(0, size).Certificate.Checkpoint))
		require.NoError(t, err)
		require.ErrorIs(t, f.verifyExportLines(lines, checkpoints...), ErrFork, size)
	}
}

func TestReadExportReportsTruncation(t *testing.T) {
	log := newFixture(t, 1).newExampleLog(4)
	var results []string
	for exported, err := range ReadExport(log.encodeExport(log.buildExport(1, 4)[:4])) {
		if err != nil {
			results = append(results, err.Error())
		} else {
			results = append(results, exported.Entry.Decision.ClaimID)
		}
	}
	require.Equal(t, []string{"CLM-1", "CLM-2", "the export is truncated after line 4"}, results)
}

func TestExportWithAnUncertifiedEditIsInvalid(t *testing.T) {
	log := newFixture(t, 1).newExampleLog(4)
	lines := log.buildExport(1, 4)
	_, err := log.verifier.VerifyExport(strings.NewReader(strings.Replace(log.encodeExport(lines).String(), `{"index":2,`, `{"audit":null,"index":2,`, 1)))
	require.ErrorContains(t, err, "member .audit is missing, superfluous")
	lines[2].Audit = log.newAudit()
	lines[2].Audit.Result.SupersededBy = "CLM-1~1"
	require.ErrorContains(t, log.verifyExportLines(lines), "superseded_by")
}
