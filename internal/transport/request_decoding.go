package transport

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// DecodingRegistrar registers services whose unary methods answer a malformed or out-of-bounds request with
// InvalidArgument. gRPC reports every error of a codec as Internal. Server must come from NewServer.
type DecodingRegistrar struct{ Server *grpc.Server }

// RegisterService implements grpc.ServiceRegistrar.
func (r DecodingRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	wrapped := *description
	wrapped.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		wrapped.Methods[index].Handler = func(service any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(service, ctx, func(request any) error { return decodeRequest(receive, request.(wire.Message)) }, interceptor)
		}
	}
	r.Server.RegisterService(&wrapped, implementation)
}

func decodeRequest(receive func(any) error, request wire.Message) error {
	var encoded mem.Buffer
	if err := receive(&encoded); err != nil {
		return err
	}
	defer encoded.Free()
	if _, err := wire.Decode(encoded.ReadOnlyData(), request); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
}
