package admin

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestErasureReportNamesTheRecordsThatKeepText(t *testing.T) {
	erasureTime := time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)
	newEvent := func(index uint64, entry record.Entry) verify.Event {
		return verify.Event{Record: entry, Certificate: verify.Certificate{Index: index}}
	}
	newFailedCheck := func(index uint64, claimID string) verify.Event {
		facts := claim.Facts{Terms: claim.Terms{ID: claimID, DeclaredFacts: `{"insured":"name"}`}}
		evidence := record.NewFailedCheck(record.VoteProof{Header: record.BlockHeader{Author: 3}, Item: make([]byte, 200)}, facts, nil)
		return newEvent(index, record.Entry{Exclusion: &record.Exclusion{Evidence: *evidence}})
	}
	history := &client.History{Sequence: 3, Resolutions: []verify.Event{
		newEvent(4, record.Entry{Resolution: &record.Resolution{Note: "text"}}), newEvent(5, record.Entry{Resolution: &record.Resolution{}}),
	}}
	history.Erasure = new(newEvent(9, record.Entry{Time: erasureTime, Admin: &record.Admin{Command: record.AdminCommand{ClaimID: "A"}}}))
	exclusions := []verify.Event{newFailedCheck(6, "A~1"), newFailedCheck(7, "B"), newEvent(8, record.Entry{Exclusion: &record.Exclusion{}})}

	report := strings.Join(listRemnants(history, exclusions, erasureTime), "\n")
	for _, expected := range []string{
		"up to sequence 3", "the note in record 4", "the declared facts of A~1 in record 6", "replica 3 has copied into the 200 bytes that it signed in record 7", "until 2027-01-10T15:00:00Z",
	} {
		require.Contains(t, report, expected)
	}
	require.NotRegexp(t, "record 5|record 8|facts of B", report)
	require.NotContains(t, strings.Join(listRemnants(history, nil, erasureTime.Add(maxBlockLogAge)), "\n"), ".blocks")
}
