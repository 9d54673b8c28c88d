package logqueue

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLineIsWrittenBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var destination strings.Builder
		_, _ = io.WriteString(NewWriter(&destination), "last line\n")
		require.Equal(t, "last line\n", destination.String())
	})
}

func TestBlockedDestinationCostsOneTimeoutAndBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes = 1 << 10
		reader, destination := io.Pipe()
		writer, line, start := NewWriter(destination), strings.Repeat("x", lineBytes-1)+"\n", time.Now()
		keptCount := 1 + maxQueuedBytes/lineBytes
		for range keptCount + 7 {
			_, _ = io.WriteString(writer, line)
		}
		require.Equal(t, writeTimeout, time.Since(start))
		time.AfterFunc(time.Second, func() { destination.Close() })
		written, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, keptCount, strings.Count(string(written), line))
		require.True(t, strings.HasSuffix(string(written), "line_count=7\n"))
	})
}
