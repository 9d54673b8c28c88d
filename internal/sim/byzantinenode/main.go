// Command byzantinenode runs a node that calls the endpoint in its model.json, and has the adversary behaviors of a
// scenario. `quorate node` runs no scenario on a cluster with real models, and only such a cluster owes payments.
// scripts/check-promises.sh uses this command, and no release contains it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/localcluster/launch"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/sim/adversary"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
)

func main() {
	if err := runNode(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runNode(arguments []string) error {
	if len(arguments) != 2 {
		return errors.New("usage: byzantinenode DIR/node-N SCENARIO")
	}
	config, err := deployment.LoadNode(arguments[0])
	if err != nil {
		return err
	}
	s, err := scenario.Load(arguments[1])
	if err != nil {
		return err
	}
	options, err := node.LoadOptions(config)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	options.Hooks = adversary.NewHooks(s, config, simmodel.NewSampler(s), launch.NewClock(ctx, ""))
	node.ConfigureRuntime()
	return node.Run(ctx, options)
}
