package main

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func TestTokenCommands(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	running := testcluster.Start(t, testcluster.Options{})
	running.StopGateway()
	runCommand := func(arguments string) (string, error) {
		return executeCommandLine(t, "", append(strings.Fields("token "+arguments), "--directory", running.Gateway.Directory)...)
	}
	requireOutput := func(arguments string) string {
		output, err := runCommand(arguments)
		require.NoError(t, err, arguments)
		return strings.TrimSpace(output)
	}
	for flags, expectedError := range map[string]string{
		"--max-payout -1": "expected an amount", "--max-payout 1.234": "expected an amount", "--max-payout=": "expected an amount",
		"--expires tomorrow": "expected a time", "--expires 0001-01-01": "expected a time", "--expires 2001-01-01": "is in the past", "--expires 0s": "is in the past",
	} {
		_, err := runCommand("add ada --scope resolve " + flags)
		require.ErrorContains(t, err, expectedError, flags)
	}
	requireOutput("add ada --scope resolve --max-payout $5,000.25 --expires 2999-06-30")
	requireOutput("add ada --scope resolve --rotate")
	requireOutput("add denier --scope resolve --max-payout 0")
	require.Regexp(t, `ada .* \$5,000.25 +2999-06-30T00:00:00Z\nada .* \$5,000.25 +2\d+-\S+Z\ndenier .* \$0.00`, requireOutput("list"))

	synctest.Test(t, func(t *testing.T) {
		store, err := deployment.OpenTokenStore(running.Gateway.Directory)
		require.NoError(t, err)
		secret := requireOutput("add temporary --scope read --expires 1h")
		time.Sleep(time.Hour - time.Second)
		_, err = store.FindToken(secret)
		require.NoError(t, err)
		time.Sleep(time.Second)
		_, err = store.FindToken(secret)
		require.ErrorIs(t, err, deployment.ErrExpiredToken)
	})

	// The command certifies the revocation although its gateway is stopped.
	require.Equal(t, "revoked tokens named ada: 2", requireOutput("revoke ada"))
	revocations, err := running.NewClient().ReadRevocations(t.Context(), 0)
	require.NoError(t, err)
	require.Len(t, revocations, 2)

	for index := range running.Nodes {
		running.StopNode(index)
	}
	_, err = runCommand("revoke denier")
	require.ErrorContains(t, err, "not yet certified")
	require.NotContains(t, requireOutput("list"), "denier")
}

func TestRepeatedRevocationCertifiesTheTombstonesOfAFailedOne(t *testing.T) {
	selection.SkipUnlessSelected(t)
	running := testcluster.Start(t, testcluster.Options{})
	running.StopGateway()
	reader := running.NewClient()
	store, err := deployment.OpenTokenStore(running.Gateway.Directory)
	require.NoError(t, err)
	for index, name := range []string{"plain", "rotated", "rotated"} {
		_, err := store.AddToken(deployment.Token{Name: name, Scopes: []deployment.Scope{deployment.ScopeRead}}, index == 2)
		require.NoError(t, err)
	}
	for _, arguments := range [][]string{{"default"}, {"rotated", "--keep-newest"}, {"plain"}} {
		// This is all that a command does while the nodes are unreachable.
		uncertified, err := store.RevokeTokens(arguments[0], len(arguments) > 1)
		require.NoError(t, err)
		_, err = executeCommandLine(t, "", append([]string{"token", "revoke", "--directory", running.Gateway.Directory}, arguments...)...)
		require.NoError(t, err, arguments)
		certified, err := reader.ReadRevocations(t.Context(), 0)
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(certified, func(r record.Revocation) bool { return r.TokenDigest == uncertified[0].Digest }), arguments)
	}
	_, err = executeCommandLine(t, "", "token", "revoke", "--directory", running.Gateway.Directory, "misspelled")
	require.ErrorIs(t, err, deployment.ErrUnknownToken)
}

func TestRevocationFailsIfTheNameHasOnlyCertifiedTombstones(t *testing.T) {
	selection.SkipUnlessSelected(t)
	running := testcluster.Start(t, testcluster.Options{})
	_, err := executeCommandLine(t, "", "token", "add", "ada", "--scope", "read", "--directory", running.Gateway.Directory)
	require.NoError(t, err)
	for _, expectedErr := range []error{nil, deployment.ErrUnknownToken} {
		_, err = executeCommandLine(t, "", "token", "revoke", "ada", "--directory", running.Gateway.Directory)
		require.ErrorIs(t, err, expectedErr)
	}
	require.ErrorContains(t, err, "earlier revocations are certified")
}
