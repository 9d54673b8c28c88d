package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/storage"
)

// RunNode is node.Run for a node whose own data directory, or that of a peer, may be of format 1.
func RunNode(ctx context.Context, options node.Options) error {
	options.RegisterMigrationService = registerService
	err := node.Run(ctx, options)
	if !errors.Is(err, storage.ErrFormat1) {
		return err
	}
	config := new(*options.Config)
	logger := cmp.Or(options.Logger, slog.Default()).With("committee", config.Committee, "replica", config.Replica)
	config.ColdStartWait, err = Run(ctx, config, options.DataDirectory, logger)
	switch {
	case ctx.Err() != nil:
		return nil //nolint:nilerr // A shutdown interrupts the migration, and the next start resumes it.
	case err != nil:
		return storage.AddRepairInstruction(fmt.Errorf("migrate %s from format 1: %w", options.DataDirectory, err))
	}
	options.Config = config
	return node.Run(ctx, options)
}
