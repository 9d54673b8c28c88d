package model

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// MinSampleDuration is the least time in which a model may have drawn an answer.
const MinSampleDuration = 250 * time.Millisecond

// maxRedirectDelay is longer than MinSampleDuration, because a distant server may redirect every request.
const maxRedirectDelay = time.Second

var errLateReset = errors.New("the server reset the stream after it had received the request")

// refuseLateRepeat returns a request that net/http cannot repeat once the server may have drawn an answer.
// It would do so after a stream's PROTOCOL_ERROR or a redirect, and the caller would take the second answer for the first.
// The caller must pass the response to refuseLateRedirect.
func refuseLateRepeat(request *http.Request) (_ *http.Request, refuseLateRedirect func(*http.Response)) {
	getBody := request.GetBody
	if getBody == nil {
		return request, func(*http.Response) {}
	}
	var sendTime atomic.Pointer[time.Time]
	request = request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
		WroteRequest: func(httptrace.WroteRequestInfo) { sendTime.Store(new(time.Now())) },
	}))
	request.GetBody = func() (io.ReadCloser, error) {
		if sent := sendTime.Swap(nil); sent != nil && time.Since(*sent) >= MinSampleDuration {
			return nil, errLateReset
		}
		return getBody()
	}
	return request, func(response *http.Response) {
		// Only these redirects send the body again. Without a location, http.Client returns the response.
		repeatsBody := response.StatusCode == http.StatusTemporaryRedirect || response.StatusCode == http.StatusPermanentRedirect
		if sent := sendTime.Load(); repeatsBody && sent != nil && time.Since(*sent) >= maxRedirectDelay {
			response.Header.Del("Location")
		}
	}
}
