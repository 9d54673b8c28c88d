package main

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestVerifyAcceptsGatewayResponsesAndRejectsChanges(t *testing.T) {
	running := testcluster.Start(t, testcluster.Options{})
	subject := testcluster.NewClaim(0)
	_, err := api.NewClient(running.GatewayURL, running.Token).Decide(t.Context(), subject)
	require.NoError(t, err)
	runVerify := func(path string, input []byte) (string, error) {
		var output bytes.Buffer
		command := newRootCommand()
		command.SetArgs([]string{"verify", path, "--cluster", running.ClusterPath})
		command.SetIn(bytes.NewReader(input))
		command.SetOut(&output)
		err := command.Execute()
		return output.String(), err
	}

	claimPath := "/v1/claims/" + subject.ID
	for _, path := range []string{claimPath, claimPath + "/history", claimPath + "/audit", "/v1/decisions"} {
		request, err := http.NewRequest(http.MethodGet, running.GatewayURL+path, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+running.Token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())

		filePath := filepath.Join(t.TempDir(), "twice.jsonl")
		require.NoError(t, os.WriteFile(filePath, bytes.Repeat(body, 2), 0o600))
		output, err := runVerify(filePath, nil)
		require.NoError(t, err, path)
		require.Equal(t, 2, strings.Count(output, "claim "+subject.ID+", attempt 1: semantic_commit"), output)
		require.Contains(t, output, "SIMULATED")

		_, err = runVerify("-", bytes.Replace(body, []byte(`,"simulated":true`), nil, 1))
		require.ErrorContains(t, err, "decision.simulated differs from the certified record", path)
	}
	_, err = runVerify(filepath.Join(t.TempDir(), "missing.json"), nil)
	require.ErrorIs(t, err, os.ErrNotExist)
}
