package api

import (
	"context"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
)

// FeedQuery selects a page of the feed. Its zero value reads from the start of the log.
type FeedQuery struct {
	Cursor string
	Limit  int
	// Wait is how long the gateway waits for a record when there is none.
	Wait time.Duration
	// Outcomes, unless empty, keeps only the results that have one of them.
	Outcomes []claim.Outcome
	Period   client.Period
}

// newPageParameters omits each argument that has its zero value.
func newPageParameters(cursor string, limit int, wait time.Duration) url.Values {
	parameters := url.Values{}
	if cursor != "" {
		parameters.Set("after", cursor)
	}
	if limit != 0 {
		parameters.Set("limit", strconv.Itoa(min(limit, MaxFeedLimit)))
	}
	if wait != 0 {
		parameters.Set("wait", wait.String())
	}
	return parameters
}

func readPage[Page any](ctx context.Context, c *Client, path string, parameters url.Values, wait time.Duration) (empty Page, _ error) {
	page, err := sendRequest[Page](ctx, c, path+"?"+parameters.Encode(), nil, wait)
	if err != nil {
		return empty, err
	}
	return *page, nil
}

// ReadFeed returns at most limit records after cursor, or from the start if cursor is empty.
func (c *Client) ReadFeed(ctx context.Context, cursor string, limit int) (client.Page, error) {
	return c.QueryFeed(ctx, FeedQuery{Cursor: cursor, Limit: limit})
}

// QueryFeed is ReadFeed with a long poll and filters.
func (c *Client) QueryFeed(ctx context.Context, query FeedQuery) (client.Page, error) {
	parameters := newPageParameters(query.Cursor, query.Limit, query.Wait)
	outcomes := make([]string, len(query.Outcomes))
	for index, outcome := range query.Outcomes {
		outcomes[index] = string(outcome)
	}
	if len(outcomes) > 0 {
		parameters.Set("outcome", strings.Join(outcomes, ","))
	}
	for name, instant := range map[string]time.Time{"since": query.Period.Since, "until": query.Period.Until} {
		if !instant.IsZero() {
			parameters.Set(name, instant.Format(time.RFC3339Nano))
		}
	}
	return readPage[client.Page](ctx, c, "/v1/decisions", parameters, query.Wait)
}

// ReadPayments returns at most limit payments after cursor. The gateway waits up to wait for the first.
func (c *Client) ReadPayments(ctx context.Context, cursor string, limit int, wait time.Duration) (client.PaymentPage, error) {
	return readPage[client.PaymentPage](ctx, c, "/v1/payments", newPageParameters(cursor, limit, wait), wait)
}

// ReadTrialPayments is ReadPayments for a simulated cluster, as client.Client.ReadTrialPayments describes.
func (c *Client) ReadTrialPayments(ctx context.Context, cursor string, limit int, wait time.Duration) (client.TrialPaymentPage, error) {
	return readPage[client.TrialPaymentPage](ctx, c, "/v1/trial/payments", newPageParameters(cursor, limit, wait), wait)
}

// ReadQueue returns at most limit of the histories after cursor that need a person for one of causes,
// or for any cause if none is given.
func (c *Client) ReadQueue(ctx context.Context, cursor string, limit int, causes ...string) (client.QueuePage, error) {
	parameters := newPageParameters(cursor, limit, 0)
	if len(causes) > 0 {
		parameters.Set("cause", strings.Join(causes, ","))
	}
	return readPage[client.QueuePage](ctx, c, "/v1/queue", parameters, 0)
}

// ReadWaiting returns at most limit of the commits after cursor that await ballots.
func (c *Client) ReadWaiting(ctx context.Context, cursor string, limit int) (client.WaitingPage, error) {
	return readPage[client.WaitingPage](ctx, c, "/v1/waiting", newPageParameters(cursor, limit, 0), 0)
}

// RetryAborts submits the next attempts of at most limit of the queued aborts after cursor, as client.Client.RetryAborts does.
func (c *Client) RetryAborts(ctx context.Context, cursor string, limit int) (client.RetryPage, error) {
	target := "/v1/queue/retry?" + newPageParameters(cursor, min(limit, client.MaxRetryCount), 0).Encode()
	page, err := sendRequest[client.RetryPage](ctx, c, target, []byte{}, MaxEffectiveWait)
	if err != nil {
		return client.RetryPage{}, err
	}
	return *page, nil
}
