package httpserver

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync"

	"golang.org/x/net/http2"
)

type streamKey struct{}

type orderedStream struct {
	connection *orderedConnection
	id         uint32
}

// ReleaseNextRequest lets the next request of the same HTTP/2 connection reach its handler. The handler of a
// POST must call it before it blocks or reads the body. What it does earlier happens in the order of the streams.
func ReleaseNextRequest(ctx context.Context) {
	if stream, exists := ctx.Value(streamKey{}).(orderedStream); exists {
		stream.connection.releaseStream(stream.id, false)
	}
}

// SetBodyEndCallback must precede ReleaseNextRequest. If a DATA frame ends the request before its handler returns,
// the HTTP/2 connection calls callback before it delivers a later frame. callback must not block.
func SetBodyEndCallback(ctx context.Context, callback func()) {
	if stream, exists := ctx.Value(streamKey{}).(orderedStream); exists {
		stream.connection.bodyEndCallbacks.Store(stream.id, callback)
	}
}

// configureStreamOrder serves HTTP/2 on an orderedConnection. Otherwise the scheduler orders the goroutines of the streams.
//
//nolint:staticcheck // The replacement of these functions in net/http cannot wrap a decrypted connection.
func configureStreamOrder(ctx context.Context, server *http.Server) error {
	// The default scheduler visits every open stream for each frame, and thousands of them wait for decisions.
	protocolServer := &http2.Server{NewWriteScheduler: http2.NewRandomWriteScheduler}
	if err := http2.ConfigureServer(server, protocolServer); err != nil {
		return err
	}
	server.TLSNextProto[http2.NextProtoTLS] = func(_ *http.Server, connection *tls.Conn, handler http.Handler) {
		ordered := &orderedConnection{Conn: connection, input: frameScanner{payloadByteCount: len(http2.ClientPreface)}}
		ordered.released.L = &ordered.mutex
		protocolServer.ServeConn(ordered, &http2.ServeConnOpts{Context: ctx, BaseConfig: server, Handler: ordered.wrapHandler(handler)})
	}
	return nil
}

// orderedConnection delivers no byte after the headers of a request until its handler has released the next one.
// A request that reaches no handler is released by the server's answer: a response, RST_STREAM or GOAWAY.
type orderedConnection struct {
	*tls.Conn
	input, output frameScanner
	// bodyEndCallbacks maps a stream ID to a func().
	bodyEndCallbacks sync.Map

	mutex    sync.Mutex
	released sync.Cond
	// Read blocks while releasedStreamID is less than newestStreamID, unless the server accepts no further stream.
	newestStreamID, releasedStreamID uint32
	isClosing                        bool
}

func (c *orderedConnection) wrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c.mutex.Lock()
		streamID := c.newestStreamID
		c.mutex.Unlock()
		release := func() { c.releaseStream(streamID, false) }
		defer release()
		defer c.bodyEndCallbacks.Delete(streamID)
		if request.Method != http.MethodPost {
			release()
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), streamKey{}, orderedStream{c, streamID})))
	})
}

func (c *orderedConnection) releaseStream(streamID uint32, isClosing bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if streamID == c.newestStreamID {
		c.releasedStreamID = streamID
	}
	c.isClosing = c.isClosing || isClosing
	c.released.Signal()
}

func (c *orderedConnection) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	for c.releasedStreamID < c.newestStreamID && !c.isClosing {
		c.released.Wait()
	}
	c.mutex.Unlock()
	count, err := c.Conn.Read(buffer[:min(len(buffer), c.input.getMissingByteCount())])
	c.input.scanBytes(buffer[:count], func(frame http2.FrameHeader) {
		if frame.Type == http2.FrameData && frame.Flags.Has(http2.FlagDataEndStream) {
			if callback, exists := c.bodyEndCallbacks.Load(frame.StreamID); exists {
				callback.(func())()
			}
		}
		if (frame.Type == http2.FrameHeaders || frame.Type == http2.FrameContinuation) && frame.Flags.Has(http2.FlagHeadersEndHeaders) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.newestStreamID = max(c.newestStreamID, frame.StreamID)
		}
	})
	return count, err
}

func (c *orderedConnection) Write(data []byte) (int, error) {
	c.output.scanBytes(data, func(frame http2.FrameHeader) { c.releaseStream(frame.StreamID, frame.Type == http2.FrameGoAway) })
	return c.Conn.Write(data)
}

func (c *orderedConnection) Close() error {
	c.releaseStream(0, true)
	return c.Conn.Close()
}
