// Package httpserver runs an http.Server whose responses reach clients that are still uploading.
//
// A handler that refuses a request leaves its body unread. By itself net/http then either waits for
// the body before it responds, or closes the socket with unread data. The kernel answers that close
// with a reset, and the client reports a write error instead of the response.
package httpserver

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"
)

// Serve replaces server.Handler with a wrapper, sets server.ConnState, and serves on listener, with TLS if server.TLSConfig
// is set. It returns the error of server.Serve. With TLS, the handler of a POST must call ReleaseNextRequest.
// A maxConnectionCount of 0 sets no limit.
func Serve(server *http.Server, listener net.Listener, maxConnectionCount int) error {
	server.Handler = closeOnUnreadBody(server.Handler)
	listener = &lingeringListener{Listener: listener, timeout: lingerTimeout, maxBytes: maxLingerBytes, maxOpenCount: int64(maxConnectionCount)}
	server.ConnState = trackIdleState
	if server.TLSConfig != nil {
		ctx := context.Background()
		if server.BaseContext != nil {
			ctx = server.BaseContext(listener)
		}
		if err := configureStreamOrder(ctx, server); err != nil {
			return err
		}
		return server.ServeTLS(listener, "", "")
	}
	return server.Serve(listener)
}

// closeOnUnreadBody makes an HTTP/1 response that precedes the end of the request body the last one
// of its connection, so that net/http does not wait for the body. HTTP/2 ends only the stream.
func closeOnUnreadBody(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor != 1 || request.ContentLength == 0 {
			next.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Connection", "close")
		body := &trackedBody{ReadCloser: request.Body, responseHeader: writer.Header()}
		trackedRequest := *request
		trackedRequest.Body = body
		next.ServeHTTP(writer, &trackedRequest)
		if !body.isComplete {
			// net/http reads up to 256 KiB more of the body before it closes, with no timeout.
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now())
		}
	})
}

// trackedBody removes the Connection field from responseHeader when the body has been read completely.
type trackedBody struct {
	io.ReadCloser
	responseHeader http.Header
	isComplete     bool
}

func (b *trackedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) {
		b.isComplete = true
		b.responseHeader.Del("Connection")
	}
	return count, err
}
