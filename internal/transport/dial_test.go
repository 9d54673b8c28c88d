package transport

import (
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

// stalledReader stands for a process that is not scheduled between setting a deadline and reading.
type stalledReader struct {
	net.Conn
	stall time.Duration
}

func (r *stalledReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.stall)
	r.stall = 0
	return r.Conn.Read(buffer)
}

func TestOwnStallIsNotSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := net.Pipe()
		go func() { _, _ = writer.Write([]byte{1}) }()
		detector := silenceDetector{&stalledReader{reader, 10 * silenceTimeout}}
		_, err := detector.Read(make([]byte, 1))
		require.NoError(t, err)
		start := time.Now()
		_, err = detector.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, silenceTimeout, time.Since(start))
	})
}

func TestFirstReplyArrivesOnALongRoundTrip(t *testing.T) {
	const roundTrip = 3100 * time.Millisecond
	var err error
	synctest.Test(t, func(*testing.T) {
		reader, writer := net.Pipe()
		defer time.AfterFunc(roundTrip, func() { _, _ = writer.Write([]byte{1}) }).Stop()
		_, err = silenceDetector{reader}.Read(make([]byte, 1))
	})
	knownissue.ExpectFailure(t, "bug-long-round-trip-blocks-signing.md", func(t testing.TB) { require.NoError(t, err) })
}
