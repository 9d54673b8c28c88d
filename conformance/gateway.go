package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"
)

// gatewayClient sends requests and appends each one to the recording.
type gatewayClient struct {
	urls  []string
	token string
	// secondToken authenticates the operations of kindSecondToken.
	secondToken string
	httpClient  *http.Client
	startTime   time.Time
	operations  chan<- *operation
}

func newGatewayClient(urls []string, operations chan<- *operation) *gatewayClient {
	return &gatewayClient{urls: urls, startTime: time.Now(), operations: operations,
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 14, IdleConnTimeout: 20 * time.Second}}}
}

func (g *gatewayClient) readClock() time.Duration {
	return time.Duration(g.startTime.UnixNano()) + time.Since(g.startTime)
}

// sendRequest records the whole response, and returns it without its epoch chains. To parse each copy of a chain
// would take the recorder four times as long as the gateway takes to send it.
func (g *gatewayClient) sendRequest(ctx context.Context, o operation) *operation {
	o.Version, o.Gateway, o.Start = recordingVersion, o.Gateway%len(g.urls), g.readClock()
	err := g.performRoundTrip(ctx, &o)
	o.End = g.readClock()
	compact := epochChainTable{}.replaceChains(o)
	if err == nil && !compact.hasValidJSON() {
		err, o.Body = fmt.Errorf("response body %q is not JSON", o.Body), nil
	}
	if err != nil {
		o.Error = err.Error()
		compact = new(o)
	}
	g.operations <- &o
	return compact
}

// hasValidJSON takes a result of replaceChains.
func (o *operation) hasValidJSON() bool {
	return json.Valid(o.Body) && !slices.ContainsFunc(o.NewEpochChains, func(chain json.RawMessage) bool { return !json.Valid(chain) })
}

func (g *gatewayClient) performRoundTrip(ctx context.Context, o *operation) error {
	method, requestBody := http.MethodGet, []byte(o.RawRequest)
	claims := o.Batch
	if o.Claim != nil {
		claims = []claim{*o.Claim}
	}
	for _, c := range claims {
		line, err := json.Marshal(c)
		if err != nil {
			return err
		}
		requestBody = append(append(requestBody, line...), '\n')
	}
	if o.Resolution != nil {
		var err error
		if requestBody, err = json.Marshal(o.Resolution); err != nil {
			return err
		}
	}
	if len(requestBody) > 0 {
		method = http.MethodPost
	}
	var uploadEnd atomic.Int64
	defer func() { o.UploadEnd = time.Duration(uploadEnd.Load()) }()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { uploadEnd.Store(int64(g.readClock())) }})
	request, err := http.NewRequestWithContext(ctx, method, g.urls[o.Gateway]+o.Path, bytes.NewReader(requestBody))
	if err != nil {
		return err
	}
	if o.Kind == kindSecondToken {
		request.Header.Set("Authorization", "Bearer "+g.secondToken)
	} else if !o.OmitsToken {
		request.Header.Set("Authorization", "Bearer "+g.token)
	}
	response, err := g.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	o.Status, o.RetryAfter, o.Body = response.StatusCode, response.Header.Get("Retry-After"), body
	return nil
}

// sendUntilAnswered repeats a request on alternating gateways while its outcome is unknown.
func (g *gatewayClient) sendUntilAnswered(ctx context.Context, request operation) *operation {
	for {
		response := g.sendRequest(ctx, request)
		if !response.isRetryable() || request.IsAbandoned || ctx.Err() != nil {
			return response
		}
		request.Gateway++
		time.Sleep(time.Second)
	}
}

func (o *operation) isRetryable() bool {
	return o.Status == 0 || o.Status == http.StatusTooManyRequests || o.Status >= http.StatusInternalServerError
}

// followFeed reads pages on alternating gateways, and returns at the first empty page that was
// requested after isFinished returned true. It starts again if its cursor is refused.
func (g *gatewayClient) followFeed(ctx context.Context, kind, query string, isFinished func() bool) {
	afterParameter := ""
	for gateway := 0; ctx.Err() == nil; gateway++ {
		isLastPage := isFinished()
		response := g.sendUntilAnswered(ctx, operation{Kind: kind, Gateway: gateway, Path: "/v1/decisions?wait=2s&" + query + afterParameter})
		if response.Status == http.StatusBadRequest && afterParameter != "" {
			afterParameter = ""
			continue
		}
		var page struct {
			Results, Events []json.RawMessage
			Cursor          string
		}
		if response.Status != http.StatusOK || json.Unmarshal(response.Body, &page) != nil {
			return
		}
		if isLastPage && len(page.Results)+len(page.Events) == 0 {
			return
		}
		afterParameter = "&after=" + page.Cursor
	}
}
