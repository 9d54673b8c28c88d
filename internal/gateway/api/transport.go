package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/client"
)

const (
	// maxIdleConnections lets each of many waiting submissions keep its HTTP/1.1 connection.
	maxIdleConnections = 1 << 16
	// responseTimeout is added to the wait parameter of a request. It exceeds every timeout of
	// the gateway, so it expires only if the gateway hangs. Each part of the body restarts it.
	responseTimeout = 30 * time.Second
)

// ErrUnreachable means that no complete response arrived from the gateway. Such an error also
// matches client.ErrUnavailable: the request may have taken effect, and can be sent again.
var ErrUnreachable = errors.New("no response from the gateway")

// ErrIncompleteResponse is a cause of ErrUnreachable: the header of a response arrived, but not all of its body.
var ErrIncompleteResponse = errors.New("the response body is incomplete")

// ErrForeignResponse means that a proxy, a firewall or another server has answered instead of a gateway.
var ErrForeignResponse = errors.New("the response is not that of a Quorate gateway")

type unreachableError struct{ cause error }

func (e unreachableError) Error() string { return fmt.Sprintf("%v: %v", ErrUnreachable, e.cause) }
func (e unreachableError) Unwrap() []error {
	return []error{ErrUnreachable, client.ErrUnavailable, e.cause}
}

// Client calls one gateway, and has the operations and errors of client.Client. An error that the
// gateway reported is also a *Problem. It does not verify certificates; the gateway has.
type Client struct {
	baseURL string
	// GetToken is called for each request. It may be replaced before the first, for a token that is renewed.
	GetToken func(context.Context) (string, error)
	// HTTPClient may be replaced before the first call.
	HTTPClient *http.Client
	epochs     *epochCache
}

// NewClient returns a client of the gateway at url.
func NewClient(url, token string) *Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
	// A request's timeout ends only its stream, so every retry would otherwise use the same dead connection.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: 15 * time.Second}
	return &Client{
		epochs:   &epochCache{fetches: semaphore.NewWeighted(1)},
		baseURL:  strings.TrimRight(url, "/"),
		GetToken: func(context.Context) (string, error) { return token, nil },
		HTTPClient: &http.Client{
			Transport: transport,
			// The gateway redirects no API request, and the token is for it alone.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
}

// Close closes the idle connections.
func (c *Client) Close() error {
	c.HTTPClient.CloseIdleConnections()
	return nil
}

// timerResettingReader gives each read a whole responseTimeout.
type timerResettingReader struct {
	body  io.Reader
	timer *time.Timer
}

func (r timerResettingReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(responseTimeout)
	return r.body.Read(buffer)
}

// sendRequest makes a POST if body is not nil, and otherwise a GET. It decodes a 200 response.
// wait is the time for which the request asks the gateway to wait.
func sendRequest[Response any](ctx context.Context, c *Client, target string, body []byte, wait time.Duration) (*Response, error) {
	token, err := c.GetToken(ctx)
	if err != nil {
		return nil, err
	}
	requestContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(wait+responseTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(requestContext, method, c.baseURL+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if mayOmitEpochs(target) {
		request.Header.Set(PreferHeader, OmitEpochs)
	}
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return nil, unreachableError{err}
	}
	defer response.Body.Close()
	content, err := io.ReadAll(timerResettingReader{response.Body, timer})
	if err != nil {
		return nil, unreachableError{fmt.Errorf("%w: %w", ErrIncompleteResponse, err)}
	}
	switch response.StatusCode {
	case http.StatusOK:
		var (
			decoded  Response
			options  []json.Options
			fetchErr error
		)
		if mayOmitEpochs(target) && response.Header.Get(PreferenceAppliedHeader) == OmitEpochs {
			options = append(options, c.newEpochRestorer(ctx, &fetchErr))
		}
		if err := json.Unmarshal(content, &decoded, options...); fetchErr != nil {
			// The request has succeeded, so the cause must not pass for its problem.
			return nil, unreachableError{errors.New("cannot read the epochs of its certificates: " + fetchErr.Error())}
		} else if err != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrForeignResponse, c.baseURL, err)
		}
		return &decoded, nil
	case http.StatusAccepted:
		// A firewall's challenge has this status too.
		var pending PendingResponse
		if json.Unmarshal(content, &pending) == nil && pending.ClaimID != "" {
			return nil, client.ErrPending
		}
	}
	return nil, decodeProblem(response, content)
}

func decodeProblem(response *http.Response, content []byte) error {
	problem, status := &Problem{}, response.StatusCode
	isForeign := json.Unmarshal(content, problem) != nil || problem.Code == "" || problem.Status != status
	if isForeign {
		detail := fmt.Sprintf("%s answered %q without a problem object", response.Request.URL.Host, response.Status)
		// A proxy before the gateway reports transient failures in a format of its own.
		switch err := fmt.Errorf("%w: %s", ErrForeignResponse, detail); {
		case status == http.StatusTooManyRequests:
			problem = NewProblem(status, CodeOverloaded, detail)
		case status == http.StatusRequestTimeout || status >= http.StatusBadGateway && status <= http.StatusGatewayTimeout:
			problem = NewProblem(status, CodeUnavailable, detail)
		case status >= http.StatusInternalServerError:
			return unreachableError{err}
		default:
			return err
		}
	}
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		problem.RetryAfter = time.Duration(seconds) * time.Second
	}
	if isForeign {
		return fmt.Errorf("%w: %w", ErrForeignResponse, problem)
	}
	return problem
}
