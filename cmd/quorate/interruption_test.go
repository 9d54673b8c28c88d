package main

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSignalEndsACommandThatWaitsForInput(t *testing.T) {
	const clusterPath = "../../internal/migration/compatibility/testdata/v1-loaded/deployment/cluster.json"
	for _, arguments := range [][]string{
		{"verify", "-", "--cluster", clusterPath}, {"verify", "-", "--complete", "--cluster", clusterPath}, {"submit", "-", "--dry-run"},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		input, writer := io.Pipe()
		timeout := time.AfterFunc(time.Minute, func() { writer.Close() })
		command := newRootCommand()
		command.SetArgs(arguments)
		command.SetIn(input)
		require.ErrorIs(t, command.ExecuteContext(ctx), context.Canceled, arguments)
		timeout.Reset(0)
	}
}
