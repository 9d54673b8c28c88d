package node

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStorageErrorDuringAStopIsReported(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(assert.AnError)
	require.NoError(t, ignoreAfterStop(ctx, context.Cause(ctx)))
	require.NoError(t, ignoreAfterStop(ctx, fmt.Errorf("verify the archive: %w", ctx.Err())))
	require.ErrorIs(t, ignoreAfterStop(ctx, syscall.EIO), syscall.EIO)
}
