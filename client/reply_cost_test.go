package client

import (
	"context"
	"testing"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/costfuzz"
	"github.com/lorvane/quorate/verify"
)

type fixedReplyKey struct{}

// returnFixedReply is an interceptor that answers a call with the bytes that its context holds, if it holds any.
func returnFixedReply(
	ctx context.Context, method string, request, reply any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	encoded, isFixed := ctx.Value(fixedReplyKey{}).([]byte)
	if !isFixed {
		return invoke(ctx, method, request, reply, channel, options...)
	}
	_, err := wire.Decode(encoded, reply.(wire.Message))
	return err
}

// The same test in package rpc covers the replies that hold no further encoding.
func TestCostliestMessages(t *testing.T) {
	f := newFixture(t)
	n := f.newClient(clientKey, Options{}, grpc.WithChainUnaryInterceptor(returnFixedReply)).committees[0].GetVoters().Nodes[0]
	for reply, readReply := range map[wire.Message]func(context.Context){
		&wire.HistoryState{}:   func(ctx context.Context) { _, _ = n.ExchangeHistory(ctx, &wire.HistoryReport{}) },
		&wire.StatusResponse{}: func(ctx context.Context) { _, _, _ = readStatusReport(ctx, n) },
		&wire.AuditResponse{}:  func(ctx context.Context) { _, _ = readAuditBundle(ctx, n, verify.Result{}, &wire.AuditRequest{}) },
		&wire.CertifiedRecords{}: func(ctx context.Context) {
			if response, err := n.GetService().GetRecords(ctx, nil); err == nil {
				_, _ = n.VerifyRecords(ctx, 0, response)
			}
		},
	} {
		costfuzz.CheckCorpus(t, reply, func(encoded []byte) costfuzz.Processing {
			ctx := context.WithValue(t.Context(), fixedReplyKey{}, encoded)
			return costfuzz.Processing{RunPrivately: func() { readReply(ctx) }}
		})
	}
}
