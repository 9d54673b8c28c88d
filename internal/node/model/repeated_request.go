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

var errLateReset = errors.New("the server reset the stream after it had received the request")

// refuseLateRepeat returns a request that net/http cannot repeat once the server may have drawn an answer.
// It would do so after a stream's PROTOCOL_ERROR, and the caller would take the second answer for the first.
func refuseLateRepeat(request *http.Request) *http.Request {
	getBody := request.GetBody
	if getBody == nil {
		return request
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
	return request
}
