package model

import (
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallsUseAtMostHalfOfTheDescriptors(t *testing.T) {
	const descriptorLimit = 128
	var mutex sync.Mutex
	addresses := map[string]bool{}
	f := newFixture(t, func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(100 * time.Millisecond)
		mutex.Lock()
		defer mutex.Unlock()
		addresses[request.RemoteAddr] = true
		fmt.Fprint(writer, goodCompletion)
	})
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: original.Max}))
	model := f.openModel("")
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	var calls sync.WaitGroup
	for range descriptorLimit {
		calls.Go(func() { _, _ = askModel(t.Context(), model) })
	}
	calls.Wait()
	mutex.Lock()
	defer mutex.Unlock()
	require.NotEmpty(t, addresses)
	require.LessOrEqual(t, len(addresses), descriptorLimit/2)
}
