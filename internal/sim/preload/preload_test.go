package preload

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/localcluster/launch"
	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/protocol/merklelog"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

func createNodes(t *testing.T) []*deployment.NodeConfig {
	s, err := scenario.Load("../../../scenarios/scale/replicas-4.yaml")
	require.NoError(t, err)
	directory, options := t.TempDir(), launch.NewInitOptions(s)
	options.BasePort = deployment.DefaultBasePort
	require.NoError(t, deployment.Init(directory, options))
	nodes, err := deployment.LoadNodes(directory)
	require.NoError(t, err)
	return nodes
}

func TestOneTemplateServesSeveralClusters(t *testing.T) {
	templatePath := filepath.Join(t.TempDir(), "template")
	for _, decisionCount := range []uint64{10, 10, recordsPerImport + 11} {
		nodes := createNodes(t)
		require.NoError(t, PopulateNodes(t.Context(), nodes, decisionCount, templatePath))
		for _, node := range nodes {
			identity, err := storage.NewIdentity(node.Cluster, 0, node.Replica, signing.GetPublicKey(node.Key))
			require.NoError(t, err)
			directory, err := storage.OpenDirectory(deployment.GetDataDirectory(node.Directory), identity)
			require.NoError(t, err)
			state, err := ledger.Open(node.Cluster, 0, directory.Store)
			require.NoError(t, err)
			require.False(t, state.IsImporting())
			require.Equal(t, decisionCount, state.GetLogSize())

			lastIndex := decisionCount - 1
			claimState, err := state.GetView().Lookup(FormatClaimID(lastIndex))
			require.NoError(t, err)
			require.Equal(t, lastIndex, claimState.GetLatestCommitRecordIndex())
			logRange, err := state.ReadRange(lastIndex, 1, decisionCount)
			require.NoError(t, err)
			require.Equal(t, [][]byte{GenerateRecord(lastIndex)}, logRange.Records)
			_, err = merklelog.VerifyRange(logRange, decisionCount, state.GetLogRoot())
			require.NoError(t, err)
			require.NoError(t, directory.Close())
		}
	}
	require.ErrorContains(t, PopulateNodes(t.Context(), createNodes(t), 10, templatePath), "more than the 10 requested")
}
