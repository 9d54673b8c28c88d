package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/testutil/costfuzz"
	"github.com/lorvane/quorate/verify"
)

// fixedReply answers every unary call with the same bytes.
type fixedReply struct {
	grpc.ClientConnInterface
	encoded []byte
}

func (r fixedReply) Invoke(_ context.Context, _ string, _, reply any, _ ...grpc.CallOption) error {
	_, err := wire.Decode(r.encoded, reply.(wire.Message))
	return err
}

// The same test in package rpc covers the replies that hold no further encoding.
func TestCostliestMessages(t *testing.T) {
	f := newFixture(t)
	c, ctx := f.newClient(clientKey, Options{}).committees[0], t.Context()
	for reply, readReply := range map[wire.Message]func(*node){
		&wire.HistoryState{}:   func(n *node) { _, _ = n.exchangeHistory(ctx, &wire.HistoryReport{}) },
		&wire.StatusResponse{}: func(n *node) { _, _ = readStatusReport(ctx, n) },
		&wire.AuditResponse{}:  func(n *node) { _, _ = n.readAuditBundle(ctx, verify.Result{}) },
		&wire.CertifiedRecords{}: func(n *node) {
			if response, err := n.getService().GetRecords(ctx, nil); err == nil {
				_, _ = n.verifyRecords(ctx, 0, response)
			}
		},
	} {
		costfuzz.CheckCorpus(t, reply, func(encoded []byte) costfuzz.Processing {
			n := newNode(c, 0)
			n.connection.Store(&connection{service: rpc.NewClientServiceClient(fixedReply{encoded: encoded})})
			return costfuzz.Processing{RunPrivately: func() { readReply(n) }}
		})
	}
}

func TestStatusReportOfAnotherTypeIsRefusedAlone(t *testing.T) {
	for _, report := range []string{`{"commit_index":10.5}`, `{"epoch":-1}`, `{"replicas":[{"standing":"x"}]}`, `{"time":"2027-01-01T00:00:00+24:00"}`} {
		_, err := decodeStatusReport([]byte(report))
		require.Error(t, err, report)
	}
}
