package transport

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
		detector := silenceDetector{Conn: &stalledReader{reader, 10 * silenceTimeout}, allowance: new(atomic.Int64)}
		_, err := detector.Read(make([]byte, 1))
		require.NoError(t, err)
		start := time.Now()
		_, err = detector.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, silenceTimeout, time.Since(start))
	})
}

// exchangeBytes opens a connection whose server replies after each of replyDelays, and returns the number of replies before a timeout.
func exchangeBytes(t *testing.T, allowance *atomic.Int64, replyDelays ...time.Duration) (replyCount int) {
	client, server := net.Pipe()
	defer client.Close()
	detector := silenceDetector{Conn: client, allowance: allowance}
	for index, replyDelay := range replyDelays {
		go func() { _, _ = server.Read(make([]byte, 1)) }()
		_, err := detector.Write([]byte{1})
		require.NoError(t, err)
		reply := time.AfterFunc(replyDelay, func() { _, _ = server.Write([]byte{1}) })
		if _, err := detector.Read(make([]byte, 1)); err != nil {
			reply.Stop()
			return index
		}
	}
	return len(replyDelays)
}

func TestSecondHandshakeSucceedsOnALongRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{3100 * time.Millisecond, 7900 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var allowance atomic.Int64
			for _, expectedCount := range []int{0, 3, 3} {
				require.Equal(t, expectedCount, exchangeBytes(t, &allowance, roundTrip, roundTrip, roundTrip))
			}
		})
	}
}

func TestServerPauseDuringAHandshakeKeepsTheSilenceTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var allowance atomic.Int64
		require.Zero(t, exchangeBytes(t, &allowance, time.Minute))
		require.Equal(t, 2, exchangeBytes(t, &allowance, 7*time.Second, time.Millisecond, silenceTimeout+2*time.Millisecond))
	})
}

func TestSecondConnectSucceedsOnALongRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := overlapAttempts(newDelayedDialer(time.Now(), 7*time.Second))
		_, err := dial(t.Context(), "")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		for range 2 {
			_, err = dial(t.Context(), "")
			require.NoError(t, err)
		}
	})
}

func TestConnectFollowsTheEndOfAPartitionWithinOneInterval(t *testing.T) {
	for duration := time.Second; duration < 20*time.Second; duration += 700 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			endTime := time.Now().Add(duration)
			dial := overlapAttempts(newDelayedDialer(endTime, 0))
			for _, err := dial(t.Context(), ""); err != nil; {
				_, err = dial(t.Context(), "")
			}
			require.Less(t, time.Since(endTime), connectInterval)
		})
	}
}

// newDelayedDialer connects after roundTrip. An attempt that starts before partitionEndTime gets no reply.
func newDelayedDialer(partitionEndTime time.Time, roundTrip time.Duration) Dialer {
	return func(ctx context.Context, _ string) (net.Conn, error) {
		var reply <-chan time.Time
		if !time.Now().Before(partitionEndTime) {
			reply = time.After(roundTrip)
		}
		select {
		case <-reply:
			connection, _ := net.Pipe()
			return connection, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// A server pings pingInterval after the answer to its previous ping.
func TestIdleConnectionSurvivesARoundTripBelowTheSilenceTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = silenceTimeout - 100*time.Millisecond
		require.Equal(t, 3, exchangeBytes(t, new(atomic.Int64), roundTrip, roundTrip, roundTrip+pingInterval))
	})
}
