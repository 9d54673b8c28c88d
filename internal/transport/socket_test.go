package transport

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWrappedSocketBehavesLikeAConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	writer, reader := wrapSocket(dialed), wrapSocket(accepted)

	require.NoError(t, reader.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err = reader.Read(make([]byte, 1))
	require.True(t, os.IsTimeout(err), "%v", err)
	require.NoError(t, reader.SetReadDeadline(time.Time{}))

	// The content exceeds the buffers of both sockets, so the write must resume.
	content := bytes.Repeat([]byte("0123456"), 4<<20)
	go func() {
		defer writer.Close()
		byteCount, err := writer.Write(content)
		assert.NoError(t, err)
		assert.Equal(t, len(content), byteCount)
	}()
	received, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, received))

	require.NoError(t, reader.Close())
	_, err = reader.Write(content)
	require.ErrorIs(t, err, net.ErrClosed)
}
