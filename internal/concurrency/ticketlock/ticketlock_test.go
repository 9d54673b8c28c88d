package ticketlock_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/concurrency/ticketlock"
)

func TestHoldersSleepOneAtATimeInTheOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			mutex   ticketlock.Mutex
			holders sync.WaitGroup
			order   []int
			start   = time.Now()
		)
		for index := range 3 {
			holders.Go(func() {
				mutex.Lock()
				defer mutex.Unlock()
				time.Sleep(time.Second)
				order = append(order, index)
			})
			synctest.Wait()
		}
		holders.Wait()
		require.Equal(t, []int{0, 1, 2}, order)
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}
