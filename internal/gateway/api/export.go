package api

import (
	"context"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/lorvane/quorate/client"
)

// ReadExport is client.Client.ReadExport.
func (c *Client) ReadExport(ctx context.Context, request client.ExportRequest, cursor string) (client.ExportPage, error) {
	query := url.Values{"after": {cursor}, "claims": {strconv.FormatBool(request.Claims)}}
	for name, bound := range map[string]time.Time{"since": request.Since, "until": request.Until} {
		if !bound.IsZero() {
			query.Set(name, bound.Format(time.RFC3339Nano))
		}
	}
	var sizes []string
	for _, size := range request.CheckpointSizes {
		sizes = append(sizes, strconv.FormatUint(size, 10))
	}
	if sizes != nil {
		query.Set("extends", strings.Join(sizes, ","))
	}
	page, err := sendRequest[client.ExportPage](ctx, c, "/v1/export?"+query.Encode(), nil, 0)
	if err != nil {
		return client.ExportPage{}, err
	}
	return *page, nil
}
