package reservation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOwnersShareTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(10, 0, time.Minute)
		first, second := pool.NewContext(t.Context(), "a"), pool.NewContext(t.Context(), "a")
		require.NoError(t, Resize(first, 100), "a request beyond the share runs alone")
		require.ErrorIs(t, Resize(second, 1), ErrTimeout)
		require.NoError(t, Resize(pool.NewContext(t.Context(), "b"), 5))
		third := pool.NewContext(t.Context(), "c")
		require.ErrorIs(t, Resize(third, 5), ErrTimeout)

		Shrink(first, 3)
		require.ErrorIs(t, Resize(second, 3), ErrTimeout)
		require.NoError(t, Resize(second, 2))
		Release(second)
		require.NoError(t, Resize(first, 4))
		require.NoError(t, Resize(second, 1))
		Release(second)
		time.AfterFunc(time.Second, func() { Release(first) })
		require.NoError(t, Resize(third, 5), "the failed call has returned its share")
		require.NoError(t, Resize(t.Context(), 100), "a context without a reservation has no limit")
	})
}

func TestOverflowServesOneRequestOfEachOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(10, 4, time.Minute)
		require.NoError(t, Resize(pool.NewContext(t.Context(), "a"), 5))
		require.NoError(t, Resize(pool.NewContext(t.Context(), "b"), 5))
		first, second := pool.NewContext(t.Context(), "c"), pool.NewContext(t.Context(), "c")
		require.NoError(t, Resize(first, 2))
		Shrink(first, 1)
		require.ErrorIs(t, Resize(second, 1), ErrTimeout)
		other := pool.NewContext(t.Context(), "d")
		require.ErrorIs(t, Resize(other, 4), ErrTimeout)
		require.NoError(t, Resize(other, 3))
		Release(first)
		require.True(t, TryResize(second, 1))
	})
}
