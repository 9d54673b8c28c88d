package main

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestPausedGatewayCommitsNoAmendmentOutOfOrder(t *testing.T) {
	selection.SkipUnlessSelected(t)
	running := testcluster.Start(t, testcluster.Options{})
	running.StopGateway()
	ports, err := portlease.Acquire(1)
	require.NoError(t, err)
	defer ports.Release()
	process := newProcess(t, "gateway", running.Gateway.Directory, "--listen", ports.GetAddress(0))
	require.NoError(t, process.Start())
	defer func() { _, _ = process.Process.Kill(), process.Wait() }()
	gatewayClient, original := api.NewClient("http://"+ports.GetAddress(0), running.Token), testcluster.NewClaim(0)
	defer gatewayClient.Close()
	require.Eventually(t, func() bool {
		_, err := gatewayClient.Decide(t.Context(), original)
		return err == nil
	}, processTimeout, 50*time.Millisecond)

	const amendmentCount = 8
	sequences, submitErrors := make([]uint64, amendmentCount), make([]error, amendmentCount)
	decideAmendment := func(index int) {
		amendment := *original
		amendment.ID = fmt.Sprint(original.ID, "~", index)
		result, err := gatewayClient.Decide(t.Context(), &amendment)
		if submitErrors[index] = err; err == nil {
			sequences[index] = result.Decision.Sequence
		}
	}
	require.NoError(t, process.Process.Signal(syscall.SIGSTOP))
	var requests sync.WaitGroup
	for index := range amendmentCount {
		requests.Go(func() { decideAmendment(index) })
		time.Sleep(400 * time.Millisecond)
	}
	require.NoError(t, process.Process.Signal(syscall.SIGCONT))
	requests.Wait()
	var acceptedSequences []uint64
	for index := range amendmentCount {
		if submitErrors[index] == nil {
			acceptedSequences = append(acceptedSequences, sequences[index])
		} else {
			require.ErrorIs(t, submitErrors[index], client.ErrUnavailable)
			decideAmendment(index)
			require.NoError(t, submitErrors[index])
		}
	}
	require.IsIncreasing(t, acceptedSequences)
}
