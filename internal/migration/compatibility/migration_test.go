package compatibility

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/internal/transport"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// loadedFixture was killed under load. Node 1 died half a second before the others.
const loadedFixture = "testdata/v1-loaded"

// TestMigrationKeepsEverythingThatClientsSaw starts without node 3, so the quorum needs the signature
// of the node that is behind. Node 3 then migrates after its peers.
func TestMigrationKeepsEverythingThatClientsSaw(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	c := loadStoredCluster(t, loadedFixture)
	startNodes(c, 0, 1, 2)
	startNodes(c, 3)
	c.StopNode(0)
	c.StopNode(2)
	startNodes(c, 0, 2)
	service, ctx := c.NewClient(), t.Context()

	decided := waitForAdmittedClaims(t, service)
	for line := range bytes.Lines(readFile(t, loadedFixture+"/results.jsonl")) {
		var saved verify.Result
		require.NoError(t, json.Unmarshal(line, &saved))
		require.Equal(t, saved.Certificate.Record, decided[saved.Decision.ClaimID].Certificate.Record)
		require.Equal(t, saved.Certificate.Index, decided[saved.Decision.ClaimID].Certificate.Index)
	}
	verifier, err := verify.New(c.Config)
	require.NoError(t, err)
	newDecisionCount := 0
	for claimID, result := range decided {
		bundle, err := service.GetAudit(ctx, claimID)
		require.NoError(t, err, claimID)
		require.NoError(t, verifier.VerifyAudit(bundle), claimID)
		require.Empty(t, bundle.ListMissingRationales(), claimID)
		if result.Decision.RulesVersion != 0 {
			newDecisionCount++
		}
	}
	require.Positive(t, newDecisionCount, "the fixture must have attempts in flight")

	var firstPage struct {
		Cursor string `json:"cursor"`
	}
	require.NoError(t, json.Unmarshal(readFile(t, loadedFixture+"/feed.json"), &firstPage))
	page, err := service.ReadFeed(ctx, firstPage.Cursor, 1)
	require.NoError(t, err)
	require.EqualValues(t, 5, page.Results[0].Certificate.Index)

	queue, err := service.ReadQueue(ctx, "", 1, "verdict_commit")
	require.NoError(t, err)
	oldest := queue.Items[0]
	require.True(t, oldest.PredatesMigration)
	backlogs, err := service.ReadQueueBacklogs(ctx)
	require.NoError(t, err)
	for _, backlog := range backlogs {
		require.Equal(t, backlog.Count == 0, backlog.OldestTime.IsZero(), backlog.Cause)
	}
	_, err = service.Resolve(ctx, record.ResolutionRequest{
		ClaimID: oldest.ClaimID, ExpectedSequence: oldest.Sequence, Verdict: claim.Approve, PayoutCents: 1, ReasonCodes: []string{"COVERED_LOSS"},
	}, nil)
	require.NoError(t, err)
}

// waitForAdmittedClaims reads the feed until it has a decision of each claim whose admission the old
// release confirmed. It submits nothing.
func waitForAdmittedClaims(t *testing.T, service *client.Client) map[string]verify.Result {
	decided, cursor := map[string]verify.Result{}, ""
	for line := range bytes.Lines(readFile(t, loadedFixture+"/admitted.jsonl")) {
		admitted, err := claim.Parse(line)
		require.NoError(t, err)
		for decided[admitted.ID].Decision.ClaimID == "" {
			require.NoError(t, service.WaitFeed(t.Context(), cursor))
			page, err := service.ReadFeed(t.Context(), cursor, 1000)
			require.NoError(t, err)
			cursor = page.Cursor
			for _, result := range page.Results {
				require.NotContains(t, decided, result.Decision.ClaimID)
				decided[result.Decision.ClaimID] = result
			}
		}
	}
	return decided
}

// A node of format 1 takes no part in the cold start, so the empty nodes could begin a second log.
func TestEmptyNodesHaltBesideANodeOfFormat1(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	c := loadStoredCluster(t, loadedFixture)
	genesis, err := c.Config.NewMembership(0)
	require.NoError(t, err)
	c.StartNode(0)
	for index, node := range c.Nodes {
		// An epoch certificate would show a checkpoint by itself, and the replaced replica needs one.
		if index > 0 && genesis.Keys[index].Equal(node.Key.Public()) {
			c.WipeNode(index)
			require.NoError(t, os.Remove(filepath.Join(node.Directory, "epochs-0.jsonl")))
			c.StartNode(index)
		}
	}
	service, err := client.New(c.Config, c.Gateway.Key, client.Options{})
	require.NoError(t, err)
	defer service.Close()
	require.Eventually(t, func() bool { return errors.Is(service.CheckReady(), client.ErrLogConflict) }, time.Minute, 50*time.Millisecond)
}

func TestMigratingNodeDoesNotReportTheClientKeyAsRevoked(t *testing.T) {
	t.Parallel()
	c := loadStoredCluster(t, loadedFixture)
	c.StartNode(0)
	// The alert can be lost in the reset that follows it, so one handshake would not show it reliably.
	handshakeCount := 0
	require.Eventually(t, func() bool {
		connection, err := transport.Dial(c.Nodes[0].ListenAddress, c.Gateway.Key, signing.GetPublicKey(c.Nodes[0].Key))
		require.NoError(t, err)
		defer connection.Close()
		_, err = rpc.NewClientServiceClient(connection).GetStatus(t.Context(), &wire.StatusRequest{})
		require.Equal(t, codes.Unavailable, status.Code(err), err)
		require.NotContains(t, err.Error(), "bad certificate")
		if !strings.Contains(err.Error(), "connection refused") {
			handshakeCount++
		}
		return handshakeCount == 20
	}, time.Minute, 10*time.Millisecond)
}

func TestNodeOfFormat1JoinsPeersThatLackTheNoteOfTheMigration(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := loadStoredCluster(t, loadedFixture)
	backup := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.CopyFS(backup, os.DirFS(c.GetDataDirectory(3))))
	startNodes(c, 0, 1, 2, 3)
	for _, index := range []int{0, 2, 3} {
		c.StopNode(index)
		c.WipeNode(index)
		if index == 3 {
			require.NoError(t, os.Rename(backup, c.GetDataDirectory(index)))
		}
		startNodes(c, index)
	}
	c.StopNode(0)
	require.NotEmpty(t, waitForAdmittedClaims(t, c.NewClient()))
}

// startEmptyNodes starts, on empty disks, three nodes that have run before, with a cluster.json of version 1.
func startEmptyNodes(t *testing.T) (c *testcluster.Cluster, reportFormat1 func(index int)) {
	c = testcluster.Start(t, testcluster.Options{ConfigureCluster: func(config *cluster.Config) { config.Version, config.RulesVersion = 1, 0 }})
	for index := range c.Nodes {
		c.StopNode(index)
		c.WipeNode(index)
	}
	for index := range 3 {
		c.StartNode(index)
	}
	return c, func(index int) {
		connection, err := transport.Dial(c.Nodes[index].ListenAddress, c.Nodes[3].Key, signing.GetPublicKey(c.Nodes[index].Key))
		require.NoError(t, err)
		defer connection.Close()
		_, err = rpc.NewMigrationServiceClient(connection).GetMigrationStatus(t.Context(), &wire.MigrationRequest{Replica: 3}, grpc.WaitForReady(true))
		require.NoError(t, err)
	}
}

func TestReportOfFormat1DataDelaysAnEmptyLogOnlyWhileItsSenderIsAbsent(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c, reportFormat1 := startEmptyNodes(t)
	for index := range 3 {
		reportFormat1(index)
	}
	service, err := client.New(c.Config, c.Gateway.Key, client.Options{})
	require.NoError(t, err)
	defer service.Close()
	require.Eventually(t, func() bool { return errors.Is(service.CheckReady(), client.ErrLogConflict) }, time.Minute, 50*time.Millisecond)
	startNodes(c, 3)
	_, err = c.NewClient().Decide(t.Context(), testcluster.NewClaim(0))
	require.NoError(t, err)
}

func TestEmptyLogIsNotAcceptedWhileAPeerOfFormat1Runs(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	c := loadStoredCluster(t, loadedFixture)
	c.StartNode(3)
	for index := range 3 {
		c.WipeNode(index)
		// The peer must have reconnected before the halt.
		c.Nodes[index].ColdStartWait = 5 * time.Second
		c.StartNode(index)
	}
	service, err := client.New(c.Config, c.Gateway.Key, client.Options{})
	require.NoError(t, err)
	defer service.Close()
	draftAcceptance := func(timeout time.Duration) ([]byte, error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return service.DraftLossAcceptance(ctx, 0)
	}
	require.Eventually(t, func() bool { return errors.Is(service.CheckReady(), client.ErrLogConflict) }, time.Minute, 50*time.Millisecond)
	_, err = draftAcceptance(5 * time.Second)
	require.ErrorContains(t, err, "replica 3 reports data of format 1")

	c.StopNode(3)
	draft, err := draftAcceptance(time.Minute)
	require.NoError(t, err)
	require.NotNil(t, draft)
}
