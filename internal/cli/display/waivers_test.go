package display

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/record"
)

func TestStatusNamesMarkedAndWaivedReplicasWithTheirCommands(t *testing.T) {
	total := record.CommitTotal{Count: 3, Cents: 123_400}
	status := record.Status{Committee: 1, Waiting: total, FaultBudget: record.FaultBudget{Limit: 4}, Replicas: []record.ReplicaStatus{
		{Index: 0, Standing: record.Abstaining, Held: total, ResolvedContestCount: 9, UpheldContestCount: 2},
		{Index: 1, Waiver: claim.WaivedByAdmin, Awaited: total, Responsive: true, ModelAvailable: true},
		{Index: 2, Awaited: total, Responsive: true, ModelAvailable: true, Slow: true},
		{Index: 3, Awaited: total, Responsive: true},
		{Index: 4, Abstained: total, Responsive: true, ModelAvailable: true},
	}}
	var output strings.Builder
	require.NoError(t, WriteStatus(&output, &api.StatusResponse{Status: status}))
	for _, expected := range []string{
		"replica 0 holds 3 claims ($1,234.00); adjusters have upheld 2 of its 9 resolved contests",
		"add-waiver DIR/admin --committee 1 --replica 0 --dissent\n", "remove-waiver DIR/admin --committee 1 --replica 1\n",
		"replica 2 is awaited by 3 claims", "add-waiver DIR/admin --committee 1 --replica 3\n",
		"the abstentions of replica 4 hold 3 claims ($1,234.00)", "add-waiver DIR/admin --committee 1 --replica 4\n",
	} {
		require.Contains(t, output.String(), expected)
	}
	require.NotContains(t, output.String(), "replica 1 is awaited")
}
