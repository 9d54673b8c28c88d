package javascript_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

func TestExampleFollowsTheQuorumOfEachMembership(t *testing.T) {
	selection.SkipUnlessSelected(t)
	skipWithoutNode(t)
	running := testcluster.Start(t, testcluster.Options{})
	session, err := admin.Open(deployment.GetAdminDirectory(running.Directory), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer session.Close()
	submitter := running.NewClient()
	var certificates []verify.Certificate
	decideClaim := func() {
		result, err := submitter.Decide(t.Context(), testcluster.NewClaim(len(certificates)))
		require.NoError(t, err)
		belowQuorum, lines := result.Certificate, strings.SplitAfter(result.Certificate.Checkpoint, "\n")
		belowQuorum.Checkpoint = strings.Join(lines[:len(lines)-2], "")
		certificates = append(certificates, result.Certificate, belowQuorum)
	}
	running.StartNode(running.AddLearner(session, "e"))
	decideClaim()
	running.ChangeMembership(session, cluster.Change{Action: cluster.PromoteLearner, Replica: 4})
	decideClaim()
	running.ChangeMembership(session, cluster.Change{Action: cluster.RemoveReplica, Replica: 0})
	running.StopNode(1)
	decideClaim()

	encoded, err := json.Marshal(certificates)
	require.NoError(t, err)
	const fourVoters, fiveVoters = "decision\n2 replicas signed the checkpoint; a quorum is 3\n", "decision\n3 replicas signed the checkpoint; a quorum is 4\n"
	require.Equal(t, fourVoters+fiveVoters+fourVoters, runScript(t, `
		const cluster = JSON.parse(readFileSync("`+running.ClusterPath+`"));
		for (const certificate of `+string(encoded)+`) {
			try { console.log(example.verifyCertificate(cluster, certificate).kind); } catch (error) { console.log(error.message); }
		}`))
}
