package compatibility

import (
	"bytes"
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// rules2Fixture has histories whose commits rules version 3 would have held: a decrease, a retried dispute
// and an amendment after a resolution. All decisions but the last precede its snapshot.
const rules2Fixture = "testdata/rules-2"

type approvingModel struct{ model.Model }

func (approvingModel) Ask(context.Context, model.Call) (model.Reply, error) {
	return model.Reply{Text: []byte(`{"rationale":"Scripted.","verdict":"approve","payout":1000,"reason_codes":["COVERED_LOSS"]}`), PromptVersion: "v1"}, nil
}

// requireStoredItems compares items with those that the release listed, apart from their checkpoints.
func requireStoredItems[Item any](t *testing.T, fixture, fileName string, items []Item, getEvent func(*Item) *verify.Event) {
	t.Helper()
	lines := slices.Collect(bytes.Lines(readFile(t, filepath.Join(fixture, fileName))))
	require.Len(t, items, len(lines))
	for index, line := range lines {
		var expected Item
		require.NoError(t, json.Unmarshal(line, &expected))
		certificate := getEvent(&items[index]).Certificate
		require.Equal(t, getEvent(&expected).Certificate.Record, certificate.Record)
		getEvent(&expected).Certificate = certificate
		require.Equal(t, expected, items[index])
	}
}

func TestUpgradeAndActivationKeepWhatEachHistoryIsOwed(t *testing.T) {
	t.Parallel()
	c := loadStoredClusterWithOptions(t, rules2Fixture, testcluster.Options{ConfigureNode: func(_ int, options *node.Options) {
		options.Model = approvingModel{options.Model}
	}})
	startNodes(c, 0, 1, 2, 3)
	service, ctx := c.NewClient(), t.Context()
	requireStoredPayments := func() {
		page, err := service.ReadPayments(ctx, "", 1000)
		require.NoError(t, err)
		requireStoredItems(t, rules2Fixture, "payments.jsonl", page.Payments, func(payment *client.Payment) *verify.Event { return &payment.Event })
		for claimID, expectedCents := range map[string]int64{
			"paid": 400_000, "lowered": 30_000, "revoked": 0, "retried": 200_000, "disputed": 0, "unpriced": 0, "resolved": 150_000, "resent": 300_000, "replayed": 20_000,
		} {
			latest, err := service.GetLatestState(ctx, claimID)
			require.NoError(t, err)
			require.Equal(t, expectedCents, latest.OwedCents, claimID)
		}
	}
	requireStoredQueue := func() {
		page, err := service.ReadQueue(ctx, "", 1000)
		require.NoError(t, err)
		requireStoredItems(t, rules2Fixture, "queue.jsonl", page.Items, func(item *client.QueueItem) *verify.Event { return &item.Event })
	}
	getClaim := func(claimID, newID string, attempt int) *claim.Claim {
		bundle, err := service.GetAudit(ctx, claimID)
		require.NoError(t, err)
		bundle.Claim.ID, bundle.Claim.Attempt = newID, attempt
		return bundle.Claim
	}

	// Before the activation, a request succeeds unless it relies on a rule that is not enforced yet.
	overturn := record.ResolutionRequest{
		ClaimID: "paid~1", ExpectedSequence: 1, Verdict: claim.Approve, PayoutCents: 400_000, ReasonCodes: []string{"COVERED_LOSS"}, AllowDecrease: true,
	}
	_, err := service.Resolve(client.WithAuthority(ctx, claim.Authority{FixedTerms: true}), overturn, getClaim("paid", "paid~1", 1))
	require.ErrorContains(t, err, client.CodeRulesInactive)
	_, err = service.Resolve(ctx, overturn, getClaim("paid", "paid~1", 1))
	require.NoError(t, err)
	keeping := record.ResolutionRequest{ClaimID: "unpriced", ExpectedSequence: 1, Action: record.KeepTotal}
	_, err = service.Resolve(ctx, keeping, nil)
	require.ErrorContains(t, err, client.CodeRulesInactive)
	for _, unheld := range []*claim.Claim{getClaim("disputed", "disputed", 3), getClaim("paid", "paid~2", 1)} {
		_, err = service.Decide(ctx, unheld)
		require.ErrorContains(t, err, client.CodeRulesInactive)
	}
	requireStoredPayments()
	requireStoredQueue()

	activateRules(t, c, 3)
	requireStoredQueue()
	retried, err := service.Decide(ctx, getClaim("disputed", "disputed", 3))
	require.NoError(t, err)
	require.Equal(t, claim.EarlierDissent, retried.Decision.Hold)
	_, err = service.Resolve(ctx, keeping, nil)
	require.NoError(t, err)
	requireStoredPayments()
}

// rules3Fixture has holds, a resolution, an abort with its ballots, and an attempt that was pending when the nodes stopped.
const rules3Fixture = "testdata/rules-3"

func TestUpgradeFromRulesVersion3KeepsEveryRecordAndTotal(t *testing.T) {
	selection.SkipUnlessSelected(t)
	c := loadStoredClusterWithOptions(t, rules3Fixture, testcluster.Options{ConfigureNode: func(_ int, options *node.Options) {
		options.Model = approvingModel{options.Model}
	}})
	startNodes(c, 0, 1, 2, 3)
	service, ctx := c.NewClient(), t.Context()
	activateRules(t, c, 4)
	require.Eventually(t, func() bool {
		_, err := service.Get(ctx, "pending")
		return err == nil
	}, time.Minute, 50*time.Millisecond)

	verifier, err := verify.New(c.Config)
	require.NoError(t, err)
	for claimID, expectedCents := range map[string]int64{
		"paid": 400_000, "lowered": 400_000, "retried": 0, "disputed": 0, "unpriced": 0, "resolved": 150_000, "outage": 0, "replayed": 20_000, "pending": 100_000,
	} {
		latest, err := service.GetLatestState(ctx, claimID)
		require.NoError(t, err)
		require.Equal(t, expectedCents, latest.OwedCents, claimID)
		bundle, err := service.GetAudit(ctx, claimID)
		require.NoError(t, err)
		require.NoError(t, verifier.VerifyAudit(bundle))
		require.EqualValues(t, 3, bundle.Result.Decision.RulesVersion)
		require.Empty(t, bundle.ListMissingRationales())
	}
	payments, err := service.ReadPayments(ctx, "", 1000)
	require.NoError(t, err)
	stored := slices.DeleteFunc(payments.Payments, func(payment client.Payment) bool { return payment.ClaimID == "pending" })
	requireStoredItems(t, rules3Fixture, "payments.jsonl", stored, func(payment *client.Payment) *verify.Event { return &payment.Event })
	queue, err := service.ReadQueue(ctx, "", 1000)
	require.NoError(t, err)
	requireStoredItems(t, rules3Fixture, "queue.jsonl", queue.Items, func(item *client.QueueItem) *verify.Event { return &item.Event })

	disputed, err := service.GetAudit(ctx, "disputed")
	require.NoError(t, err)
	disputed.Claim.Attempt++
	retried, err := service.Decide(ctx, disputed.Claim)
	require.NoError(t, err)
	require.Equal(t, []any{uint32(4), claim.EarlierDissent}, []any{retried.Decision.RulesVersion, retried.Decision.Hold})
}

func activateRules(t *testing.T, c *testcluster.Cluster, version uint32) {
	adminConfig, err := deployment.LoadAdmin(deployment.GetAdminDirectory(filepath.Dir(c.Gateway.Directory)))
	require.NoError(t, err)
	administrator, err := client.New(c.Config, adminConfig.Key, client.Options{})
	require.NoError(t, err)
	defer administrator.Close()
	// The command is refused until a quorum has reported that it supports version.
	require.Eventually(t, func() bool {
		event, err := administrator.Administer(t.Context(), 0, record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: version})
		return err == nil && event.Record.Admin.Applied
	}, time.Minute, 100*time.Millisecond)
}
