package node_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/internal/transport"
)

const overloadTimeout = 2 * time.Minute

// blockedDisperser stands for a saturated disk: it stores nothing until unblocked is closed.
type blockedDisperser struct {
	voter.Disperser
	unblocked chan struct{}
}

func (d blockedDisperser) Disperse(ctx context.Context, text []byte) (codec.Locator, error) {
	select {
	case <-d.unblocked:
	case <-ctx.Done():
	}
	return d.Disperser.Disperse(ctx, text)
}

// startBlockedCluster replaces the simulated model if source is not nil.
func startBlockedCluster(t *testing.T, source model.Model) (cluster *testcluster.Cluster, unblocked chan struct{}) {
	unblocked = make(chan struct{})
	return testcluster.Start(t, testcluster.Options{Expiry: overloadTimeout, ConfigureNode: func(_ int, options *node.Options) {
		options.Hooks.MaxAdmissionWait = overloadTimeout
		options.Hooks.WrapDisperser = func(inner voter.Disperser) voter.Disperser { return blockedDisperser{inner, unblocked} }
		if source != nil {
			options.Model = source
		}
	}}), unblocked
}

func enqueueClaims(ctx context.Context, submitter *client.Client, first, end int) (pendings []*client.Pending, err error) {
	for index := first; index < end && err == nil; index++ {
		var pending *client.Pending
		if pending, err = submitter.Enqueue(ctx, testcluster.NewClaim(index)); err == nil {
			pendings = append(pendings, pending)
		}
	}
	return pendings, err
}

// gatedModel denies each claim once it is closed.
type gatedModel chan struct{}

func (gate gatedModel) Ask(ctx context.Context, _ model.Call) (model.Reply, error) {
	select {
	case <-gate:
	case <-ctx.Done():
	}
	return model.Reply{Text: []byte(`{"verdict":"deny","reason_codes":["EXCLUDED_PERIL"]}`)}, ctx.Err()
}

func TestCongestedClusterAdmitsABurstAndKeepsTheExcessWaiting(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	gate := make(gatedModel)
	cluster, unblocked := startBlockedCluster(t, gate)
	ctx, cancel := context.WithTimeout(t.Context(), overloadTimeout)
	defer cancel()
	submitter := cluster.NewClient()

	// The nodes get the whole burst at once. Each client's part fits its smallest send window, because a client
	// refuses the excess that a starved machine cannot order within seconds.
	const partSize, burstSize = 250, 2250
	var (
		senders  []*client.Client
		pendings []*client.Pending
	)
	for range burstSize / partSize {
		senders = append(senders, cluster.NewClient())
	}
	for index, sender := range senders {
		part, err := enqueueClaims(ctx, sender, index*partSize, (index+1)*partSize)
		require.NoError(t, err)
		pendings = append(pendings, part...)
	}
	for _, pending := range pendings {
		require.NoError(t, pending.WaitAdmitted(), "a burst of 2,000 is never refused")
	}
	// No vote is executed, so the nodes lose their capacity.
	close(gate)
	waitUntilVotesQueue(t, cluster)
	more, err := enqueueClaims(ctx, submitter, burstSize, burstSize+100)
	require.NoError(t, err)
	pendings = append(pendings, more...)
	waitForWaitingClaims(t, cluster, 100)

	close(unblocked)
	for _, pending := range pendings {
		result, err := pending.Wait(ctx)
		require.NoError(t, err)
		require.Equal(t, claim.SemanticCommit, result.Decision.Outcome)
	}
}

func TestRefusedClaimIsNotAdmittedOnceTheCongestionEnds(t *testing.T) {
	selection.SkipUnlessSelected(t)
	unblocked := make(chan struct{})
	cluster := testcluster.Start(t, testcluster.Options{ConfigureNode: func(_ int, options *node.Options) {
		options.Hooks.WrapDisperser = func(inner voter.Disperser) voter.Disperser { return blockedDisperser{inner, unblocked} }
	}})
	submitter := cluster.NewClient()
	ctx, cancel := context.WithTimeout(t.Context(), overloadTimeout)
	defer cancel()

	// The nodes reject the claims beyond their capacity at the timeout of the admission queue.
	const claimCount = 1000
	_, err := submitter.Enqueue(ctx, testcluster.NewClaim(claimCount))
	require.NoError(t, err)
	waitUntilVotesQueue(t, cluster)
	pendings, err := enqueueClaims(ctx, submitter, 0, claimCount)
	require.NoError(t, err)
	var (
		admitted       []*client.Pending
		refusedIndexes []int
	)
	for index, pending := range pendings {
		if err := pending.WaitAdmitted(); err != nil {
			require.ErrorIs(t, err, client.ErrOverloaded)
			refusedIndexes = append(refusedIndexes, index)
		} else {
			admitted = append(admitted, pending)
		}
	}
	require.NotEmpty(t, admitted)
	require.Greater(t, len(refusedIndexes), 1)

	close(unblocked)
	for _, pending := range admitted {
		_, err := pending.Wait(ctx)
		require.NoError(t, err)
	}
	// The queue is in order, so no other claim can be admitted after this one.
	require.Eventually(t, func() bool {
		_, err = submitter.Decide(ctx, testcluster.NewClaim(refusedIndexes[0]))
		return !errors.Is(err, client.ErrOverloaded)
	}, overloadTimeout, 50*time.Millisecond)
	require.NoError(t, err)
	for _, index := range refusedIndexes[1:] {
		_, err := submitter.Get(ctx, testcluster.NewClaim(index).ID)
		require.ErrorIs(t, err, client.ErrNotFound)
	}
}

func waitUntilVotesQueue(t *testing.T, cluster *testcluster.Cluster) {
	loaded := &loadedCluster{Cluster: cluster, t: t}
	for index := range cluster.Nodes {
		require.Eventually(t, func() bool { return loaded.readMetric(index, "quorate_vote_delay_seconds") > 4 }, overloadTimeout, 100*time.Millisecond)
	}
}

func waitForWaitingClaims(t *testing.T, cluster *testcluster.Cluster, expectedCount int) {
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + cluster.Nodes[0].MetricsAddress + "/metrics")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return bytes.Contains(body, fmt.Appendf(nil, "\nquorate_waiting_claims %d\n", expectedCount))
	}, overloadTimeout, 50*time.Millisecond)
}

// constantModel shares one reply among all calls, so that a large backlog takes no memory.
type constantModel []byte

func (m constantModel) Ask(_ context.Context, call model.Call) (model.Reply, error) {
	if call.Claim == model.ProbeClaim {
		return model.Reply{Text: []byte(`{"verdict":"deny","reason_codes":["EXCLUDED_PERIL"]}`)}, nil
	}
	return model.Reply{Text: m}, nil
}

func dialAsGateway(t *testing.T, cluster *testcluster.Cluster) rpc.ClientServiceClient {
	membership, err := cluster.Config.NewMembership(0)
	require.NoError(t, err)
	return dialFirstNode(t, cluster, cluster.Gateway.Key, transport.WithGenesis(membership.GenesisDigest))
}

func TestFullNodeRefusesAClientThatIgnoresTheHeadroom(t *testing.T) {
	cluster, _ := startBlockedCluster(t, make(constantModel, 4<<20))
	ctx, cancel := context.WithTimeout(t.Context(), overloadTimeout)
	defer cancel()
	service := dialAsGateway(t, cluster)
	submitBatch := func() codes.Code {
		batch := &wire.SubmissionBatch{ClientKey: cluster.Gateway.Key.Public().(ed25519.PublicKey), BatchNumber: 1}
		_, err := service.Submit(ctx, &wire.Item{Kind: &wire.Item_Submissions{Submissions: batch}})
		return status.Code(err)
	}
	require.Equal(t, codes.OK, submitBatch())

	_, err := enqueueClaims(ctx, cluster.NewClient(), 0, 50)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return submitBatch() == codes.ResourceExhausted }, overloadTimeout, 20*time.Millisecond)
}

func TestClaimsThatWouldQueueForTheModelWaitAndAreUnknownToReads(t *testing.T) {
	const maxConcurrency = 3
	ctx, cancel := context.WithTimeout(t.Context(), overloadTimeout)
	defer cancel()
	unblocked := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		select {
		case <-unblocked:
		case <-ctx.Done():
		}
		writer.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(writer, `{"choices":[{"finish_reason":"stop","message":{"content":%q}}]}`, `{"verdict":"deny","reason_codes":["EXCLUDED_PERIL"]}`)
	}))
	t.Cleanup(server.Close)
	path := filepath.Join(t.TempDir(), "model.json")
	settings := fmt.Appendf(nil, `{"version":1,"base_url":%q,"model":"m","prompt_version":"v1","max_concurrency":%d}`, server.URL, maxConcurrency)
	require.NoError(t, os.WriteFile(path, settings, 0o600))
	cluster := testcluster.Start(t, testcluster.Options{Expiry: overloadTimeout, ConfigureNode: func(_ int, options *node.Options) {
		options.Hooks.MaxAdmissionWait = overloadTimeout
		var err error
		options.Model, err = model.OpenReloadable(path, false)
		require.NoError(t, err)
	}})
	submitter := cluster.NewClient()

	// Each slot has one call, and a queue of at most two.
	const waitingCount, claimCount = 3, 3*maxConcurrency + 3
	pendings, err := enqueueClaims(ctx, submitter, 0, claimCount)
	require.NoError(t, err)
	waitForWaitingClaims(t, cluster, waitingCount)
	require.Eventually(t, func() bool {
		unknownCount := 0
		for index := range claimCount {
			if _, err := submitter.Get(ctx, testcluster.NewClaim(index).ID); errors.Is(err, client.ErrNotFound) {
				unknownCount++
			}
		}
		return unknownCount == waitingCount
	}, 30*time.Second, 50*time.Millisecond)

	close(unblocked)
	for _, pending := range pendings {
		result, err := pending.Wait(ctx)
		require.NoError(t, err)
		require.Equal(t, claim.SemanticCommit, result.Decision.Outcome)
	}
}
