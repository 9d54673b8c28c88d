package deploy_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/selection"
)

// alertCase has the values of one series, in promtool's notation, with and without the alert's condition.
type alertCase struct {
	alert, series, faulty, healthy string
	// interval separates the samples. The alert must fire at firingTime, and not yet at silentTime.
	interval, silentTime, firingTime string
	// otherSeries holds the values of the further series that the alert reads.
	otherSeries map[string]string
}

var alertCases = []alertCase{
	{"NoQuorum", `quorate_committee_up`, "0x9", "0 1x9", "15s", "15s", "30s", nil},
	{"GatewayDown", `up{job="quorate-gateway"}`, "0x9", "0 1x9", "30s", "30s", "1m", nil},
	{"GatewayDown", `up{job="quorate-gateway"}`, "1 stale", "1x9", "30s", "1m", "90s", map[string]string{`up{job="quorate-node"}`: "1x9"}},
	{"GatewayDown", `up{job="quorate-gateway",instance="a"}`, "1 stale", "1 stale 1x9", "30s", "1m", "90s", map[string]string{`up{job="quorate-gateway",instance="b"}`: "1x9"}},
	// A remote write ends without a staleness marker, so the last sample counts for 5 minutes.
	{"GatewayDown", `up{job="quorate-gateway",instance="a"}`, "1", "1x9", "1m", "6m", "7m", map[string]string{`up{job="quorate-gateway",instance="b"}`: "1x9"}},
	{"GatewayDown", `up{job="quorate-gateway"}`, "1 stale", "1x99", "1m", "1m", "90m", map[string]string{`up{job="quorate-node"}`: "1x99"}},
	{"FaultBudgetSpent", `quorate_fault_budget_remaining`, "0x9", "1x9", "1m", "1m", "2m", nil},
	{"ReplicaExcluded", `quorate_replica_standing{standing="excluded"}`, "0 1", "0 0", "1m", "0m", "1m", nil},
	{"ReplicaAbstaining", `quorate_replica_standing{standing="abstaining"}`, "1x11", "0x11", "1m", "9m", "10m", nil},
	{"PaymentsAwaitReplica", `quorate_replica_awaited_claims`, "7x9", "0x9", "1m", "4m", "5m", map[string]string{`quorate_replica_voting`: "0x9"}},
	{"PaymentsAwaitReplica", `quorate_replica_voting`, "0x9", "0x3 1x9", "1m", "4m", "5m", map[string]string{`quorate_replica_awaited_claims`: "7x9"}},
	{"PaymentOverdue", `quorate_waiting_oldest_age_seconds`, "3600+60x9", "3600 0", "1m", "0m", "1m", nil},
	{"MarkedReplicaHoldsClaims", `quorate_replica_held_claims`, "7x9", "0x9", "1m", "4m", "5m", map[string]string{`quorate_replica_marked`: "1x9"}},
	{"MarkedReplicaHoldsClaims", `quorate_replica_marked`, "1x9", "0x9", "1m", "4m", "5m", map[string]string{`quorate_replica_held_claims`: "7x9"}},
	{"MarkedReplicaHoldsClaims", `quorate_replica_waiver{kind="dissent_waiver"}`, "0x9", "1x9", "1m", "4m", "5m", map[string]string{`quorate_replica_held_claims`: "7x9", `quorate_replica_marked`: "1x9"}},
	{"WaivedReplicaVotes", `quorate_replica_voting`, "1x31", "0x31", "1m", "29m", "30m", map[string]string{`quorate_replica_waiver{kind="waiver"}`: "1x31"}},
	{"WaivedReplicaVotes", `quorate_replica_waiver{kind="waiver"}`, "1x31", "0x31", "1m", "29m", "30m", map[string]string{`quorate_replica_voting`: "1x31"}},
	{"DissentStillWaived", `quorate_replica_waiver{kind="dissent_waiver"}`, "1x25", "1x22 0x3", "1h", "23h", "24h", nil},
	{"PayableShareLow", `quorate_gateway_decisions_total{outcome="abort"}`, "0+12x20", "0+11x20", "1m", "15m", "16m", map[string]string{`quorate_gateway_decisions_total{outcome="awaiting_ballots"}`: "0+100x20"}},
	{"FamilyDrifted", `quorate_family_baseline`, "0.16x11", "0.15x11", "1m", "9m", "10m", nil},
	{"PayableShareLow", `quorate_gateway_decisions_total{outcome="held"}`, "0+12x20", "0+11x20", "1m", "15m", "16m", map[string]string{`quorate_gateway_decisions_total{outcome="semantic_commit"}`: "0+100x20"}},
	{"ModelFailing", `quorate_votes_total{result="error"}`, "0+26x9", "0+24x9", "1m", "5m", "6m", map[string]string{`quorate_votes_total{result="answer"}`: "0+100x20"}},
	{"ModelUnavailable", `quorate_model_available`, "0x9", "0x3 1x9", "1m", "4m", "5m", nil},
	{"ModelBacklog", `quorate_model_late_ballots`, "101x31", "100x31", "1m", "29m", "30m", nil},
	{"NodeHalted", `quorate_halted`, "1x9", "1 0x9", "30s", "30s", "1m", nil},
	{"NodeNotReady", `quorate_ready`, "0x9", "0x3 1x9", "1m", "4m", "5m", nil},
	{"NodeNotReady", `up{job="quorate-node"}`, "0x9", "0x3 1x9", "1m", "4m", "5m", map[string]string{`up{job="quorate-gateway"}`: "1x9"}},
	{"ReplicaUnreachable", `quorate_replica_reachable{replica="3"}`, "0x9", "0x3 1x9", "1m", "4m", "5m", nil},
	{"RationalesLost", `quorate_lost_segments`, "0 1", "0 0", "1m", "0m", "1m", nil},
	{"RationalesLost", `quorate_lost_segments`, "5x99 6", "5x100", "1m", "99m", "100m", nil},
	{"RationalesAtRisk", `quorate_at_risk_segments`, "1x9", "1 0x9", "1m", "1m", "2m", nil},
	{"DiskFilling", `quorate_disk_available_ratio`, "0.14x9", "0.15x9", "1m", "4m", "5m", nil},
	{"EvictionBlocked", `quorate_eviction_blocked`, "1x31", "1x20 0x11", "1m", "29m", "30m", nil},
	{"ErasurePending", `quorate_pending_erasures`, "1x181", "1x70 0x111", "1m", "179m", "180m", nil},
	{"LegalHoldStopsRetention", `quorate_retention_headroom_seconds`, "Inf 2678399", "Inf 2678400", "1m", "0m", "1m", nil},
	{"PaymentsAwaitArchive", `quorate_committee_archived_size`, "5x9", "5 5 9x9", "30s", "30s", "1m", map[string]string{`quorate_committee_log_size`: "9x9", `quorate_committee_up`: "1x9"}},
	{"PaymentsAwaitArchive", `quorate_committee_archived_size`, "5x9", "9x3 0x5", "15s", "45s", "1m", map[string]string{`quorate_committee_log_size`: "9x9", `quorate_committee_up`: "1x9"}},
	{"BucketBehind", `quorate_archived_log_size{archive="a"}`, "5x12", "5x8 9x3", "1m", "9m", "10m", map[string]string{`quorate_certified_log_size`: "9x12", `quorate_archived_log_size{archive="b"}`: "9x12"}},
	{"BucketBehind", `quorate_archived_log_size{archive="a"}`, "5x12", "9x9 0 9x2", "1m", "9m", "10m", map[string]string{`quorate_certified_log_size`: "9x12", `quorate_archived_log_size{archive="b"}`: "9x12"}},
	{"BucketUnreadable", `quorate_bucket_readable`, "0x9", "0 1x9", "1m", "1m", "2m", nil},
	{"ArchivedClaimsBehind", `quorate_archiver_records{state="recent"}`, "5x9", "5 9x9", "1m", "2m", "3m", map[string]string{`quorate_archiver_records{state="checkpoint"}`: "9x9"}},
	{"ArchivedClaimsBehind", `quorate_archiver_records{state="recent"}`, "5x9", "9x2 0 9x9", "1m", "2m", "3m", map[string]string{`quorate_archiver_records{state="checkpoint"}`: "9x9"}},
	{"ArchiverDown", `up{job="quorate-archiver",instance="a"}`, "0x9", "0x3 1x9", "1m", "4m", "5m", map[string]string{`up{job="quorate-archiver",instance="b"}`: "1x9"}},
	{"ArchiverDown", `up{job="quorate-archiver",instance="a"}`, "1 stale", "1 stale _x2 1x9", "1m", "5m", "6m", map[string]string{`up{job="quorate-archiver",instance="b"}`: "1x9"}},
	{"ArchiverFailing", `quorate_archiver_errors_total`, "0+1x20", "0 1x20", "1m", "10m", "11m", nil},
	{"ArchivedClaimsLost", `quorate_archiver_errors_total{task="lost_evidence"}`, "0 9", "9 9", "1m", "0m", "1m", nil},
	{"ClockOffset", `quorate_clock_offset_seconds`, "-31x9", "30x9", "15s", "15s", "30s", nil},
	{"IncarnationConflict", `quorate_incarnation_conflicts_total`, "3 4", "3 0", "1m", "0m", "1m", nil},
	{"Overloaded", `quorate_vote_delay_seconds`, "2x9", "1x9", "1m", "1m", "2m", nil},
	{"Overloaded", `quorate_headroom`, "0x9", "0 1x9", "30s", "1m", "2m", nil},
	{"RequestsFailing", `quorate_gateway_requests_total{route="/v1/claims",code="503"}`, "0+6x9", "0+5x9", "1m", "2m", "3m", map[string]string{`quorate_gateway_requests_total{route="/v1/claims",code="499"}`: "0+100x20"}},
	{"IdentityProviderDown", `quorate_gateway_identity_provider_up`, "0x9", "0x3 1x9", "1m", "4m", "5m", nil},
	{"CertificateExpiring", `quorate_gateway_tls_certificate_expiry_timestamp_seconds`, "604830x9", "700000x9", "1m", "0m", "1m", nil},
	{"QueueItemOverdue", `quorate_queue_oldest_age_seconds`, "259200+60x9", "259200 0", "1m", "0m", "1m", nil},
	{"QueueGrowing", `quorate_queue_depth`, "0+5x50", "0+4x50", "1h", "40h", "49h", nil},
}

func listInputSeries(valuesBySeries map[string]string) (input []any) {
	for series, values := range valuesBySeries {
		input = append(input, map[string]string{"series": series, "values": values})
	}
	return input
}

func listAlertSamples(alerts ...string) (samples []any) {
	for _, alert := range alerts {
		samples = append(samples, map[string]any{"labels": fmt.Sprintf(`{alertname="Quorate%s"}`, alert), "value": 1})
	}
	return samples
}

func runRuleTests(t *testing.T, name, interval string, tests ...any) {
	rulesPath, err := filepath.Abs("alerts.yml")
	require.NoError(t, err)
	document, err := json.Marshal(map[string]any{"rule_files": []string{rulesPath}, "evaluation_interval": interval, "tests": tests})
	require.NoError(t, err)
	testPath := filepath.Join(t.TempDir(), "test.yml")
	require.NoError(t, os.WriteFile(testPath, document, 0o600))
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", testPath).CombinedOutput()
	assert.NoError(t, err, "%s: %s", name, output)
}

// buildUnitTest expects the alert to fire at firingTime if isFaulty is set, and no alert to fire otherwise.
func (c alertCase) buildUnitTest(isFaulty bool) map[string]any {
	values, expected := c.healthy, listAlertSamples()
	if isFaulty {
		values, expected = c.faulty, listAlertSamples(c.alert)
	}
	input := append(listInputSeries(c.otherSeries), listInputSeries(map[string]string{c.series: values})...)
	const firing = `count by (alertname) (ALERTS{alertstate="firing"})`
	return map[string]any{"interval": c.interval, "input_series": input, "promql_expr_test": []any{
		map[string]any{"expr": firing, "eval_time": c.silentTime},
		map[string]any{"expr": firing, "eval_time": c.firingTime, "exp_samples": expected},
	}}
}

func TestEachAlertFiresOnlyOnItsCondition(t *testing.T) {
	selection.SkipUnlessSelected(t)
	testedAlerts := map[string]bool{}
	for _, current := range alertCases {
		runRuleTests(t, current.alert, current.interval, current.buildUnitTest(true), current.buildUnitTest(false))
		testedAlerts[current.alert] = true
	}
	rules, err := os.ReadFile("alerts.yml")
	require.NoError(t, err)
	require.Len(t, regexp.MustCompile(`alert: Quorate`).FindAll(rules, -1), len(testedAlerts))
}

// Each outage also moves series that other alerts read.
func TestAnOutageFiresOnlyItsOwnAlerts(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for name, outage := range map[string]struct {
		series map[string]string
		alerts []string
	}{
		"provider": {map[string]string{`quorate_model_available`: "0x20", `quorate_ready`: "1x20", `quorate_headroom`: "0x20"}, []string{"ModelUnavailable"}},
		"halt": {map[string]string{
			`quorate_halted`: "1x20", `quorate_ready`: "0x20", `quorate_headroom`: "0x20", `quorate_certified_log_size`: "9x20", `quorate_archived_log_size{archive="a"}`: "0x20",
		}, []string{"NodeHalted", "NodeNotReady"}},
		"quorum": {map[string]string{
			`quorate_committee_up`: "0x20", `quorate_committee_log_size`: "9x20", `quorate_committee_archived_size`: "5x20", `quorate_ready`: "0x20", `quorate_vote_delay_seconds`: "60x20",
			`quorate_archiver_errors_total`: "0+9x20", `quorate_archiver_records{state="recent"}`: "5x20", `quorate_archiver_records{state="checkpoint"}`: "9x20",
		}, []string{"NoQuorum", "NodeNotReady"}},
		"the machine of one gateway and one archiver": {map[string]string{
			`up{job="quorate-gateway",instance="a"}`: "1x4 stale", `up{job="quorate-gateway",instance="b"}`: "1x20",
			`up{job="quorate-archiver",instance="a"}`: "1x4 stale", `up{job="quorate-archiver",instance="b"}`: "1x20",
			`quorate_committee_log_size`: "9+9x4 stale", `quorate_committee_archived_size`: "5+9x4 stale", `quorate_committee_up`: "1x4 stale",
		}, []string{"GatewayDown", "ArchiverDown"}},
		"a quorum that returns before its records are archived": {map[string]string{
			`quorate_committee_up`: "0x4 1x15", `quorate_committee_log_size`: "9x20", `quorate_committee_archived_size`: "5x5 9x14",
		}, []string{"NoQuorum"}},
		"one node's link to the bucket": {map[string]string{
			`quorate_bucket_readable{archive="a"}`: "0x20", `quorate_archived_log_size{archive="a"}`: "5x20", `quorate_certified_log_size`: "9x20", `quorate_ready`: "1x20",
			`quorate_committee_log_size`: "9x20", `quorate_committee_archived_size`: "9x20",
		}, []string{"BucketUnreadable"}},
	} {
		runRuleTests(t, name, "1m", map[string]any{"interval": "1m", "input_series": listInputSeries(outage.series), "promql_expr_test": []any{map[string]any{
			"expr": `group by (alertname) (max_over_time(ALERTS{alertstate="firing"}[20m]))`, "eval_time": "20m", "exp_samples": listAlertSamples(outage.alerts...),
		}}})
	}
}

func TestAlertOnWaitingPaymentsNamesTheReplicaAndTheCommand(t *testing.T) {
	selection.SkipUnlessSelected(t)
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/annotations.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
