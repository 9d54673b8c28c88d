package api

import (
	"context"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/client"
)

// ExportPage is a client.ExportPage whose lines are still encoded.
type ExportPage struct {
	Lines  []jsontext.Value `json:"lines"`
	Cursor string           `json:"cursor"`
}

// ReadExport is client.Client.ReadExport.
func (c *Client) ReadExport(ctx context.Context, request client.ExportRequest, cursor string) (*ExportPage, error) {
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
	if request.Limit > 0 {
		query.Set("limit", strconv.Itoa(request.Limit))
	}
	return sendRequest[ExportPage](ctx, c, exportPath+"?"+query.Encode(), nil, 0)
}
