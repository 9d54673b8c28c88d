package compatibility

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// rules4Fixture has every hold and every kind of resolution, aborts, verdict commits, amendments, a revoked client key
// and a second epoch. Each narrative lists the scripted answers of the four replicas. When the nodes stopped, two commits
// had an open tally and four attempts were undecided. The IDs that end in "-replayed" follow the last snapshot.
const rules4Fixture = "testdata/rules-4"

// gatedModel approves once released is closed.
type gatedModel struct {
	approvingModel
	released <-chan struct{}
}

func (m gatedModel) Ask(ctx context.Context, call model.Call) (model.Reply, error) {
	select {
	case <-m.released:
		return m.approvingModel.Ask(ctx, call)
	case <-ctx.Done():
		return model.Reply{}, ctx.Err()
	}
}

func TestUpgradeFromRulesVersion4KeepsEveryRecordAndAttempt(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for name, activatesFirst := range map[string]bool{"ballots before the activation": false, "ballots after the activation": true} {
		t.Run(name, func(t *testing.T) {
			released := make(chan struct{})
			c := loadStoredClusterWithOptions(t, rules4Fixture, testcluster.Options{ConfigureNode: func(index int, options *node.Options) {
				useFrequentSnapshots(index, options)
				options.Model = gatedModel{approvingModel{options.Model}, released}
			}})
			for _, config := range c.Nodes {
				config.Expiry = 10 * time.Minute // A slow machine must not expire the undecided attempts.
			}
			for index := range c.Nodes {
				c.StartNode(index)
			}
			service := c.NewClient() // Nodes on copied disks wait for the checkpoint of each client key.
			for index := range c.Nodes {
				c.WaitUntilNodeReady(index)
			}
			statuses, err := service.GetStatus(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, 1, statuses[0].Epoch)
			require.EqualValues(t, 4, statuses[0].UndecidedCount)
			require.Len(t, statuses[0].RevokedClientKeys, 1)
			if activatesFirst {
				activateRules(t, c, rules.LatestVersion)
			}
			close(released)
			requireRules4State(t, c, service)
			if !activatesFirst {
				activateRules(t, c, rules.LatestVersion)
				requireRules4State(t, c, service)
			}
			requireRules4HistoriesContinue(t, service)
		})
	}
}

func requireRules4State(t *testing.T, c *testcluster.Cluster, service *client.Client) {
	ctx, undecidedIDs := t.Context(), []string{"pending", "half-voted", "half-voted~1", "pending-replayed"}
	verifier, err := verify.New(c.Config)
	require.NoError(t, err)
	for _, claimID := range append([]string{"open", "open-replayed"}, undecidedIDs...) {
		var bundle *verify.AuditBundle
		require.Eventually(t, func() bool {
			bundle, err = service.GetAudit(ctx, claimID)
			return err == nil && len(bundle.Votes) == len(c.Nodes)
		}, time.Minute, 50*time.Millisecond, "the ballots on %s", claimID)
		require.NoError(t, verifier.VerifyAudit(bundle), claimID)
		require.EqualValues(t, 4, bundle.Result.Decision.RulesVersion, claimID)
	}
	for _, path := range listFiles(t, rules4Fixture, documentsName, "audit-*.json") {
		var stored verify.AuditBundle
		require.NoError(t, json.Unmarshal(readFile(t, path), &stored))
		bundle, err := service.GetAttemptAudit(ctx, stored.Claim.ID, stored.Claim.Attempt)
		require.NoError(t, err, path)
		require.NoError(t, verifier.VerifyAudit(bundle), path)
		require.Equal(t, stored.Claim, bundle.Claim, path)
		require.Equal(t, stored.Result.Certificate.Record, bundle.Result.Certificate.Record, path)
		require.Empty(t, bundle.ListMissingRationales(), path)
	}
	for claimID, expectedCents := range map[string]int64{
		"paid": 400_000, "denied": 0, "raised": 250_000, "lowered": 400_000, "accepted": 30_000, "disputed": 0, "retried": 0, "unpriced": 0,
		"resolved": 150_000, "kept": 0, "overturned": 70_000, "limited": 0, "outage": 0, "replayed": 20_000,
		"open": 100_000, "open-replayed": 100_000, "pending": 100_000, "half-voted": 120_000, "pending-replayed": 100_000,
	} {
		latest, err := service.GetLatestState(ctx, claimID)
		require.NoError(t, err)
		require.Equal(t, expectedCents, latest.OwedCents, claimID)
	}
	payments, err := service.ReadPayments(ctx, "", 1000)
	require.NoError(t, err)
	stored := slices.DeleteFunc(slices.Clone(payments.Payments), func(payment client.Payment) bool { return slices.Contains(undecidedIDs, payment.ClaimID) })
	require.Len(t, payments.Payments, len(stored)+len(undecidedIDs))
	requireStoredItems(t, rules4Fixture, "payments.jsonl", stored, func(payment *client.Payment) *verify.Event { return &payment.Event })
	queue, err := service.ReadQueue(ctx, "", 1000)
	require.NoError(t, err)
	requireStoredItems(t, rules4Fixture, "queue.jsonl", queue.Items, func(item *client.QueueItem) *verify.Event { return &item.Event })
}

// requireRules4HistoriesContinue checks that the latest rules honor the dissent and the holds of version 4.
func requireRules4HistoriesContinue(t *testing.T, service *client.Client) {
	ctx := t.Context()
	for claimID, expectedHold := range map[string]claim.Hold{"disputed": claim.EarlierDissent, "outage": ""} {
		aborted, err := service.GetAudit(ctx, claimID)
		require.NoError(t, err)
		aborted.Claim.Attempt++
		retried, err := service.Decide(ctx, aborted.Claim)
		require.NoError(t, err)
		require.EqualValues(t, rules.LatestVersion, retried.Decision.RulesVersion)
		require.Equal(t, expectedHold, retried.Decision.Hold, claimID)
	}
	_, err := service.Resolve(ctx, record.ResolutionRequest{ClaimID: "lowered~1", ExpectedSequence: 2, Action: "accept"}, nil)
	require.NoError(t, err)
	latest, err := service.GetLatestState(ctx, "lowered")
	require.NoError(t, err)
	require.EqualValues(t, 30_000, latest.OwedCents)
}
