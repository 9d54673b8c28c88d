package node_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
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
	"github.com/lorvane/quorate/internal/node/rationale"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/internal/transport"
)

const overloadTimeout = 2 * time.Minute

// blockedDisperser stands for a saturated disk: it stores nothing until unblocked is closed.
type blockedDisperser struct {
	voter.Disperser
	unblocked chan struct{}
}

func (d blockedDisperser) Disperse(ctx context.Context, text []byte) (rationale.Locator, error) {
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

func TestCongestedClusterRefusesEarlyAndDecidesWhatItAccepted(t *testing.T) {
	cluster, unblocked := startBlockedCluster(t, nil)
	ctx, cancel := context.WithTimeout(t.Context(), overloadTimeout)
	defer cancel()
	submitter := cluster.NewClient()

	enqueued, err := enqueueClaims(ctx, submitter, 0, 2000)
	require.NoError(t, err, "a burst of 2,000 is never refused at once")
	// On a slow machine, the first refusal is that of a held claim.
	var pendings []*client.Pending
	refusedIndex := -1
	for nextIndex := 0; refusedIndex < 0; {
		require.Less(t, nextIndex, 10_000, "the limit did not follow the vote rate")
		if nextIndex > 0 {
			time.Sleep(50 * time.Millisecond)
			if enqueued, err = enqueueClaims(ctx, submitter, nextIndex, nextIndex+50); err != nil {
				require.ErrorIs(t, err, client.ErrOverloaded)
				refusedIndex = nextIndex + len(enqueued)
			}
		}
		for _, pending := range enqueued {
			if err := pending.WaitAdmitted(); err != nil {
				require.ErrorIs(t, err, client.ErrOverloaded)
				refusedIndex = nextIndex
			} else {
				pendings = append(pendings, pending)
			}
			nextIndex++
		}
	}
	require.NotEmpty(t, pendings)
	refused := testcluster.NewClaim(refusedIndex)

	close(unblocked)
	for _, pending := range pendings {
		result, err := pending.Wait(ctx)
		require.NoError(t, err)
		require.Equal(t, claim.SemanticCommit, result.Decision.Outcome)
	}
	_, err = submitter.Get(ctx, refused.ID)
	require.ErrorIs(t, err, client.ErrNotFound)
	require.Eventually(t, func() bool {
		_, err = submitter.Decide(ctx, refused)
		return !errors.Is(err, client.ErrOverloaded)
	}, overloadTimeout, 50*time.Millisecond)
	require.NoError(t, err)
}

// constantModel shares one reply among all calls, so that a large backlog takes no memory.
type constantModel []byte

func (m constantModel) Ask(context.Context, model.Call) (model.Reply, error) {
	return model.Reply{Text: m}, nil
}

func dialAsGateway(t *testing.T, cluster *testcluster.Cluster) rpc.ClientServiceClient {
	membership, err := cluster.Config.NewMembership(0)
	require.NoError(t, err)
	return dialFirstNode(t, cluster, cluster.Gateway.Key, transport.WithGenesis(membership.GenesisDigest))
}

func TestFullNodeRefusesAClientThatIgnoresTheHeadroom(t *testing.T) {
	cluster, _ := startBlockedCluster(t, make(constantModel, rationale.MaxTextBytes))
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

func TestClusterRefusesClaimsThatWouldQueueForTheModel(t *testing.T) {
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
	submitter := testcluster.Start(t, testcluster.Options{Expiry: overloadTimeout, ConfigureNode: func(_ int, options *node.Options) {
		var err error
		options.Model, err = model.OpenReloadable(path, false)
		require.NoError(t, err)
	}}).NewClient()

	// The first admission proves that the client has received the headroom of a quorum.
	pendings, err := enqueueClaims(ctx, submitter, 0, 1)
	require.NoError(t, err)
	require.NoError(t, pendings[0].WaitAdmitted())
	more, err := enqueueClaims(ctx, submitter, 1, 100)
	require.ErrorIs(t, err, client.ErrOverloaded)

	close(unblocked)
	for _, pending := range append(pendings, more...) {
		result, err := pending.Wait(ctx)
		require.NoError(t, err)
		require.Equal(t, claim.SemanticCommit, result.Decision.Outcome)
	}
	require.Eventually(t, func() bool {
		_, err = submitter.Decide(ctx, testcluster.NewClaim(100))
		return !errors.Is(err, client.ErrOverloaded)
	}, overloadTimeout, 50*time.Millisecond)
	require.NoError(t, err)
}

// blockedModel replies to no call, so its node never proves more than the initial admission limit.
type blockedModel struct{ settings model.CallSettings }

func (m blockedModel) GetCallSettings() model.CallSettings { return m.settings }

func (blockedModel) Ask(ctx context.Context, _ model.Call) (model.Reply, error) {
	<-ctx.Done()
	return model.Reply{}, ctx.Err()
}

func TestSessionsShareTheProvenHeadroom(t *testing.T) {
	source := blockedModel{model.NewCallSettings(model.HighestMaxConcurrency)}
	source.settings.InitialAdmissionLimit = 120
	cluster, _ := startBlockedCluster(t, source)
	service := dialAsGateway(t, cluster)
	// The cluster's own client may or may not have connected to this node yet.
	for session := range uint32(4) {
		stream, err := service.Watch(t.Context(), &wire.WatchRequest{Session: uint64(session)})
		require.NoError(t, err)
		notification, err := stream.Recv()
		require.NoError(t, err)
		require.Contains(t, []uint32{120 / (session + 1), 120 / (session + 2)}, notification.GetProvenHeadroom())
	}
}
