package rationale

import (
	"context"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/transport"
)

// shardServer authenticates each call, and passes it to dispersal or retrieval.
type shardServer struct {
	rpc.UnimplementedShardServiceServer
	service *Service
}

func (s shardServer) findCaller(ctx context.Context) (*transport.Link, error) {
	link, err := s.service.links.FindCaller(ctx)
	if err == nil && s.service.view.IsExcluded(link.Peer) {
		return nil, clusterview.ErrCallerExcluded
	}
	return link, err
}

func (s shardServer) StoreShards(stream rpc.ShardService_StoreShardsServer) error {
	link, err := s.findCaller(stream.Context())
	if err != nil {
		return err
	}
	return s.service.receiver.StoreShards(link, stream)
}

func (s shardServer) FetchShards(request *wire.FetchShardsRequest, stream rpc.ShardService_FetchShardsServer) error {
	link, err := s.findCaller(stream.Context())
	if err != nil {
		return err
	}
	return s.service.readServer.FetchShards(link.Peer, request, stream)
}

func (s shardServer) ListShards(ctx context.Context, request *wire.ListShardsRequest) (*wire.ListShardsResponse, error) {
	link, err := s.findCaller(ctx)
	if err != nil {
		return nil, err
	}
	return s.service.readServer.ListShards(ctx, link.Peer, request)
}
