package leader

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/transport"
)

// RunNode runs node.Run over SmartBFT until ctx ends. Of options.Hooks it keeps those of the
// voter, because the others rewrite DAG messages. stall may be nil.
func RunNode(ctx context.Context, options node.Options, settings Settings, stall *Stall) error {
	config := options.Config
	membership, err := config.Cluster.NewMembership(config.Committee)
	if err != nil {
		return err
	}
	o := newOrderer(membership, config.Replica, config.Key, settings, stall)
	options.Hooks = node.Hooks{
		WrapEvaluator: options.Hooks.WrapEvaluator, WrapDisperser: options.Hooks.WrapDisperser, WrapReceiver: o.wrapReceiver,
		WrapSender: func(sender transport.Sender) transport.Sender {
			o.sender = sender
			return sender
		},
	}
	options.OpenReplica = func(config replica.Config, store kv.LoggedStore) (node.Replica, error) {
		wake := func() { config.Wake(replica.ExecutorStage) }
		if err := o.openConsensus(filepath.Join(options.DataDirectory, "wal"), store, wake, slog.With("replica", o.self)); err != nil {
			return nil, err
		}
		return openExecutor(config, store, o)
	}

	// SmartBFT writes to the node's store, so it must stop before the node closes that.
	nodeContext, stopNode := context.WithCancel(context.WithoutCancel(ctx))
	defer stopNode()
	ordererResult := make(chan error, 1)
	go func() {
		ordererResult <- o.runConsensus(ctx)
		stopNode()
	}()
	if err := node.Run(nodeContext, options); err != nil {
		return err
	}
	return errors.Join(<-ordererResult, o.log.Close())
}
