package admin

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
)

func TestProposalFileShowsEachReplicaIndex(t *testing.T) {
	written, path := proposal{Version: proposalVersion, ClusterID: "id"}, filepath.Join(t.TempDir(), "proposal.json")
	for _, command := range []record.AdminCommand{
		{Sequence: 1, Action: record.ActionAddWaiver},
		{Sequence: 2, Action: record.ActionAddWaiver, Replica: 4},
		{Sequence: 3, Action: record.ActionReplaceReplica, Address: "host:1"},
		{Sequence: 4, Action: record.ActionRevokeClientKey, Name: "branch"},
	} {
		written.Commands = append(written.Commands, client.ApprovedCommand{Command: command, Signatures: []cluster.AdminSignature{}})
	}
	require.NoError(t, written.writeFile(path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(string(content), `"replica": 0`))
	require.Equal(t, 3, strings.Count(string(content), `"replica"`))
	decoded, err := readProposal(path, &cluster.Config{ID: "id"})
	require.NoError(t, err)
	require.Equal(t, &written, decoded)
}
