package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryKindRoundTripsExactly(t *testing.T) {
	const digest = `"0000000000000000000000000000000000000000000000000000000000000000"`
	for kind, encoded := range map[string]string{
		KindDecision: `{"kind":"decision","claim_id":"A","attempt":1,"sequence":1,"outcome":"semantic_commit","verdict":"deny","payout_cents":0,` +
			`"reason_codes":["X"],"supporters":[0,1,2],"claim_digest":` + digest + `,"votes_digest":` + digest + `,"policy_digest":` + digest + `}`,
		KindRecalibration: `{"kind":"recalibration","family":"a","baseline":0.25,"previous_baseline":0.03,"prompt_version":"v2","cause":"prompt_version"}`,
		KindStanding:      `{"kind":"standing","replica":0,"standing":"abstaining","reason":"text"}`,
		KindExclusion:     `{"kind":"exclusion","replica":6,"evidence":{"version":1,"kind":"failed_check","replica":6}}`,
		KindAdmin:         `{"kind":"admin","command":{"sequence":1,"action":"set_policy","policy":{"version":1}},"applied":false,"error":"text"}`,
		KindEpoch:         `{"kind":"epoch","epoch":1,"replica":0,"verifier_key":"key","address":"host:1"}`,
		KindRules:         `{"kind":"rules","version":2,"time":"2027-01-04T09:30:00.25Z"}`,
	} {
		entry, err := Decode([]byte(encoded))
		require.NoError(t, err)
		require.Equal(t, kind, entry.Kind)
		require.Equal(t, encoded, string(Encode(entry)))
	}
}

func TestDecodeRejectsUnknownKindsAndMembers(t *testing.T) {
	for encoded, expected := range map[string]string{
		`{"kind":"other"}`:                `kind "other" is unknown`,
		`{"claim_id":"A"}`:                `kind "" is unknown`,
		`{"kind":"decision","epoch":1}`:   `unknown object member name "epoch"`,
		`{"kind":"epoch","claim_id":"A"}`: `unknown object member name "claim_id"`,
		`{"kind":"epoch","kind":"admin"}`: "duplicate",
	} {
		_, err := Decode([]byte(encoded))
		require.ErrorContains(t, err, expected)
	}
}

func TestEncodeReplacesInvalidUTF8(t *testing.T) {
	entry, err := Decode(Encode(Entry{Recalibration: &Recalibration{PromptVersion: "v\xff"}}))
	require.NoError(t, err)
	require.Equal(t, "v\ufffd", entry.Recalibration.PromptVersion)
}

func TestFaultBudgetCountsEachReplicaOnce(t *testing.T) {
	replicas := []ReplicaStatus{{Standing: Excluded}, {Standing: Abstaining}, {Standing: Abstaining, Responsive: true, ModelAvailable: true}, {Responsive: true, ModelAvailable: true}}
	require.Equal(t, FaultBudget{Limit: 1, Excluded: 1, Unresponsive: 1, Abstaining: 1, Remaining: -2}, NewFaultBudget(replicas))
}
