package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

// useFrequentSnapshots gives a small fixture a snapshot and blocks to replay after it.
func useFrequentSnapshots(_ int, options *node.Options) {
	options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (node.Replica, error) {
		config.Ledger.SnapshotInterval = 25
		return replica.Open(config, store, 0)
	}
}

// TestWriteFixture records decisions, an amendment, an exclusion and the replacement of the
// excluded replica, so that the fixture has two epochs. The new node has not started yet, so it
// must catch up from the stored data of the others.
func TestWriteFixture(t *testing.T) {
	if *writtenVersion == "" {
		t.Skip("runs only with -write-fixture")
	}
	const liar = 3
	fixture := filepath.Join("testdata", *writtenVersion)
	require.NoError(t, os.MkdirAll(filepath.Join(fixture, documentsName), 0o755))
	writeDocument := func(name string, document any, err error) {
		require.NoError(t, err)
		content, err := json.Marshal(document)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(fixture, documentsName, name+".json"), append(content, '\n'), 0o644))
	}
	c := testcluster.Start(t, testcluster.Options{ConfigureNode: useFrequentSnapshots, ConfigureScenario: func(s *scenario.Scenario) {
		s.Adversaries = []scenario.Adversary{{Replicas: []int{liar}, Behavior: "invalid"}}
	}})
	service, ctx := c.NewClient(), t.Context()
	decideClaim := func(index int, amendedID string) {
		subject := testcluster.NewClaim(index)
		if amendedID != "" {
			subject.ID = amendedID + "~1"
		}
		result, err := service.Decide(ctx, subject)
		writeDocument(fmt.Sprint("result-", index), result, err)
		bundle, err := service.GetAudit(ctx, subject.ID)
		writeDocument(fmt.Sprint("audit-", index), bundle, err)
	}
	decideClaim(0, "")
	decideClaim(1, testcluster.NewClaim(0).ID)
	require.Eventually(t, func() bool {
		evidence, err := service.ListEvidence(ctx)
		if err != nil || len(evidence) == 0 {
			return false
		}
		writeDocument("evidence", evidence[0], nil)
		return true
	}, time.Minute, 10*time.Millisecond)

	c.StopNode(liar)
	replaced := c.Nodes[liar]
	require.NoError(t, os.RemoveAll(replaced.Directory))
	verifierKey, err := deployment.CreateNode(replaced.Directory, c.Config, deployment.NodeOptions{
		Replica: liar, ListenAddress: replaced.ListenAddress, MetricsAddress: replaced.MetricsAddress,
	})
	require.NoError(t, err)
	adminConfig, err := deployment.LoadAdmin(deployment.GetAdminDirectory(c.Directory))
	require.NoError(t, err)
	administrator, err := client.New(c.Config, adminConfig.Key, client.Options{})
	require.NoError(t, err)
	defer administrator.Close()
	// The address becomes part of the log, so it is one at which nothing can listen.
	event, err := administrator.Administer(ctx, 0, record.AdminCommand{
		Action: record.ActionReplaceReplica, Replica: liar, VerifierKey: verifierKey, Address: "127.0.0.1:0",
	})
	writeDocument("replacement", event, err)
	decideClaim(2, "")

	for index := range liar {
		c.StopNode(index)
	}
	require.NoError(t, os.CopyFS(filepath.Join(fixture, deploymentName), os.DirFS(c.Directory)))
}
