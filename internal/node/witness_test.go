package node

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

func TestWitnessOfAnotherClusterIsRefused(t *testing.T) {
	config := &deployment.NodeConfig{Directory: t.TempDir(), Cluster: &cluster.Config{ID: "old"}}
	note := string(checkpoint.Checkpoint{Origin: config.Cluster.GetOrigin(0), Size: 9}.FormatText()) + "\n"
	require.NoError(t, deployment.WriteNodeState(config.Directory, deployment.NodeWitnessFileName, deployment.Witness{Checkpoint: note}))
	_, err := openWitness(config, slog.Default())
	require.NoError(t, err)
	config.Cluster.ID = "new"
	_, err = openWitness(config, slog.Default())
	require.ErrorContains(t, err, "is of committee quorate/old/0")
}
