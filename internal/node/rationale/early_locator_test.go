package rationale

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEarlyLocatorNamesARetrievableReplyWhoseShardsAreStillDelivered(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		committee := newTestCommittee(t, 7)
		committee.startReplicas(0, 1)
		text, locators, result := generateText(1, 1000), make(chan Locator, 1), make(chan error)
		ctx, cancel := context.WithCancel(WithEarlyLocator(t.Context(), locators))
		go func() {
			_, err := committee.replicas[0].Disperse(ctx, text)
			result <- err
		}()
		time.Sleep(5 * time.Second)
		require.Empty(t, locators, "f shards cannot rebuild the reply")

		committee.startReplicas(2)
		saved := []savedText{{0, <-locators, text}}
		committee.requireRetrievable(1, saved)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		committee.startReplicas(3, 4, 5, 6)
		committee.waitForShards(saved, 3, 4, 5, 6)
	})
}
