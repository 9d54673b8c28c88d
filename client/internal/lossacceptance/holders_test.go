package lossacceptance

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/epochchain"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestRefusalNamesAnUnfinishedStateTransfer(t *testing.T) {
	draft := &checkpoint.LossAcceptance{CommitIndex: 5, Size: 1}
	require.NoError(t, checkLogNotLonger(&wire.HistoryState{LogSize: 1}, draft))
	require.ErrorContains(t, checkLogNotLonger(&wire.HistoryState{LogSize: 2}, draft), "unfinished state transfer")
	require.EqualError(t, checkLogNotLonger(&wire.HistoryState{CommitIndex: 6, LogSize: 2, LogRoot: make([]byte, 32)}, draft), "holds commit 6 with 2 records")
}

func TestTimeoutIsNotReportedAsARefusalOfTheKey(t *testing.T) {
	require.ErrorContains(t, describeSilentHolder(status.Error(codes.DeadlineExceeded, "")), "longer --timeout")
	require.ErrorContains(t, describeSilentHolder(status.Error(codes.Unavailable, "")), "does not answer this key")
}

func TestDraftRefusalNamesAnEarlierRelease(t *testing.T) {
	outdated := &wire.HistoryState{Problem: "halted", LogRoot: make([]byte, 32)}
	require.Contains(t, describeDraftRefusal([]*wire.HistoryState{outdated}, []error{nil}), "replica 0 runs an earlier release")
}

func TestDraftDoesNotReplaceRecordsThatMayBeValid(t *testing.T) {
	chain := &epochchain.Chain{Acceptance: &checkpoint.LossAcceptance{Generation: 2, Size: 3, Root: [32]byte{1}}}
	draftRoot, otherRoot := [32]byte{2}, [32]byte{3}
	const unprovedError = "records that may be valid"
	for name, test := range map[string]struct {
		voidRecordCount uint64
		state           *wire.HistoryState
		expectedError   string
	}{
		"log between two losses":        {61, &wire.HistoryState{LogGeneration: 1, LogSize: 2, LogRoot: otherRoot[:]}, unprovedError},
		"other side of a fork":          {61, &wire.HistoryState{LogSize: 2, LogRoot: otherRoot[:]}, unprovedError},
		"different log of equal size":   {61, &wire.HistoryState{LogSize: 61, LogRoot: otherRoot[:]}, unprovedError},
		"longer log":                    {61, &wire.HistoryState{LogSize: 62, LogRoot: otherRoot[:]}, unprovedError},
		"unreported generation":         {58, &wire.HistoryState{LogSize: 4, LogRoot: otherRoot[:]}, unprovedError},
		"unknown generation":            {0, &wire.HistoryState{LogGeneration: 3, LogSize: 4, LogRoot: otherRoot[:]}, unprovedError},
		"state transfer":                {61, &wire.HistoryState{LogSize: 2}, "unfinished state transfer"},
		"stopped node":                  {61, nil, ""},
		"empty log":                     {61, &wire.HistoryState{LogRoot: otherRoot[:]}, ""},
		"log of the draft":              {61, &wire.HistoryState{LogSize: 61, LogRoot: draftRoot[:]}, ""},
		"draft with all valid records":  {58, &wire.HistoryState{LogGeneration: 1, LogSize: 2, LogRoot: otherRoot[:]}, ""},
		"proved void suffix":            {58, &wire.HistoryState{LogSize: 9, LogRoot: otherRoot[:], IncludesAcceptedLog: true}, ""},
		"draft without any void record": {0, &wire.HistoryState{LogSize: 2, LogRoot: otherRoot[:]}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			err := checkNodeLog(chain, test.state, &checkpoint.LossAcceptance{Size: 61, Root: draftRoot, VoidRecordCount: test.voidRecordCount})
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
