package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestArchiveVerifyAcceptsACommitteeWithoutARecord(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	directory := t.TempDir()
	c := testcluster.Start(t, testcluster.Options{
		NodeCount:         4,
		ConfigureScenario: func(s *scenario.Scenario) { s.Committees = 2 },
		ConfigureCluster:  func(config *cluster.Config) { config.Archives = []string{"file://" + directory} },
	})
	ctx, cancel := context.WithCancel(t.Context())
	service := c.NewClient()
	var running sync.WaitGroup
	running.Go(func() {
		archiver.Run(ctx, archiver.Options{Config: c.Config, Source: service, Logger: slog.New(slog.DiscardHandler)})
	})
	stopArchiver := func() { cancel(); running.Wait() }
	defer stopArchiver()
	subject := testcluster.NewClaim(0)
	_, err := service.Decide(t.Context(), subject)
	require.NoError(t, err)
	arguments := []string{"archive", "verify", "--archive", "file://" + directory, "--cluster", c.ClusterPath}
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		stdout, stderr, exitCode := runProcess(t, arguments...)
		assert.Zero(attempt, exitCode, stderr)
		assert.Contains(attempt, stdout, "no record is archived yet")
		assert.Contains(attempt, stdout, "records are intact")
	}, 2*time.Minute, 200*time.Millisecond)
	stopArchiver()

	emptyDirectory := filepath.Join(directory, fmt.Sprintf("committee-%d", 1-c.Config.FindCommittee(subject.ID)))
	requireFailure := func(description string) {
		_, stderr, exitCode := runProcess(t, arguments...)
		require.NotZero(t, exitCode, description)
		require.Contains(t, stderr, "the object is missing", description)
	}
	for _, key := range []string{"generation-0/" + archive.BackfillName, "evidence/000.json"} {
		objectPath := filepath.Join(emptyDirectory, key)
		require.NoError(t, os.MkdirAll(filepath.Dir(objectPath), 0o700))
		require.NoError(t, os.WriteFile(objectPath, []byte("{}"), 0o600))
		requireFailure(key + " shows that the committee has lost its checkpoint")
		require.NoError(t, os.Remove(objectPath))
	}
	require.NoError(t, os.RemoveAll(emptyDirectory))
	requireFailure("the committee has lost its manifest")
}
