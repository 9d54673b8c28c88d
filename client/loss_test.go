package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client/internal/lossacceptance"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestSlowHolderIsReportedAsATimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		target := f.newClient(clientKey, Options{}).committees[0]
		f.setScript(0, 1, interceptMethod("ExchangeHistory", scriptedCall.stallCall))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := lossacceptance.CheckNoLongerLog(ctx, target, &checkpoint.LossAcceptance{}, make([]*wire.HistoryState, replicaCount))
		require.ErrorContains(t, err, "longer --timeout")
	})
}
