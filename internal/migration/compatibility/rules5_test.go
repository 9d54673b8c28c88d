package compatibility

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/restore"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

// rules5Fixture has seven replicas of the families a, a, b, b, c, c and d, and two buckets of the first archive format. Their URLs
// are relative to the working directory, through /proc/self/cwd. The nodes have evicted every claim before the first waiting commit.
// The histories "waiting*" lack the ballot of replica 6 and, except for "waiting-rival", of replica 5. The aborts "outage*" have expired.
const rules5Fixture = "testdata/rules-5"

var rules5Totals = map[string]int64{
	"evicted": 100_000, "erased": 100_000, "denied": 0, "abstained": 100_000, "lowered": 100_000, "resolved": 150_000, "disputed": 0, "lone-denial": 0,
	"finalized": 100_000, "late-dissent": 0, "waiting": 0, "waiting-denied": 0, "waiting-abstained": 0, "waiting-rival": 0, "outage": 0, "outage-denial": 0, "paid": 100_000,
}

// rules5Model approves, except in the last replicas on the claims that its Ask names.
type rules5Model struct {
	gatedModel
	replica int
}

func (m rules5Model) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	reply, err := m.gatedModel.Ask(ctx, call)
	switch claimID := call.Claim.ID; {
	case claimID == "waiting-denied" && m.replica >= 5, claimID == "outage-denial" && m.replica == 6:
		reply.Text = []byte(`{"rationale":"Scripted.","verdict":"deny","payout":0,"reason_codes":["SUSPECTED_FRAUD"]}`)
	case claimID == "waiting-abstained" && m.replica >= 5:
		reply.Text = []byte(`{"rationale":"Above the claim.","verdict":"approve","payout":99999,"reason_codes":["COVERED_LOSS"]}`)
	}
	return reply, err
}

// rules5Cluster is a stopped copy of rules5Fixture, whose models answer once released is closed.
type rules5Cluster struct {
	*testcluster.Cluster
	t        *testing.T
	fixture  string
	released chan struct{}
}

func loadRules5Cluster(t *testing.T) *rules5Cluster {
	fixture, err := filepath.Abs(rules5Fixture)
	require.NoError(t, err)
	c := &rules5Cluster{t: t, fixture: fixture, released: make(chan struct{})}
	c.Cluster = loadStoredClusterWithOptions(t, fixture, testcluster.Options{
		NodeCount: 13,
		ConfigureScenario: func(s *scenario.Scenario) {
			for index, size := range []int{2, 2, 2, 1} {
				s.Models.Families[index].Temperatures = s.Models.Families[index].Temperatures[:size]
			}
		},
		ConfigureNode: func(index int, options *node.Options) {
			if !options.Config.Cluster.Simulated {
				options.Model = rules5Model{gatedModel{approvingModel{options.Model}, c.released}, index}
			}
		},
	})
	t.Chdir(filepath.Dir(c.Gateway.Directory))
	return c
}

// startArchiver first takes over the buckets, which name the data directories of the original.
func (c *rules5Cluster) startArchiver() {
	source := c.NewClient()
	_, err := archiver.TakeOver(c.t.Context(), archiver.Options{Config: c.Config, Source: source}, archiver.TakeoverOptions{})
	require.NoError(c.t, err)
	var running sync.WaitGroup
	c.t.Cleanup(running.Wait)
	running.Go(func() {
		archiver.Run(c.t.Context(), archiver.Options{Config: c.Config, Source: source, Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)), EvidenceDelay: time.Second})
	})
}

// verifyBucket does what `quorate archive verify` does, and returns the number of records.
func verifyBucket(ctx context.Context, url string, config *cluster.Config) (recordCount uint64, _ error) {
	objects, err := bucket.Open(url)
	if err != nil {
		return 0, err
	}
	view, err := archive.OpenNewestView(ctx, objects, config, 0)
	if err != nil {
		return 0, err
	}
	if err := view.VerifyRecords(ctx); err != nil {
		return 0, err
	}
	if _, err := view.VerifySnapshots(ctx); err != nil {
		return 0, err
	}
	summary, err := view.VerifyEvidence(ctx)
	if err == nil && (summary.IntactCount == 0 || summary != archive.EvidenceSummary{IntactCount: summary.IntactCount, ErasedCount: 1}) {
		err = fmt.Errorf("%s has the evidence %+v, expected one erased claim and all others intact", url, summary)
	}
	return view.Checkpoint.Size, err
}

func (c *rules5Cluster) waitUntilArchived(service *client.Client) {
	logSize, err := service.GetLogSize(c.t.Context(), 0)
	require.NoError(c.t, err)
	for _, url := range c.Config.Archives {
		require.EventuallyWithT(c.t, func(collected *assert.CollectT) {
			recordCount, err := verifyBucket(c.t.Context(), url, c.Config)
			require.NoError(collected, err)
			require.GreaterOrEqual(collected, recordCount, logSize)
		}, 2*time.Minute, 100*time.Millisecond)
	}
}

// requireStoredState compares the totals, lists and audits with those that the release has returned.
func (c *rules5Cluster) requireStoredState(service *client.Client) {
	t, ctx := c.t, c.t.Context()
	for claimID, expectedCents := range rules5Totals {
		latest, err := service.GetLatestState(ctx, claimID)
		require.NoError(t, err, claimID)
		require.Equal(t, expectedCents, latest.OwedCents, claimID)
	}
	var payments client.PaymentPage
	require.Eventually(t, func() bool {
		var err error
		payments, err = service.ReadPayments(ctx, "", 1000)
		return err == nil && payments.Complete
	}, time.Minute, 50*time.Millisecond)
	requireStoredItems(t, c.fixture, "payments.jsonl", payments.Payments, func(payment *client.Payment) *verify.Event { return &payment.Event })
	queue, err := service.ReadQueue(ctx, "", 1000)
	require.NoError(t, err)
	requireStoredItems(t, c.fixture, "queue.jsonl", queue.Items, func(item *client.QueueItem) *verify.Event { return &item.Event })
	waiting, err := service.ReadWaiting(ctx, "", 1000)
	require.NoError(t, err)
	requireStoredItems(t, c.fixture, "waiting.jsonl", waiting.Claims, func(item *client.WaitingClaim) *verify.Event {
		item.MissingReplicas = append([]int{}, item.MissingReplicas...) // JSON decodes an empty list as not nil.
		return &item.Event
	})
	c.requireStoredAudits(service)
}

func (c *rules5Cluster) requireStoredAudits(service *client.Client) {
	t := c.t
	verifier, err := verify.New(c.Config)
	require.NoError(t, err)
	for _, path := range listFiles(t, c.fixture, documentsName, "audit-*.json") {
		var stored verify.AuditBundle
		require.NoError(t, json.Unmarshal(readFile(t, path), &stored))
		bundle, err := service.GetAttemptAudit(t.Context(), stored.Claim.ID, stored.Claim.Attempt)
		require.NoError(t, err, path)
		require.NoError(t, verifier.VerifyAudit(bundle), path)
		require.Equal(t, stored.Claim, bundle.Claim, path)
		require.Equal(t, stored.Result.Certificate.Record, bundle.Result.Certificate.Record, path)
		require.Subset(t, bundle.Votes, stored.Votes, path)
		require.Empty(t, bundle.ListMissingRationales(), path)
	}
	_, err = service.GetAudit(t.Context(), "erased")
	require.ErrorIs(t, err, client.ErrErased)
}

// requireNoDissentIsForgotten lets the models answer under the latest rules.
func (c *rules5Cluster) requireNoDissentIsForgotten(service *client.Client) {
	t, ctx := c.t, c.t.Context()
	close(c.released)
	for claimID, expectedHold := range map[string]claim.Hold{
		"disputed": claim.EarlierDissent, "lone-denial": claim.Abstentions, "outage-denial": claim.EarlierDissent, "outage": "",
	} {
		aborted, err := service.GetAudit(ctx, claimID)
		require.NoError(t, err)
		aborted.Claim.Attempt++
		retried, err := service.Decide(ctx, aborted.Claim)
		require.NoError(t, err)
		require.Equal(t, expectedHold, retried.Decision.Hold, claimID)
	}
	for claimID, expectedHold := range map[string]claim.Hold{
		"waiting": "", "waiting~1": "", "waiting-rival": "", "waiting-denied": claim.LateDissent, "waiting-abstained": claim.Abstentions,
	} {
		require.EventuallyWithT(t, func(collected *assert.CollectT) {
			result, err := service.Get(ctx, claimID)
			require.NoError(collected, err)
			require.NotNil(collected, result.Finalization)
			require.Equal(collected, expectedHold, result.Finalization.Record.Finalization.Hold)
		}, 2*time.Minute, 50*time.Millisecond, claimID)
	}
	c.waitUntilArchived(service)
	c.requireStoredAudits(service)
}

func TestArchiveOfRulesVersion5Verifies(t *testing.T) {
	t.Chdir(filepath.Join(rules5Fixture, deploymentName))
	config, err := cluster.Load(deployment.GetClusterPath("."))
	require.NoError(t, err)
	require.Len(t, config.Archives, 2)
	for _, url := range config.Archives {
		_, err := verifyBucket(t.Context(), url, config)
		require.NoError(t, err)
	}
	verifier, err := verify.New(config)
	require.NoError(t, err)
	export, err := os.Open("../export.jsonl")
	require.NoError(t, err)
	defer export.Close()
	_, err = verifier.VerifyExport(export)
	require.NoError(t, err)
}

func TestUpgradeFromRulesVersion5KeepsEveryTotalAndDissent(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := loadRules5Cluster(t)
	for index := range c.Nodes {
		c.StartNode(index)
	}
	service := c.NewClient() // Nodes on copied disks wait for the checkpoint of each client key.
	c.waitUntilServing(service)
	c.startArchiver()
	c.requireStoredState(service)
	activateRules(t, c.Cluster, rules.LatestVersion)
	c.requireStoredState(service)
	c.requireNoDissentIsForgotten(service)
}

// waitUntilServing does not use /readyz, which depends on the models.
func (c *rules5Cluster) waitUntilServing(service *client.Client) {
	require.Eventually(c.t, func() bool {
		_, err := service.GetLatestState(c.t.Context(), "paid")
		return err == nil
	}, 2*time.Minute, 50*time.Millisecond)
}

func TestArchiveOfRulesVersion5RestoresAllNodes(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := loadRules5Cluster(t)
	for index, config := range c.Nodes {
		c.WipeNode(index)
		buckets, err := restore.FindBuckets(t.Context(), config, nil)
		require.NoError(t, err)
		_, err = restore.FillNode(t.Context(), config, c.GetDataDirectory(index), buckets)
		require.NoError(t, err)
		c.StartNode(index)
	}
	service := c.NewClient()
	// The archived snapshot covers every record, so there is no loss to accept.
	c.waitUntilServing(service)
	c.startArchiver()
	activateRules(t, c.Cluster, rules.LatestVersion)
	c.requireStoredState(service)
	c.requireNoDissentIsForgotten(service)
}
