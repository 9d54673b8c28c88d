package node_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/internal/transport"
)

func dialFirstNode(t *testing.T, c *testcluster.Cluster, key ed25519.PrivateKey, options ...grpc.DialOption) rpc.ClientServiceClient {
	connection, err := transport.Dial(c.Nodes[0].ListenAddress, key, c.Nodes[0].Key.Public().(ed25519.PublicKey), options...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return rpc.NewClientServiceClient(connection)
}

func TestClientServiceRefusesInvalidCalls(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	service, ctx := dialFirstNode(t, c, c.Gateway.Key), t.Context()
	requireCode := func(expected codes.Code) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			require.Equal(t, expected, status.Code(err), "%v", err)
		}
	}
	lookup := &wire.LookupRequest{ClaimIds: []string{"A"}}
	requireCode(codes.OK)(service.Lookup(ctx, lookup))

	// The node would sign this vote as its own, which could be evidence against it.
	requireCode(codes.InvalidArgument)(service.Submit(ctx, &wire.Item{Kind: &wire.Item_Vote{Vote: &wire.Vote{Verdict: 1}}}))
	requireCode(codes.PermissionDenied)(service.Submit(ctx, &wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{}}}))
	foreign := &wire.SubmissionBatch{ClientKey: c.Nodes[1].Key.Public().(ed25519.PublicKey)}
	requireCode(codes.InvalidArgument)(service.Submit(ctx, &wire.Item{Kind: &wire.Item_Submissions{Submissions: foreign}}))
	oversized := &wire.SubmissionBatch{ClientKey: c.Gateway.Key.Public().(ed25519.PublicKey), Submissions: []*wire.Submission{{Claim: make([]byte, block.MaxItemBytes)}}}
	requireCode(codes.InvalidArgument)(service.Submit(ctx, &wire.Item{Kind: &wire.Item_Submissions{Submissions: oversized}}))
	_, err := service.Lookup(ctx, &wire.LookupRequest{ClaimIds: make([]string, 5000)})
	require.ErrorContains(t, err, "claim_ids: 4097 elements exceed the limit of 4096")
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	requireCode(codes.InvalidArgument)(service.GetRecords(ctx, &wire.RecordsRequest{}))
	requireCode(codes.NotFound)(service.GetRecords(ctx, &wire.RecordsRequest{Indexes: []uint64{1 << 63}}))
	requireCode(codes.NotFound)(service.GetAudit(ctx, &wire.AuditRequest{RecordIndex: 1 << 63}))
	requireCode(codes.InvalidArgument)(service.GetRationale(ctx, &wire.RationaleRequest{Author: 4, Digest: make([]byte, 32)}))

	// Like a client of format 1, this connection presents no genesis digest.
	stream, err := service.Watch(ctx, &wire.WatchRequest{})
	require.NoError(t, err)
	requireCode(codes.FailedPrecondition)(stream.Recv())

	requireCode(codes.PermissionDenied)(dialFirstNode(t, c, c.Nodes[1].Key).Lookup(ctx, lookup))
	_, unknownKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	requireCode(codes.Unavailable)(dialFirstNode(t, c, unknownKey).Lookup(ctx, lookup))
}

// A restarted node's disk may be old, so it must not answer until a quorum has brought it up to date.
func TestRestartedNodeRefusesReadsUntilItHasRecovered(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	for index := range c.Nodes {
		c.StopNode(index)
	}
	c.StartNode(0)
	c.StartNode(1)
	service, lookup := dialFirstNode(t, c, c.Gateway.Key), &wire.LookupRequest{ClaimIds: []string{"A"}}
	_, err := service.Lookup(t.Context(), lookup, grpc.WaitForReady(true))
	require.ErrorContains(t, err, "the node is recovering")

	c.StartNode(2)
	c.WaitUntilNodeReady(0)
	_, err = service.Lookup(t.Context(), lookup)
	require.NoError(t, err)
}

func TestRationaleIsNotFoundOnlyIfItsHoldersAnswer(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	c := testcluster.Start(t, testcluster.Options{})
	service, request := dialFirstNode(t, c, c.Gateway.Key), &wire.RationaleRequest{Author: 1, Segment: 1, Digest: make([]byte, 32)}
	_, err := service.GetRationale(t.Context(), request)
	require.Equal(t, codes.NotFound, status.Code(err), "%v", err)
	c.StopNode(2)
	c.StopNode(3)
	_, err = service.GetRationale(t.Context(), request)
	require.Equal(t, codes.Unavailable, status.Code(err), "%v", err)
}
