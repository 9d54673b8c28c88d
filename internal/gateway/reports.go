package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/report"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
)

// rowsPerReadUnit is the number of a report's rows that take as much memory as one record with its certificate.
const rowsPerReadUnit = 8

var errNoIndex = api.NewProblem(http.StatusNotFound, api.CodeUnknownRoute, "this gateway runs with --no-reports; use another")

func (h *handler) listReportRoutes() []route {
	period := []string{"since", "until", "time_zone"}
	calendar := slices.Concat(period, []string{"by", "format"})
	filter := slices.Concat(period, []string{
		"outcome", "hold", "review", "missing_replica", "min_payout_cents", "max_payout_cents", "min_claimed_cents", "max_claimed_cents", "after", "limit", "format",
	})
	return []route{
		{method: http.MethodGet, path: "/v1/reports/claims", scope: deployment.ScopeRead, parameters: filter, serve: h.serveIndex(h.listClaims)},
		{method: http.MethodGet, path: "/v1/reports/payments", scope: deployment.ScopeRead, parameters: calendar, serve: h.serveIndex(serveCalendar("payments", h.index.SumPayments))},
		{method: http.MethodGet, path: "/v1/reports/tokens", scope: deployment.ScopeRead, parameters: calendar, serve: h.serveIndex(serveCalendar("tokens", h.index.SumTokens))},
		{method: http.MethodGet, path: "/v1/reports/errors", scope: deployment.ScopeRead, parameters: calendar, serve: h.serveIndex(serveCalendar("errors", h.index.EstimateErrors))},
		{method: http.MethodGet, path: "/v1/sample", scope: deployment.ScopeReview, parameters: slices.Concat(period, []string{"rate", "unreviewed", "after", "limit"}), serve: h.serveIndex(h.drawSample)},
		{method: http.MethodGet, path: "/v1/claims/{id}/blind", scope: deployment.ScopeReview, parameters: []string{"erasure_only"}, serve: h.readBlindClaim},
		{method: http.MethodPost, path: "/v1/claims/{id}/review", isSubmission: true, scope: deployment.ScopeReview, serve: h.submitReview},
		{method: http.MethodGet, path: "/v1/claims/{id}/timeline", scope: deployment.ScopeRead, parameters: []string{"attempt"}, serve: h.readTimeline},
	}
}

// serveIndex wraps a route of the report index, whose only inputs are query parameters.
func (h *handler) serveIndex(serve func(*request) (any, error)) func(*request) (any, error) {
	return func(r *request) (any, error) {
		if h.index == nil {
			return nil, errNoIndex
		}
		body, err := serve(r)
		if invalid, isInvalid := errors.AsType[*claim.FieldError](err); isInvalid {
			return nil, newParameterProblem(invalid.Field, "%s", invalid.Problem)
		}
		return body, err
	}
}

// csvDownload is the body of a response that is written while it is read.
type csvDownload struct {
	fileName   string
	writeTable func(io.Writer) error
}

// writeDownload aborts the connection after an error, because a proper end would present a truncated table as a whole one.
func writeDownload(writer http.ResponseWriter, download csvDownload) {
	header := writer.Header()
	header.Set("Content-Type", "text/csv; charset=utf-8")
	header.Set("Content-Disposition", `attachment; filename="`+download.fileName+`.csv"`)
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	if err := download.writeTable(deadlineWriter{writer}); err != nil {
		panic(http.ErrAbortHandler)
	}
}

func (r *request) requestsCSV() (bool, error) {
	format := r.query.Get("format")
	if r.query.Has("format") && format != "json" && format != "csv" {
		return false, newParameterProblem("format", "%q is not json or csv", format)
	}
	return format == "csv", nil
}

func serveCalendar[Report interface{ WriteCSV(io.Writer) error }](name string, read func(context.Context, report.Calendar) (Report, error)) func(*request) (any, error) {
	return func(r *request) (any, error) {
		isCSV, formatErr := r.requestsCSV()
		calendar, err := api.ParseCalendar(r.query)
		if err := cmp.Or(formatErr, err); err != nil {
			return nil, err
		}
		body, err := read(r.Context(), calendar)
		if err == nil && isCSV {
			return csvDownload{name, body.WriteCSV}, nil
		}
		return body, err
	}
}

func (r *request) getClaimFilter() (filter report.Filter, err error) {
	splitList := func(name string) []string {
		if !r.query.Has(name) {
			return nil
		}
		return strings.Split(r.query.Get(name), ",")
	}
	filter.Outcomes, filter.Holds, filter.Reviews = splitList("outcome"), splitList("hold"), splitList("review")
	for _, text := range splitList("missing_replica") {
		replica, err := strconv.Atoi(text)
		if err != nil {
			return filter, newParameterProblem("missing_replica", "%q is not the index of a replica", text)
		}
		filter.MissingReplicas = append(filter.MissingReplicas, replica)
	}
	for name, bound := range map[string]**int64{
		"min_payout_cents": &filter.MinPayoutCents, "max_payout_cents": &filter.MaxPayoutCents,
		"min_claimed_cents": &filter.MinClaimedCents, "max_claimed_cents": &filter.MaxClaimedCents,
	} {
		cents, err := r.getInteger(name, 0, 0, claim.MaxCents)
		if err != nil {
			return filter, err
		} else if r.query.Has(name) {
			*bound = new(int64(cents))
		}
	}
	return filter, nil
}

func (h *handler) listClaims(r *request) (any, error) {
	isCSV, formatErr := r.requestsCSV()
	limit, limitErr := r.getLimit()
	filter, filterErr := r.getClaimFilter()
	calendar, err := api.ParseCalendar(r.query)
	if err := cmp.Or(formatErr, limitErr, filterErr, err); err != nil {
		return nil, err
	}
	filter.Period = calendar.Period
	if isCSV && r.query.Has("limit") {
		return nil, newParameterProblem("limit", "does not apply to format=csv, which has the whole list")
	} else if isCSV {
		limit = api.MaxFeedLimit
	}
	if err := r.reserveReadCapacity(1 + limit/rowsPerReadUnit); err != nil {
		return nil, err
	}
	page, err := h.index.ListClaims(r.Context(), filter, r.query.Get("after"), limit)
	if err != nil || !isCSV {
		return page, err
	}
	return csvDownload{"claims", func(output io.Writer) error {
		return h.writeClaimTable(r, filter, page, report.NewClaimCSVWriter(output, page.Simulated, calendar.Location))
	}}, nil
}

// writeClaimTable writes page and its successors. It checks the token before each successor, because a download can take minutes.
func (h *handler) writeClaimTable(r *request, filter report.Filter, page report.ClaimPage, table *report.CSVWriter[report.Claim]) (err error) {
	for {
		if err := table.WriteRows(page.Claims); err != nil || page.Complete {
			return err
		}
		h.setReadDeadline(r, time.Now())
		page, err = h.index.ListClaims(r.Context(), filter, page.Cursor, api.MaxFeedLimit)
		if _, err = h.confirmResponse(r, route{method: r.Method}, nil, err); err != nil {
			return err
		}
	}
}

func (h *handler) drawSample(r *request) (any, error) {
	query, err := api.ParseSampleQuery(r.query)
	var limitErr, unreviewedErr error
	query.Limit, limitErr = r.getLimit()
	query.SkipsReviewed, unreviewedErr = r.getBoolean("unreviewed")
	if err := cmp.Or(err, limitErr, unreviewedErr); err != nil {
		return nil, err
	}
	return h.index.DrawSample(r.Context(), query)
}
