package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/record"
)

// Four of the nine supporters may lie, and the five others alone would be no quorum.
func TestActivationIsRefusedWhileItWouldStopARunningNode(t *testing.T) {
	status := record.Status{RulesVersion: 3}
	for index := range 13 {
		status.Replicas = append(status.Replicas, record.ReplicaStatus{Index: index, Responsive: true, MaxRulesVersion: 4 - uint32(index/9)})
	}
	require.ErrorContains(t, checkRulesSupport(status, 4), "replicas [9 10 11 12] of committee 0")
	for index := 9; index < 13; index++ {
		status.Replicas[index].Responsive = false
	}
	require.NoError(t, checkRulesSupport(status, 4))
}
