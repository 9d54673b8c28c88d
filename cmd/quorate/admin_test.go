package main

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestReplicaSuffixNamesReplicaZero(t *testing.T) {
	require.Equal(t, " for replica 0", formatReplicaSuffix(record.AdminCommand{Action: record.ActionAddWaiver}))
	require.Empty(t, formatReplicaSuffix(record.AdminCommand{Action: record.ActionSetPolicy}))
}

func TestUnchangedCommitteeIsLoggedOnce(t *testing.T) {
	var output strings.Builder
	logUnchangedCommittees(slog.New(slog.NewTextHandler(&output, nil)), []admin.Outcome{
		{Committee: 0}, {Committee: 0},
		{Committee: 1, IsProposed: true}, {Committee: 1, IsProposed: true}, {Committee: 1},
		{Committee: 2}, {Committee: 2, Event: &verify.Event{}},
	})
	require.Regexp(t, `^.*no change is needed" committee=0\n.*the proposal needs .* committee=1\n$`, output.String())
}

func TestAddedReplicaTakesTheTemperatureOfItsModelFile(t *testing.T) {
	buildSettings := func(members string) []byte {
		return []byte(`{"version":1,"base_url":"http://127.0.0.1:1/v1","model":"m","prompt_version":"v1"` + members + `}`)
	}
	for _, test := range []struct {
		settings  []byte
		flagValue float64
		isFlagSet bool
		expected  float64
	}{
		{nil, 0.2, false, 0.2},
		{buildSettings(`,"temperature":0.7`), 0.2, false, 0.7},
		{buildSettings(`,"temperature":0.7`), 0.7, true, 0.7},
		{buildSettings(`,"temperature":0`), 0.2, false, 0},
		{buildSettings(""), 0.2, false, 1},
		{buildSettings(""), 0.6, true, 0.6},
	} {
		temperature, err := selectTemperature(test.settings, test.flagValue, test.isFlagSet)
		require.NoError(t, err)
		require.InDelta(t, test.expected, temperature, 0, "%s", test.settings)
	}
	_, err := selectTemperature(buildSettings(`,"temperature":0.7`), 0.2, true)
	require.ErrorContains(t, err, "--temperature is 0.2, but the --model file has temperature 0.7")
}
