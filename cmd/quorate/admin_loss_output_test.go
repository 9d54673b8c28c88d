package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

func TestKeptRecordCountIncludesUnprovedRecords(t *testing.T) {
	loss := admin.AcceptedLoss{Acceptance: checkpoint.LossAcceptance{Size: 5, VoidRecordCount: 2}}
	require.Equal(t, "the first 5 records, of which those from index 3 on may have been void,", describeKeptRecords(loss))
}
