package model

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/internal/protocol/jsonbound"
)

// errorIdentifierPattern matches values such as context_length_exceeded and messages[0].role, and no
// sentence or number.
var errorIdentifierPattern = regexp.MustCompile(`^(?:[A-Za-z_.]|\[\d\]){1,48}$`)

// These patterns, and those of settingHints, apply to providerError.text.
var (
	creditPattern        = regexp.MustCompile(`insufficient[_ ](?:quota|balance|credits)|credit balance|billing_(?:disabled|hard_limit|not_active)|api usage limits`)
	contextLengthPattern = regexp.MustCompile(`context[_ ](?:length|size|window|limit)|(?:prompt|input) (?:is )?too long|input token count|maximum model length`)
	contentFilterPattern = regexp.MustCompile(`content_filter|content_policy|invalid_prompt`)
)

// settingHints maps a refusal to the key of model.json that it concerns. The first match applies.
var settingHints = []struct {
	pattern       *regexp.Regexp
	setting, hint string
}{
	{regexp.MustCompile(`api[_ ]key|unauthenticated`), "api_key_file", keyHint},
	{regexp.MustCompile(`model_not_found|deploymentnotfound|invalid[_ ]model|model identifier`), "model", addressHint},
	{regexp.MustCompile(`stream_options`), "stream_options", "try extra_body.stream_options null in model.json"},
	{regexp.MustCompile(`response_format|schema|structured output|requested parameters`), "response_format", "try response_format json_schema_non_strict, json_object or none in model.json"},
	{regexp.MustCompile(`temperature`), "temperature", "try model.json without temperature"},
	{regexp.MustCompile(`max_(?:completion_)?tokens`), "max_completion_tokens", "check max_completion_tokens, or extra_body.max_tokens, in model.json"},
	{regexp.MustCompile(`\brole|system (?:message|prompt|instruction)|developer instruction`), "system_role", "try system_role developer or user in model.json"},
	{regexp.MustCompile(`\bstream`), "stream", "try the other value of stream in model.json"},
}

const (
	keyHint     = "the key is wrong, has expired or lacks a permission"
	addressHint = "check base_url and model in model.json"
)

var (
	transientStatuses = []int{http.StatusOK, http.StatusRequestTimeout, http.StatusConflict, http.StatusFailedDependency}
	// A proxy ends a request that is silent for too long with one of proxyTimeoutStatuses. 524 is Cloudflare's.
	proxyTimeoutStatuses = []int{http.StatusGatewayTimeout, 524}
	// Servers refuse the content of a request with one of refusalStatuses.
	refusalStatuses = []int{http.StatusBadRequest, http.StatusNotFound, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity}
)

// errorBody is the part of a response that describes a failure. It may repeat the key or the claim, so Error omits it.
type errorBody string

func (errorBody) Error() string { return "model endpoint reported an error" }

// providerError is the content of an error body, whatever its envelope.
type providerError struct {
	// identifiers may be logged. text also has the messages, in lower case, which may repeat the key or the claim.
	identifiers []string
	text        strings.Builder
	status      int
	retryDelay  time.Duration
}

// addValue visits the members in which providers describe an error. It skips the others, such as an echo of the request.
func (p *providerError) addValue(name string, value any) {
	const maxIdentifierCount = 6
	switch value := value.(type) {
	case object:
		for _, member := range []string{"error", "type", "code", "status", "reason", "param", "message", "Message", "detail", "details", "loc", "msg", "retryDelay"} {
			p.addValue(member, value[member])
		}
	case []any:
		for _, element := range value {
			p.addValue(name, element)
		}
	case float64:
		if name == "code" && value >= http.StatusBadRequest && value < 600 {
			p.status = int(value)
		}
	case string:
		p.text.WriteString(strings.ToLower(value) + "\n")
		if name == "retryDelay" {
			p.retryDelay, _ = time.ParseDuration(value) // An invalid delay is none.
		}
		if slices.Contains([]string{"type", "code", "status", "reason", "param"}, name) && len(p.identifiers) < maxIdentifierCount && errorIdentifierPattern.MatchString(value) {
			p.identifiers = append(p.identifiers, name+"="+value)
		}
	}
}

// newStatusError classifies a failed response to request.
func (e *endpoint) newStatusError(request chatRequest, response *http.Response, body errorBody) error {
	var parsed providerError
	var details any
	_ = jsonbound.Unmarshal([]byte(body), &details, jsontext.AllowInvalidUTF8(true)) // The details are optional.
	parsed.addValue("", details)
	status, text := response.StatusCode, parsed.text.String()
	summary := fmt.Sprintf("model endpoint returned HTTP %d %s", status, http.StatusText(status))
	if status == http.StatusOK {
		if summary += " with an error"; parsed.status != 0 {
			status, summary = parsed.status, fmt.Sprint(summary, " code=", parsed.status)
		}
	}
	for _, identifier := range parsed.identifiers {
		if e.config.apiKey == "" || !strings.Contains(identifier, e.config.apiKey) {
			summary += " " + identifier
		}
	}
	if cause := findCauseInClaim(request, status, text); cause != nil {
		return &EndpointError{Cause: fmt.Errorf("%w: %s", cause, summary), MayConcernClaim: true}
	}
	failure := &EndpointError{RetryAfter: max(parseRetryAfter(response.Header), parsed.retryDelay)}
	if hint := failure.classifyFault(status, text); hint != "" {
		summary += " (" + hint + ")"
	}
	failure.Cause = errors.New(summary)
	return failure
}

// findCauseInClaim returns nil for a fault of the endpoint.
func findCauseInClaim(request chatRequest, status int, text string) error {
	// A message may quote the claim, whose author must not be able to turn a fault into an abstention.
	hasPhrase := func(pattern *regexp.Regexp) bool {
		phrase := pattern.FindString(text)
		return phrase != "" && !strings.Contains(strings.ToLower(request.getUserText()), phrase)
	}
	switch {
	case !slices.Contains(refusalStatuses, status):
		return nil
	case hasPhrase(contentFilterPattern):
		return ErrRefused
	// If a brief prompt exceeds the context, the reply limit leaves no space for any.
	case hasPhrase(contextLengthPattern) && !isBriefPrompt(exchangeSize{promptBytes: request.getByteCount()}):
		return ErrPromptTruncated
	}
	return nil
}

// classifyFault sets the fields of e that follow from a response, and returns advice for the operator, or "".
func (e *EndpointError) classifyFault(status int, text string) (hint string) {
	switch {
	// OpenRouter sends 402 with Retry-After while the requests in flight reserve the account's spending budget.
	case status == http.StatusPaymentRequired && e.RetryAfter > 0:
		e.IsTransient, e.IsRateLimited = true, true
	case status == http.StatusPaymentRequired || creditPattern.MatchString(text):
		return "the account's credit is exhausted"
	case status == http.StatusTooManyRequests && strings.Contains(text, "request too large"):
		e.mayConcernLength = true
		return "one request exceeds the quota of a minute; raise the quota or lower the reply limit"
	case status == http.StatusTooManyRequests:
		e.IsTransient, e.IsRateLimited = true, true
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return keyHint
	case slices.Contains(proxyTimeoutStatuses, status):
		e.IsTransient, e.Setting = true, "stream"
		return "if a proxy closes idle connections, set stream to true in model.json"
	case slices.Contains(refusalStatuses, status):
		// A page that is not JSON comes from a proxy, and so does 413 for a request of this size.
		e.MayConcernClaim = text != "" && (status == http.StatusBadRequest || status == http.StatusUnprocessableEntity)
		return e.classifyRefusal(status, text)
	default:
		e.IsTransient = status >= http.StatusInternalServerError || slices.Contains(transientStatuses, status)
	}
	return ""
}

func (e *EndpointError) classifyRefusal(status int, text string) (hint string) {
	if contextLengthPattern.MatchString(text) {
		e.mayConcernLength = true
		return "the context must hold the prompt and the reply limit"
	}
	for _, candidate := range settingHints {
		if candidate.pattern.MatchString(text) {
			e.Setting, e.MayConcernClaim = candidate.setting, false
			return candidate.hint
		}
	}
	if status == http.StatusNotFound {
		return addressHint
	}
	e.mayConcernLength = true
	return "if every call fails, run quorate model check"
}

func parseRetryAfter(header http.Header) time.Duration {
	for _, text := range []string{header.Get("Retry-After-Ms") + "ms", header.Get("Retry-After") + "s"} {
		if duration, err := time.ParseDuration(text); err == nil {
			return max(0, duration)
		}
	}
	if date, err := http.ParseTime(header.Get("Retry-After")); err == nil {
		return max(0, time.Until(date))
	}
	return 0
}
