package rationale

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestErasureAfterAShrinkWaitsWithTheOriginalIntact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, replicas := startWithLearners(t, "vvvvvvv")
		saved, _ := c.storeSharedSegment(0, 1, 2, 3, 4, 5, 6)
		c.setRoles("vvvvrrr", replicas)
		c.stopReplicas(3, 4, 5, 6)
		for _, holder := range []int{0, 1, 2} {
			stall, isStalled := errors.AsType[StalledErasureError](c.eraseReply(holder, saved[0]))
			require.True(t, isStalled, "holder %d", holder)
			require.Zero(t, stall.Unresolved, "the change that replaces replica 3 may proceed")
		}
		c.requireRetrievable(2, saved)
		c.startReplicas(3)
		for _, holder := range []int{0, 1, 2, 3} {
			waitUntil(t, "the erasure", func() bool { return c.eraseReply(holder, saved[0]) == nil })
		}
		c.requireRetrievable(2, saved[1:])
	})
}
