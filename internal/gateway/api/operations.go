package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// Pending is an admitted submission.
type Pending struct {
	client  *Client
	subject *claim.Claim
	result  *verify.Result
}

// PostClaim makes one submission request. It returns client.ErrPending if the claim is admitted
// and wait passes before its decision.
func (c *Client) PostClaim(ctx context.Context, subject *claim.Claim, wait time.Duration) (*verify.Result, error) {
	subject = subject.WithDefaultAttempt()
	if err := subject.Validate(); err != nil {
		return nil, err
	}
	result, err := sendRequest[verify.Result](ctx, c, buildSubmissionTarget(ctx, "/v1/claims", url.Values{"wait": {wait.String()}}), subject.Encode(), wait)
	if err == nil && result.Decision.ClaimID != subject.ID {
		return nil, fmt.Errorf("%w: %s answered without a decision on claim %s", ErrForeignResponse, c.baseURL, subject.ID)
	}
	return result, err
}

// CheckSubmissionRoute returns nil if a submission reaches the gateway. It sends an empty claim, which has no effect.
func (c *Client) CheckSubmissionRoute(ctx context.Context) error {
	_, err := sendRequest[struct{}](ctx, c, "/v1/claims?wait=0s", []byte("{}"), 0)
	if _, isInvalid := errors.AsType[*claim.FieldError](err); isInvalid {
		return nil
	}
	return cmp.Or(err, ErrForeignResponse)
}

// buildSubmissionTarget adds the client.SubmitOptions of ctx to query.
func buildSubmissionTarget(ctx context.Context, path string, query url.Values) string {
	options := client.GetSubmitOptions(ctx)
	if options.PredecessorID != "" {
		query.Set("predecessor", options.PredecessorID)
	}
	if options.IsBulk {
		query.Set("bulk", "true")
	}
	return (&url.URL{Path: path, RawQuery: query.Encode()}).String()
}

// Submit returns once subject is admitted.
func (c *Client) Submit(ctx context.Context, subject *claim.Claim) (*Pending, error) {
	result, err := c.PostClaim(ctx, subject, 0)
	if err != nil && !errors.Is(err, client.ErrPending) {
		return nil, err
	}
	return &Pending{client: c, subject: subject, result: result}, nil
}

// PostAmendments makes one request for as many of subjects as fit, with the rules of
// client.Client.SubmitAmendments. It returns how many were admitted.
func (c *Client) PostAmendments(ctx context.Context, subjects []*claim.Claim) (admittedCount int, err error) {
	body := []byte{}
	for _, subject := range subjects[:min(len(subjects), MaxAmendmentCount)] {
		subject = subject.WithDefaultAttempt()
		if err := subject.Validate(); err != nil {
			return 0, err
		}
		line := append(subject.Encode(), '\n')
		if len(body)+len(line) > MaxAmendmentsBytes {
			break
		}
		body = append(body, line...)
	}
	response, err := sendRequest[AmendmentsResponse](ctx, c, buildSubmissionTarget(ctx, "/v1/amendments", url.Values{}), body, 0)
	switch {
	case err != nil:
		return 0, err
	case response.Problem != nil:
		return response.AdmittedCount, response.Problem
	}
	return response.AdmittedCount, nil
}

// Wait returns the result of the submitted attempt. It repeats the submission, which is idempotent.
func (p *Pending) Wait(ctx context.Context) (*verify.Result, error) {
	if p.result != nil {
		return p.result, nil
	}
	return p.client.decideClaim(ctx, p.subject, true)
}

// Decide submits subject and waits for its result. After an admission it retries through
// failures of the gateway until ctx ends, and then returns client.ErrPending.
func (c *Client) Decide(ctx context.Context, subject *claim.Claim) (*verify.Result, error) {
	return c.decideClaim(ctx, subject, false)
}

func (c *Client) decideClaim(ctx context.Context, subject *claim.Claim, isAdmitted bool) (*verify.Result, error) {
	for {
		result, err := c.PostClaim(ctx, subject, DefaultWait)
		isAdmitted = isAdmitted || errors.Is(err, client.ErrPending)
		isTransient := errors.Is(err, client.ErrPending) || errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded)
		if !isAdmitted || !isTransient {
			return result, err
		}
		if !delay.Sleep(ctx, time.Second) {
			return nil, fmt.Errorf("%w: %w", client.ErrPending, ctx.Err())
		}
	}
}

func readClaim[Response any](ctx context.Context, c *Client, claimID, suffix string, wait time.Duration) (*Response, error) {
	// A valid claim ID needs no escaping.
	if err := claim.ValidateID(claimID); err != nil {
		return nil, err
	}
	return sendRequest[Response](ctx, c, "/v1/claims/"+claimID+suffix, nil, wait)
}

// Get returns the commit of claimID, or else its latest abort. For the ID of an overturning resolution
// it returns a *client.OverturnError.
func (c *Client) Get(ctx context.Context, claimID string) (*verify.Result, error) {
	return c.readResult(ctx, claimID, "", 0)
}

// WaitFinalized is Get with a long poll, which ends when claimID is neither pending nor waiting for ballots, or after wait.
func (c *Client) WaitFinalized(ctx context.Context, claimID string, wait time.Duration) (*verify.Result, error) {
	deadline := time.Now().Add(wait)
	result, err := c.Get(ctx, claimID)
	for (errors.Is(err, client.ErrPending) || err == nil && result.IsWaiting()) && time.Now().Before(deadline) {
		requestWait := min(max(0, time.Until(deadline)), MaxEffectiveWait)
		result, err = c.readResult(ctx, claimID, "?wait="+url.QueryEscape(requestWait.String()), requestWait)
	}
	return result, err
}

func (c *Client) readResult(ctx context.Context, claimID, query string, wait time.Duration) (*verify.Result, error) {
	response, err := readClaim[struct {
		verify.Result
		Record *record.Entry `json:"record"`
	}](ctx, c, claimID, query, wait)
	switch {
	case err != nil:
		return nil, err
	case response.Record != nil:
		return nil, &client.OverturnError{Resolution: &verify.Event{Record: *response.Record, Certificate: response.Certificate}}
	}
	return &response.Result, nil
}

// GetLatest returns the newest commit in the history of claimID, or else the newest abort.
func (c *Client) GetLatest(ctx context.Context, claimID string) (*verify.Result, error) {
	return readClaim[verify.Result](ctx, c, claimID, "/latest", 0)
}

// GetLatestState is GetLatest with the history's resolution and the amount that is owed.
func (c *Client) GetLatestState(ctx context.Context, claimID string) (*client.LatestState, error) {
	return readClaim[client.LatestState](ctx, c, claimID, "/latest", 0)
}

// GetFullHistory is GetHistory with the history's resolutions and the amount that is owed.
func (c *Client) GetFullHistory(ctx context.Context, claimID string) (*client.History, error) {
	return readClaim[client.History](ctx, c, claimID, "/history", 0)
}

// GetHistory returns every result in the history of claimID, in order.
func (c *Client) GetHistory(ctx context.Context, claimID string) ([]verify.Result, error) {
	response, err := c.GetFullHistory(ctx, claimID)
	if err != nil {
		return nil, err
	}
	return response.Results, nil
}

// GetDecidedHistory is GetHistory, but returns client.ErrPending while the history has an undecided attempt.
func (c *Client) GetDecidedHistory(ctx context.Context, claimID string) ([]verify.Result, error) {
	if progress, err := readClaim[client.HistoryProgress](ctx, c, claimID, "/progress", 0); err != nil {
		return nil, err
	} else if progress.Pending {
		return nil, client.ErrPending
	}
	return c.GetHistory(ctx, claimID)
}

// GetAudit returns the audit bundle of the result that Get returns.
func (c *Client) GetAudit(ctx context.Context, claimID string) (*verify.AuditBundle, error) {
	return readClaim[verify.AuditBundle](ctx, c, claimID, "/audit", 0)
}

// GetAttemptAudit returns the audit bundle of one attempt of claimID.
func (c *Client) GetAttemptAudit(ctx context.Context, claimID string, attempt int) (*verify.AuditBundle, error) {
	return readClaim[verify.AuditBundle](ctx, c, claimID, "/audit?attempt="+strconv.Itoa(attempt), 0)
}

// GetCommitteeStatus returns the status of one committee.
func (c *Client) GetCommitteeStatus(ctx context.Context, committee int) (*StatusResponse, error) {
	return sendRequest[StatusResponse](ctx, c, "/v1/status?committee="+strconv.Itoa(committee), nil, 0)
}

// GetStatus returns the status of each committee.
func (c *Client) GetStatus(ctx context.Context) ([]record.Status, error) {
	var statuses []record.Status
	for committeeCount := 1; len(statuses) < committeeCount; {
		response, err := c.GetCommitteeStatus(ctx, len(statuses))
		if err != nil {
			return nil, err
		}
		statuses, committeeCount = append(statuses, response.Status), response.CommitteeCount
	}
	return statuses, nil
}

// GetPolicy returns the policy under which committee admits claims.
func (c *Client) GetPolicy(ctx context.Context, committee int) (*checker.Policy, error) {
	document, err := sendRequest[jsontext.Value](ctx, c, "/v1/policy?committee="+strconv.Itoa(committee), nil, 0)
	if err != nil {
		return nil, err
	}
	return checker.ParseAdoptedPolicy(*document)
}

// ListEvidence returns every exclusion record, with its evidence and certificate.
func (c *Client) ListEvidence(ctx context.Context) ([]verify.Event, error) {
	response, err := sendRequest[EvidenceResponse](ctx, c, "/v1/evidence", nil, 0)
	if err != nil {
		return nil, err
	}
	return response.Evidence, nil
}
