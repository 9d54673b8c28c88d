package api

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // For time_zone on a machine without a zone database.

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/client/report"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// ParseCalendar reads the parameters since, until, time_zone and by. The error is a *claim.FieldError.
func ParseCalendar(query url.Values) (calendar report.Calendar, err error) {
	zoneName := query.Get("time_zone")
	if calendar.Location, err = time.LoadLocation(zoneName); err != nil || zoneName == "Local" {
		return calendar, &claim.FieldError{Field: "time_zone", Problem: fmt.Sprintf("%.64q is not an IANA time zone, such as America/Chicago", zoneName)}
	}
	if by := query.Get("by"); query.Has("by") && by != "day" && by != "month" {
		return calendar, &claim.FieldError{Field: "by", Problem: fmt.Sprintf("%.64q is not day or month", by)}
	}
	calendar.ByMonth = query.Get("by") == "month"
	if calendar.Since, err = parseBound(query, "since", calendar.Location); err != nil {
		return calendar, err
	}
	if calendar.Until, err = parseBound(query, "until", calendar.Location); err == nil && query.Has("until") && !calendar.Until.After(calendar.Since) {
		err = &claim.FieldError{Field: "until", Problem: fmt.Sprintf("%q is not after since", query.Get("until"))}
	}
	return calendar, err
}

func parseBound(query url.Values, name string, location *time.Location) (time.Time, error) {
	if !query.Has(name) {
		return time.Time{}, nil
	}
	// The plus sign of an offset arrives as a space unless the caller has escaped it.
	text := strings.Replace(query.Get(name), " ", "+", 1)
	if instant, err := time.Parse(time.RFC3339, text); err == nil {
		return instant, nil
	}
	date, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return date, &claim.FieldError{Field: name, Problem: fmt.Sprintf("%.64q is not a date or an RFC 3339 time, such as 2027-01-31 or 2027-01-31T09:00:00Z", query.Get(name))}
	}
	start := time.Date(date.Year(), date.Month(), date.Day(), 0, 0, 0, 0, location)
	if start.Day() != date.Day() {
		// Daylight saving time skips this midnight, so the day starts at that change.
		_, start = start.ZoneBounds()
	}
	return start, nil
}

// ParseSampleQuery reads the parameters of a sample, except limit and unreviewed. The error is a *claim.FieldError.
func ParseSampleQuery(query url.Values) (sample report.SampleQuery, err error) {
	if query.Has("rate") {
		if sample.Rate, err = strconv.ParseFloat(query.Get("rate"), 64); err != nil || !(sample.Rate > 0 && sample.Rate <= 1) {
			return sample, &claim.FieldError{Field: "rate", Problem: fmt.Sprintf("%.64q is not a fraction above 0 and up to 1, such as 0.001", query.Get("rate"))}
		}
	}
	calendar, err := ParseCalendar(query)
	sample.Period, sample.After = calendar.Period, query.Get("after")
	return sample, err
}

// reviewBody is the body of POST /v1/claims/{id}/review.
type reviewBody struct {
	Verdict     claim.Verdict `json:"verdict"`
	PayoutCents *int64        `json:"payout_cents"`
}

// ReviewReceipt replaces the certified review for a token that may not read. That record says whether the review agrees with
// the commit, which would disclose the total of an amendment's history, and teach the reviewer the models' answers.
type ReviewReceipt struct {
	ClaimID string `json:"claim_id"`
}

// ParseReview decodes the body of a review. The error is a *claim.FieldError.
func ParseReview(content []byte) (answer record.ReviewAnswer, _ error) {
	var body reviewBody
	if json.Unmarshal(textdecoding.DecodeBytes(content), &body, json.RejectUnknownMembers(true)) != nil {
		return answer, &claim.FieldError{Field: "review", Problem: `must be a JSON object with only "verdict", which is "approve" or "deny", and the integer "payout_cents"`}
	}
	if answer.Verdict = body.Verdict; body.PayoutCents != nil {
		answer.PayoutCents = *body.PayoutCents
	} else if body.Verdict == claim.Approve {
		return answer, &claim.FieldError{Field: "payout_cents", Problem: "is required for an approval"}
	}
	return answer, answer.Validate()
}

// The methods that take a query pass it to their route unchanged.

// ListClaims is report.Index.ListClaims.
func (c *Client) ListClaims(ctx context.Context, query url.Values) (report.ClaimPage, error) {
	return readPage[report.ClaimPage](ctx, c, "/v1/reports/claims", query, 0)
}

// SumPayments is report.Index.SumPayments.
func (c *Client) SumPayments(ctx context.Context, query url.Values) (report.PaymentReport, error) {
	return readPage[report.PaymentReport](ctx, c, "/v1/reports/payments", query, 0)
}

// SumTokens is report.Index.SumTokens.
func (c *Client) SumTokens(ctx context.Context, query url.Values) (report.TokenReport, error) {
	return readPage[report.TokenReport](ctx, c, "/v1/reports/tokens", query, 0)
}

// EstimateErrors is report.Index.EstimateErrors.
func (c *Client) EstimateErrors(ctx context.Context, query url.Values) (report.ErrorReport, error) {
	return readPage[report.ErrorReport](ctx, c, "/v1/reports/errors", query, 0)
}

// DrawSample is report.Index.DrawSample.
func (c *Client) DrawSample(ctx context.Context, query url.Values) (report.SamplePage, error) {
	return readPage[report.SamplePage](ctx, c, "/v1/sample", query, 0)
}

// GetBlindClaim is client.Client.GetBlindClaim.
func (c *Client) GetBlindClaim(ctx context.Context, claimID string) (*client.BlindClaim, error) {
	return readClaim[client.BlindClaim](ctx, c, claimID, "/blind", 0)
}

// GetTimeline is client.Client.GetTimeline.
func (c *Client) GetTimeline(ctx context.Context, claimID string, attempt int) (*client.Timeline, error) {
	suffix := "/timeline"
	if attempt != 0 {
		suffix += "?attempt=" + strconv.Itoa(attempt)
	}
	return readClaim[client.Timeline](ctx, c, claimID, suffix, 0)
}

// SubmitReview is client.Client.SubmitReview, but the event is nil if the gateway sends a ReviewReceipt.
func (c *Client) SubmitReview(ctx context.Context, claimID string, answer record.ReviewAnswer) (*verify.Event, error) {
	if err := claim.ValidateID(claimID); err != nil {
		return nil, err
	}
	body, err := json.Marshal(answer)
	if err != nil {
		return nil, err
	}
	response, err := sendRequest[struct {
		ReviewReceipt
		verify.Event
	}](ctx, c, "/v1/claims/"+claimID+"/review", body, 0)
	if err != nil || response.ClaimID == claimID {
		return nil, err
	}
	return &response.Event, nil
}
