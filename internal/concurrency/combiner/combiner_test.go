package combiner

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCallsThatArriveDuringABatchShareTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batches [][]int
		doubler := New(3, 0, func(calls []*Call[int, int]) {
			time.Sleep(time.Second)
			var requests []int
			for _, call := range calls {
				requests = append(requests, call.Request)
			}
			batches = append(batches, requests)
			for _, call := range calls {
				call.Finish(2*call.Request, nil)
			}
		})
		var callers sync.WaitGroup
		for request := range 6 {
			callers.Go(func() {
				if request == 2 {
					ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
					defer cancel()
					_, err := doubler.SubmitCall(ctx, request)
					assert.ErrorIs(t, err, context.DeadlineExceeded)
					return
				}
				reply, err := doubler.SubmitCall(t.Context(), request)
				assert.NoError(t, err)
				assert.Equal(t, 2*request, reply)
			})
			synctest.Wait()
		}
		callers.Wait()
		require.Equal(t, [][]int{{0}, {1, 3, 4}, {5}}, batches)
	})
}

func TestSharedReadIsNeverOlderThanItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			reads   SharedReads[time.Time]
			callers sync.WaitGroup
		)
		start, readTimes := time.Now(), make([]time.Duration, 4)
		for index, key := range []string{"a", "a", "a", "b"} {
			callers.Go(func() {
				readTime, err := reads.Read(t.Context(), key, func(context.Context) (time.Time, error) {
					defer time.Sleep(10 * time.Second)
					return time.Now(), nil
				})
				assert.NoError(t, err)
				readTimes[index] = readTime.Sub(start) / time.Second
			})
			time.Sleep(time.Second)
		}
		callers.Wait()
		require.Equal(t, []time.Duration{0, 10, 10, 3}, readTimes)

		// synctest fails the test if this read outlives its only caller.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := reads.Read(ctx, "a", func(ctx context.Context) (time.Time, error) {
			<-ctx.Done()
			return time.Time{}, nil
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Empty(t, reads.groups)
	})
}
