package python_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

// interpreter must have the packages of requirements.txt.
var interpreter = cmp.Or(os.Getenv("PAYER_PYTHON"), "python3")

type fixture struct {
	*testcluster.Cluster
	*postgres
	t      *testing.T
	client *client.Client
}

func newFixture(t *testing.T, options testcluster.Options) *fixture {
	if exec.Command(interpreter, "-c", "import cryptography, psycopg").Run() != nil {
		t.Skip(interpreter + " lacks the packages of requirements.txt")
	}
	f := &fixture{postgres: startPostgres(t), Cluster: testcluster.Start(t, options), t: t}
	f.client = f.NewClient()
	return f
}

func (f *fixture) newPayer(ctx context.Context, gatewayURL string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, interpreter, append([]string{
		"-B", "payer.py", "--cluster", f.ClusterPath, "--gateway", gatewayURL, "--database", f.getURL(),
		"--token-file", filepath.Join(f.Gateway.Directory, deployment.TokenFileName),
	}, arguments...)...)
}

func (f *fixture) runToEnd(gatewayURL string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Minute)
	defer cancel()
	output, err := f.newPayer(ctx, gatewayURL, append(arguments, "--once")...).CombinedOutput()
	return string(output), err
}

// waitForRows runs the payer until query returns expected. The gateway learns of f.client's records with a delay.
func (f *fixture) waitForRows(query string, expected []string, arguments ...string) {
	f.t.Helper()
	for range 10 {
		output, err := f.runToEnd(f.GatewayURL, arguments...)
		require.NoError(f.t, err, output)
		if assert.ObjectsAreEqual(expected, f.queryRows(query)) {
			return
		}
	}
	require.Equal(f.t, expected, f.queryRows(query))
}

// writeHistory decides a claim, and overturns it to each of totals. It returns the final total.
func (f *fixture) writeHistory(index int, totals ...int64) (claimID string, totalCents int64, _ error) {
	subject := testcluster.NewClaim(index)
	subject.ID, subject.ClaimedCents, subject.LossDate = fmt.Sprintf("H%03d", index), 482_500, "2027-01-03"
	subject.Coverage = claim.Coverage{Type: "auto", LimitCents: 2_500_000, DeductibleCents: 50_000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31"}
	if _, err := f.client.Decide(f.t.Context(), subject); err != nil {
		return "", 0, err
	}
	result, err := f.client.WaitFinalized(f.t.Context(), subject.ID)
	if err != nil {
		return "", 0, err
	}
	sequence := result.Decision.Sequence
	if result.Finalization != nil {
		sequence = result.Finalization.Record.Finalization.Sequence
	}
	for step, cents := range totals {
		amendment := *subject
		amendment.ID = fmt.Sprint(subject.ID, "~", step)
		request := record.ResolutionRequest{ClaimID: amendment.ID, ExpectedSequence: sequence, AllowDecrease: true, Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}}
		if cents > 0 {
			request.Verdict, request.PayoutCents, request.ReasonCodes = claim.Approve, cents, []string{"COVERED_LOSS"}
		}
		if _, err := f.client.Resolve(f.t.Context(), request, &amendment); err != nil {
			return "", 0, err
		}
		sequence++
	}
	return subject.ID, totals[len(totals)-1], nil
}

// slowWrites makes the payer spend most of its time between its statements and their commit, where a kill matters.
const slowWrites = `
CREATE FUNCTION public.delay_statement() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.01); RETURN NULL; END $$;
CREATE TRIGGER delay AFTER INSERT ON payer.transfers EXECUTE FUNCTION public.delay_statement();
CREATE TRIGGER delay AFTER UPDATE ON payer.feed EXECUTE FUNCTION public.delay_statement();
CREATE TRIGGER delay AFTER UPDATE ON payer.histories EXECUTE FUNCTION public.delay_statement();`

// wrongTransfers finds each transfer that repeats a record, or after which the sum differs from its record's payout.
const wrongTransfers = `
SELECT claim_id, sequence FROM (
	SELECT *, sum(cents) OVER history AS total, lag(sequence) OVER history AS previous_sequence FROM payer.transfers
	WINDOW history AS (PARTITION BY claim_id ORDER BY transfer_number)) AS running
WHERE sequence <= previous_sequence OR total <> coalesce((convert_from(decode(certificate->>'record', 'base64'), 'UTF8')::jsonb->>'payout_cents')::bigint, 0)`

func TestPayersThatAreKilledAtRandomPayExactlyOnce(t *testing.T) {
	selection.SkipUnlessSelected(t)
	const historyCount, writerCount, minKillCount = 80, 2, 60
	f := newFixture(t, testcluster.Options{IsReal: true, ConfigureScenario: func(s *scenario.Scenario) { s.Committees = 2 }})
	output, err := f.runToEnd(f.GatewayURL)
	require.NoError(t, err, output)
	f.queryRows(slowWrites)

	expected, seed := make([]string, historyCount), rand.Uint64()
	t.Log("seed", seed)
	var (
		workers                 sync.WaitGroup
		killCount, writtenCount atomic.Int32
	)
	isRunning := func() bool {
		return !t.Failed() && (writtenCount.Load() < historyCount || killCount.Load() < minKillCount)
	}
	for writer := range writerCount {
		workers.Go(func() {
			for index := writer; index < historyCount; index += writerCount {
				random := rand.New(rand.NewPCG(seed, uint64(index)))
				claimID, totalCents, err := f.writeHistory(index, 1+random.Int64N(9000), 1000*random.Int64N(3), 1000*random.Int64N(3))
				assert.NoError(t, err)
				expected[index] = fmt.Sprint(claimID, "|", totalCents, "|", totalCents)
				writtenCount.Add(1)
				time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
			}
		})
	}
	for payer := range 2 {
		workers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, uint64(historyCount+payer))); isRunning(); killCount.Add(1) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(1500*time.Millisecond))))
				command := f.newPayer(ctx, f.GatewayURL, "--page-size", "3")
				output, _ := command.CombinedOutput()
				assert.Error(t, ctx.Err(), "the payer ended by itself: %s", output)
				cancel()
			}
		})
	}
	for step := 0; isRunning(); step++ {
		switch time.Sleep(3 * time.Second); step % 3 {
		case 0:
			f.controlServer("restart")
		case 1:
			f.StopGateway()
			f.StartGateway()
		default:
			f.queryRows("UPDATE payer.feed SET feed_cursor = 'invalid'")
		}
	}
	workers.Wait()
	f.waitForRows(`SELECT claim_id, paid_cents, coalesce(sum(cents), 0) FROM payer.histories LEFT JOIN payer.transfers USING (claim_id) GROUP BY claim_id ORDER BY claim_id`, expected)
	require.Empty(t, f.queryRows(wrongTransfers))

	transferCount := f.queryRows("SELECT count(*) FROM payer.transfers")
	t.Log(killCount.Load(), "kills,", transferCount[0], "transfers")
	f.queryRows("UPDATE payer.feed SET feed_cursor = ''")
	f.waitForRows("SELECT count(*) FROM payer.transfers", transferCount, "--page-size", "7")
}

func TestPayerFollowsEpochsAndRefusesForgeries(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{IsReal: true})
	admin, err := deployment.LoadAdmin(deployment.GetAdminDirectory(f.Directory))
	require.NoError(t, err)
	adminClient, err := client.New(f.Config, admin.Key, client.Options{})
	require.NoError(t, err)
	defer adminClient.Close()
	newVerifierKey := func(replica int) string {
		publicKey, _, _ := ed25519.GenerateKey(nil)
		verifierKey, err := cluster.FormatVerifierKey(replica, publicKey)
		require.NoError(t, err)
		return verifierKey
	}
	learnerPort, err := portlease.Acquire(1)
	require.NoError(t, err)
	defer learnerPort.Release()
	for _, command := range []record.AdminCommand{
		{Action: record.ActionChangeMembership, Changes: []cluster.Change{
			{Action: cluster.AddLearner, Replica: 4, Family: "other", Address: learnerPort.GetAddress(0), VerifierKey: newVerifierKey(4)},
		}},
		{Action: record.ActionReplaceReplica, Replica: 3, VerifierKey: newVerifierKey(3)},
	} {
		if command.Action == record.ActionReplaceReplica {
			f.StopNode(3)
		}
		_, err = adminClient.Administer(t.Context(), 0, command)
		require.NoError(t, err)
	}
	_, _, err = f.writeHistory(0, 7000, 5000)
	require.NoError(t, err)
	// The feed can trail the result of the last resolution.
	var page client.PaymentPage
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		page, err = f.client.ReadPayments(t.Context(), "", 100)
		require.NoError(attempt, err)
		require.Greater(attempt, len(page.Payments), 1)
		require.EqualValues(attempt, 5000, page.Payments[len(page.Payments)-1].OwedCents)
	}, time.Minute, 20*time.Millisecond)
	earlier, latest := page.Payments[len(page.Payments)-2], page.Payments[len(page.Payments)-1]
	require.Len(t, latest.Certificate.Epochs, 2)
	runOnPayments := func(payments ...client.Payment) (string, error) {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_ = json.MarshalWrite(writer, client.PaymentPage{Payments: payments, Cursor: page.Cursor, Complete: true})
		}))
		defer server.Close()
		return f.runToEnd(server.URL)
	}

	lines := strings.SplitAfter(latest.Certificate.Checkpoint, "\n")
	belowQuorum, remainingSignature := strings.Join(lines[:len(lines)-2], ""), lines[len(lines)-3]
	for expected, forge := range map[string]func(*client.Payment){
		"does not follow from its certified record": func(p *client.Payment) { p.OwedCents++ },
		"'OTHER'":           func(p *client.Payment) { p.ClaimID = "OTHER" },
		"2 replicas signed": func(p *client.Payment) { p.Certificate.Checkpoint = belowQuorum + remainingSignature },
		"0 replicas signed": func(p *client.Payment) {
			p.Certificate.Checkpoint = strings.Replace(p.Certificate.Checkpoint, "commit ", "commit 1", 1)
		},
		"is not a committee":           func(p *client.Payment) { p.Certificate.Checkpoint = "x" + p.Certificate.Checkpoint },
		"in epoch 0":                   func(p *client.Payment) { p.Certificate.Epochs = nil },
		"inclusion proof does not fit": func(p *client.Payment) { p.Certificate.InclusionProof = nil },
		"of the signed tree": func(p *client.Payment) {
			p.OwedCents, p.Certificate.Record = 9000, bytes.Replace(p.Certificate.Record, []byte(`"payout_cents":5000`), []byte(`"payout_cents":9000`), 1)
		},
	} {
		forged := latest
		forge(&forged)
		output, err := runOnPayments(forged)
		require.Error(t, err, output)
		require.Contains(t, output, expected)
	}
	require.Empty(t, f.queryRows("SELECT claim_id FROM payer.histories"))

	output, err := runOnPayments(latest, earlier)
	require.NoError(t, err, output)
	require.Equal(t, []string{"H000|5000"}, f.queryRows("SELECT claim_id, cents FROM payer.transfers"))
	output, err = f.runToEnd(f.GatewayURL, "--trial")
	require.Error(t, err)
	require.Contains(t, output, "the cluster is real")

	// A gateway omits the epochs, which a schema of an earlier release has no table for.
	f.queryRows("DROP TABLE payer.epochs; TRUNCATE payer.histories CASCADE; UPDATE payer.feed SET feed_cursor = ''")
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		output, err = f.runToEnd(f.GatewayURL)
		require.NoError(attempt, err, output)
		require.Equal(attempt, []string{"H000|5000|f"}, f.queryRows("SELECT claim_id, paid_cents, certificate ? 'epochs' FROM payer.histories"))
	}, time.Minute, 20*time.Millisecond)
	require.Equal(t, []string{"0|1", "0|2"}, f.queryRows("SELECT generation, epoch FROM payer.epochs ORDER BY epoch"))
}

func TestPayerKeepsATrialApart(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{})
	_, _, err := f.writeHistory(0, 5000)
	require.NoError(t, err)
	output, err := f.runToEnd(f.GatewayURL)
	require.Error(t, err)
	require.Contains(t, output, "the cluster is simulated")
	f.waitForRows("SELECT claim_id, sum(cents) FROM payer_trial.transfers GROUP BY claim_id", []string{"H000|5000"}, "--trial")
	require.Empty(t, f.queryRows("SELECT nspname FROM pg_namespace WHERE nspname = 'payer'"))
}
