package admin_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestInterruptedAcceptLossReportsItsEffect(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	var hasGenerationStarted atomic.Bool
	ctx, interrupt := context.WithTimeout(t.Context(), testTimeout)
	defer interrupt()
	c := testcluster.Start(t, testcluster.Options{ConfigureNode: func(_ int, options *node.Options) {
		options.Hooks.WrapReceiver = func(receive node.Receiver) node.Receiver {
			return func(peer int, messages []*wire.PeerMessage) {
				if slices.ContainsFunc(messages, func(message *wire.PeerMessage) bool { return len(message.GetHistoryReport().GetLossAcceptance()) > 0 }) {
					hasGenerationStarted.Store(true)
					interrupt()
				}
				if !hasGenerationStarted.Load() {
					receive(peer, messages)
				}
			}
		}
	}})
	c.StopGateway()
	restartCommitteeWithEmptyDisks(c, 0)
	runInSession(t, deployment.GetAdminDirectory(c.Directory), func(_ context.Context, session *admin.Session) {
		_, _, err := session.AcceptLoss(ctx, "")
		require.ErrorContains(t, err, "the loss is accepted, and log generation 1 keeps 0 records")
	})
}
