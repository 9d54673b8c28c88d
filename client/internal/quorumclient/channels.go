package quorumclient

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/rpc"
)

// channelPair sends the calls with large replies over a connection of their own. On a slow link such a
// reply fills the socket's buffer for seconds, and the notifications and quorum reads behind it would time out.
type channelPair struct {
	*grpc.ClientConn
	bulk *grpc.ClientConn
}

// Invoke uses bulk only for replies that the client verifies by itself. The others depend on
// node.hasConfirmedLog, which follows the connection of the Watch stream.
func (p channelPair) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	switch method {
	case rpc.ClientService_ReadLog_FullMethodName, rpc.ClientService_GetRecords_FullMethodName,
		rpc.ClientService_GetAudit_FullMethodName, rpc.ClientService_GetCompactAudits_FullMethodName, rpc.ClientService_GetRationale_FullMethodName,
		rpc.ClientService_GetSegments_FullMethodName:
		return p.bulk.Invoke(ctx, method, request, reply, options...)
	default:
		return p.ClientConn.Invoke(ctx, method, request, reply, options...)
	}
}

var errNotConnected = status.Error(codes.Unavailable, "the client has no connection to the replica")

// closedChannel fails every call.
type closedChannel struct{}

func (closedChannel) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return errNotConnected
}

func (closedChannel) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errNotConnected
}
