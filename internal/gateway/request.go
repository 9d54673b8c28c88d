package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/reservation"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
)

// transferTimeout bounds the upload of a claim and the download of responseChunkBytes.
const transferTimeout = 30 * time.Second

// request decodes and validates the inputs of one HTTP request.
type request struct {
	*http.Request
	bodyDigest [sha256.Size]byte
	// bodyReservation carries the capacity that readBody has reserved.
	bodyReservation context.Context
	writer          http.ResponseWriter
	query           url.Values
	token           deployment.Token
	// ticket and options are zero unless the route has isSubmission.
	ticket  *arrivalTicket
	options client.SubmitOptions
	// receiveTime is when the request, with its body if it has one, was received. Its timeouts start then.
	receiveTime time.Time
	// readDeadline ends all steps of the route. It is zero for a submission.
	readDeadline time.Time
	// wait is the value that getWait has returned.
	wait        time.Duration
	hasWaitSlot bool
	// backlogKey is nil unless the load shedder counts the request.
	backlogKey *callerKey
	// narrativeIDs lists, for the access log, the claims whose narratives are in the response.
	narrativeIDs []string
	// needsConfirmation is set once the response can depend on the cluster's data.
	needsConfirmation bool
}

func newParameterProblem(name, format string, arguments ...any) error {
	problem := api.NewProblem(http.StatusBadRequest, api.CodeInvalidParameter, name+": "+fmt.Sprintf(format, arguments...))
	problem.Field = name
	return problem
}

func (r *request) parseQuery(knownNames []string) (err error) {
	if r.query, err = url.ParseQuery(r.URL.RawQuery); err != nil {
		return newParameterProblem("query", "%v", err)
	}
	for name, values := range r.query {
		if !slices.Contains(knownNames, name) {
			return newParameterProblem(name, "unknown query parameter; this path takes %q", knownNames)
		}
		if len(values) > 1 {
			return newParameterProblem(name, "the parameter is given %d times", len(values))
		}
	}
	return nil
}

func (r *request) getWait(defaultWait time.Duration) (time.Duration, error) {
	if !r.query.Has("wait") {
		r.wait = defaultWait
		return defaultWait, nil
	}
	text := r.query.Get("wait")
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 || wait > api.MaxWait {
		return 0, newParameterProblem("wait", "%q is not a duration from 0s to %s, such as 30s", text, api.MaxWait)
	}
	r.wait = min(wait, api.MaxEffectiveWait)
	return r.wait, nil
}

func (r *request) getInteger(name string, defaultValue, minimum, maximum int) (int, error) {
	if !r.query.Has(name) {
		return defaultValue, nil
	}
	text := r.query.Get(name)
	value, err := strconv.Atoi(text)
	if err != nil || value < minimum || value > maximum {
		return 0, newParameterProblem(name, "%q is not an integer from %d to %d", text, minimum, maximum)
	}
	return value, nil
}

func (r *request) getBoolean(name string) (bool, error) {
	value, err := strconv.ParseBool(r.query.Get(name))
	if err != nil && r.query.Has(name) {
		return false, newParameterProblem(name, "%q is not true or false", r.query.Get(name))
	}
	return value, nil
}

func (r *request) getSubmitOptions() (options client.SubmitOptions, err error) {
	if options.PredecessorID = r.query.Get("predecessor"); options.PredecessorID == "" && r.query.Has("predecessor") {
		return options, newParameterProblem("predecessor", "must be a claim ID, and is empty")
	}
	options.IsBulk, err = r.getBoolean("bulk")
	return options, err
}

func (r *request) getLimit() (int, error) {
	return r.getInteger("limit", api.DefaultFeedLimit, 1, api.MaxFeedLimit)
}

// getEnumList returns the comma-separated values of a parameter, each of which must be in allowed.
func getEnumList[Value ~string](r *request, name string, allowed []Value) (values []Value, err error) {
	if !r.query.Has(name) {
		return nil, nil
	}
	for text := range strings.SplitSeq(r.query.Get(name), ",") {
		if !slices.Contains(allowed, Value(text)) {
			return nil, newParameterProblem(name, "%q is not one of %q", text, allowed)
		}
		values = append(values, Value(text))
	}
	return values, nil
}

// getPeriod returns the parameters since and until.
func (r *request) getPeriod() (period client.Period, err error) {
	if period.Since, err = r.getTime("since"); err != nil {
		return period, err
	}
	if period.Until, err = r.getTime("until"); err != nil {
		return period, err
	}
	if r.query.Has("until") && !period.Until.After(period.Since) {
		return period, newParameterProblem("until", "%q is not after since", r.query.Get("until"))
	}
	return period, nil
}

func (r *request) getTime(name string) (time.Time, error) {
	if !r.query.Has(name) {
		return time.Time{}, nil
	}
	// The plus sign of an offset arrives as a space unless the caller has escaped it.
	instant, err := time.Parse(time.RFC3339, strings.Replace(r.query.Get(name), " ", "+", 1))
	if err == nil {
		// Parse accepts offsets that RFC 3339 does not, and that a response therefore cannot hold.
		_, err = instant.MarshalText()
	}
	if err != nil {
		return time.Time{}, newParameterProblem(name, "%q is not an RFC 3339 time, such as 2027-01-31T00:00:00Z", r.query.Get(name))
	}
	return instant, nil
}

func (r *request) readClaim() (*claim.Claim, error) {
	body, err := r.readBody(claim.MaxRetryBytes, claim.ErrTooLarge)
	if err != nil {
		return nil, err
	}
	return claim.Parse(body)
}

// readBody reads no more than maxBytes of the body, and none of it if the declared length is larger.
func (r *request) readBody(maxBytes int64, errTooLarge error) (body []byte, err error) {
	if r.ContentLength > maxBytes {
		return nil, errTooLarge
	}
	if r.ContentLength >= 0 {
		maxBytes = r.ContentLength
	}
	// A wait for capacity would keep the requests of all other tokens behind this one's ticket.
	if !reservation.TryResize(r.bodyReservation, int(maxBytes)) {
		return nil, errBodyCapacity
	}
	controller := http.NewResponseController(r.writer)
	_ = controller.SetReadDeadline(time.Now().Add(transferTimeout))
	r.ticket.holdDuringUpload(func() { body, err = io.ReadAll(http.MaxBytesReader(r.writer, r.Body, maxBytes)) })
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, errTooLarge
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, api.NewProblem(http.StatusServiceUnavailable, api.CodeUnavailable, fmt.Sprintf("the request body did not arrive within %v; send it again", transferTimeout))
	}
	if err != nil {
		return nil, api.NewProblem(http.StatusBadRequest, api.CodeInvalidClaim, "the request body is incomplete: "+err.Error())
	}
	reservation.Shrink(r.bodyReservation, len(body))
	// An expired read deadline would cancel the request while it waits for its decision.
	_ = controller.SetReadDeadline(time.Time{})
	r.receiveTime, r.needsConfirmation, r.bodyDigest = time.Now(), true, sha256.Sum256(body)
	return body, nil
}

// assignHistory returns errOrderUnknown if a pause has erased the position of r in the history of content.
// A request that names its predecessor needs no position, and would block that predecessor if it kept one.
func (h *handler) assignHistory(r *request, content requestContent) error {
	if r.options.PredecessorID != "" {
		r.ticket.leaveQueue()
		if invalid, isInvalid := errors.AsType[*claim.FieldError](r.options.Validate(content.claimIDs[0])); isInvalid {
			return newParameterProblem(invalid.Field, "%s", invalid.Problem)
		}
		return nil
	}
	content.bodyDigest, r.ticket.isOriginal = r.bodyDigest, content.isOriginal && len(content.claimIDs) == 1
	return h.pauses.checkOrder(content, r.ticket)
}

// beginAdmission must follow assignHistory. It waits until the earlier submissions of that history have reached
// the client, which their own timeouts bound, and returns the context for the admission of this one.
// It returns errUploadOvertaken if a later one has preceded it.
func (r *request) beginAdmission() (context.Context, context.CancelFunc, error) {
	if r.options.PredecessorID == "" {
		<-r.ticket.reachedFront
		if r.ticket.isOvertaken && !r.ticket.isOriginal {
			return nil, nil, errUploadOvertaken
		}
	}
	timeout := max(r.wait, minAdmissionTimeout)
	if r.options.IsBulk {
		timeout = bulkAdmissionTimeout
	}
	ctx, cancel := context.WithDeadline(r.Context(), r.receiveTime.Add(timeout))
	return ctx, cancel, nil
}
