package adversary

import (
	"context"

	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/transport"
)

// installHooks adds b to hooks, around the behaviors that are already there.
func (b behavior) installHooks(hooks *node.Hooks, isActive func() bool) {
	if b.send != nil {
		hooks.WrapSender = chainWrappers(hooks.WrapSender, func(next transport.Sender) transport.Sender {
			return switchedSender{next, b, isActive}
		})
	}
	if b.receive != nil {
		hooks.WrapReceiver = chainWrappers(hooks.WrapReceiver, func(next node.Receiver) node.Receiver {
			return func(peer int, messages []*wire.PeerMessage) {
				if isActive() {
					messages = b.receive(peer, messages)
				}
				next(peer, messages)
			}
		})
	}
	if b.disperser != nil {
		hooks.WrapDisperser = chainWrappers(hooks.WrapDisperser, func(next voter.Disperser) voter.Disperser {
			return switchedDisperser{next, b, isActive}
		})
	}
	if b.takeItems != nil {
		takeEarlier := hooks.TakeItems
		hooks.TakeItems = func() (items []*wire.Item) {
			if takeEarlier != nil {
				items = takeEarlier()
			}
			if isActive() {
				items = append(items, b.takeItems()...)
			}
			return items
		}
	}
	hooks.ServerOptions = append(hooks.ServerOptions,
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if b.intercept == nil || !isActive() {
				return handler(ctx, request)
			}
			return b.intercept(request, func() (any, error) { return handler(ctx, request) })
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			return handler(server, switchedStream{stream, b, isActive})
		}),
	)
}

func chainWrappers[T any](inner, outer func(T) T) func(T) T {
	if inner == nil {
		return outer
	}
	return func(wrapped T) T { return outer(inner(wrapped)) }
}

type switchedSender struct {
	next     transport.Sender
	behavior behavior
	isActive func() bool
}

func (s switchedSender) Send(peer int, message *wire.PeerMessage) {
	if s.isActive() {
		s.behavior.send(s.next, peer, message)
	} else {
		s.next.Send(peer, message)
	}
}

type switchedDisperser struct {
	next     voter.Disperser
	behavior behavior
	isActive func() bool
}

func (d switchedDisperser) Disperse(ctx context.Context, text []byte) (codec.Locator, error) {
	if d.isActive() {
		return d.behavior.disperser.Disperse(ctx, text)
	}
	return d.next.Disperse(ctx, text)
}

type switchedStream struct {
	grpc.ServerStream
	behavior behavior
	isActive func() bool
}

func (s switchedStream) SendMsg(message any) error {
	if s.behavior.reply != nil && s.isActive() {
		message = s.behavior.reply(message)
	}
	if err := s.ServerStream.SendMsg(message); err != nil || s.behavior.followReply == nil || !s.isActive() {
		return err
	}
	return s.behavior.followReply(s.ServerStream, message.(wire.Message))
}
