package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

func TestRepeatedOldClaimsCostOneDecodingForEachPack(t *testing.T) {
	f := newFixture(t, Options{})
	appendRecords := func(count uint64) {
		for range count {
			f.records.AppendRecord(record.Entry{Kind: record.KindRules, Rules: &record.RulesActivation{Version: f.GetRules().Version}})
		}
	}
	var submissions []*wire.Submission
	for index := range 4 {
		submissions = append(submissions, f.newSubmission(newClaim(fmt.Sprint(index), 1)))
		if f.decideClaim(fmt.Sprint(index), 1, approval); index == 1 {
			appendRecords(recordlog.PackSize)
		}
	}
	measureRepetition := func() uint64 {
		f.state.Replicas[0].WastedMicroseconds = 0
		effects := f.executeCommit(f.signBlock(0, encodeBatch(f.signBatch(clientKey, submissions...))))
		require.Equal(t, wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE, effects.Receipts[0].Receipts[3].Status)
		return f.state.Replicas[0].WastedMicroseconds
	}
	recentMicroseconds := measureRepetition()
	appendRecords(f.GetRules().Ledger.RecentRecordCount + 1)
	_, err := f.SaveSnapshot(nil)
	require.NoError(t, err)
	require.NotZero(t, f.rows.Manifest.PackedLogSize)
	require.Equal(t, recentMicroseconds+2*600, measureRepetition())
}
