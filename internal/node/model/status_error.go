package model

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
)

// errorIdentifierPattern matches values such as context_length_exceeded and messages[0].role, and no
// sentence or number.
var errorIdentifierPattern = regexp.MustCompile(`^(?:[A-Za-z_.]|\[\d\]){1,48}$`)

// refusalTopicPattern finds what a refusal concerns in its identifiers or its message.
var refusalTopicPattern = regexp.MustCompile(`response_format|schema|stream_options|\bstream|\brole|system (?:message|prompt|instruction)|context|content_filter|temperature|max_completion_tokens`)

var (
	transientStatuses = []int{http.StatusOK, http.StatusRequestTimeout, http.StatusConflict}
	// A proxy ends a request that is silent for too long with one of proxyTimeoutStatuses. 524 is Cloudflare's.
	proxyTimeoutStatuses = []int{http.StatusGatewayTimeout, 524}
	// Servers refuse a parameter that they do not support with one of refusalStatuses.
	refusalStatuses = []int{http.StatusBadRequest, http.StatusNotFound, http.StatusUnprocessableEntity}
)

// newStatusError describes a failed response, whose body had the "error" member details. It omits
// the provider's message, which may repeat the key or the claim, because the node logs the error.
func (e *endpoint) newStatusError(response *http.Response, details any) *EndpointError {
	status := response.StatusCode
	words := []string{fmt.Sprint(status), http.StatusText(status)}
	members, _ := details.(object)
	if code, _ := members["code"].(float64); status == http.StatusOK {
		words = append(words, "with an error")
		if code >= http.StatusBadRequest && code < 600 {
			status = int(code)
			words = append(words, fmt.Sprint("code=", status))
		}
	}
	for _, name := range []string{"type", "code", "param"} {
		value, _ := members[name].(string)
		containsKey := e.config.apiKey != "" && strings.Contains(value, e.config.apiKey)
		if errorIdentifierPattern.MatchString(value) && !containsKey {
			words = append(words, name+"="+value)
		}
	}
	if repair := e.suggestRepair(status, details); repair != "" {
		words = append(words, "("+repair+")")
	}
	// OpenRouter sends 402 with Retry-After while the requests in flight reserve the account's spending budget.
	isRateLimited := status == http.StatusTooManyRequests || status == http.StatusPaymentRequired && response.Header.Get("Retry-After") != ""
	return &EndpointError{
		Cause:         fmt.Errorf("model endpoint returned HTTP %s", strings.Join(words, " ")),
		IsTransient:   isRateLimited || status >= http.StatusInternalServerError || slices.Contains(transientStatuses, status),
		IsRateLimited: isRateLimited,
		RetryAfter:    parseRetryAfter(response.Header),
	}
}

// suggestRepair names the setting that may avoid a failure, or returns "". It repeats nothing of details.
func (e *endpoint) suggestRepair(status int, details any) string {
	suggestValues := func(key string, values ...string) string {
		if len(values) == 0 {
			return ""
		}
		return fmt.Sprintf("if every call fails, try %s %s in model.json", key, strings.Join(values, " or "))
	}
	if slices.Contains(proxyTimeoutStatuses, status) && !e.config.Stream {
		return suggestValues("stream", "true")
	}
	if !slices.Contains(refusalStatuses, status) {
		return ""
	}
	members, _ := details.(object)
	switch topic := refusalTopicPattern.FindString(strings.ToLower(fmt.Sprintln(members["param"], details))); {
	case topic == "" || topic == "response_format" || topic == "schema":
		return suggestValues("response_format", responseFormats[slices.Index(responseFormats, e.config.ResponseFormat)+1:]...)
	case topic == "role" || strings.HasPrefix(topic, "system"):
		return suggestValues("system_role", systemRoles[slices.Index(systemRoles, e.config.SystemRole)+1:]...)
	case topic == "stream":
		return suggestValues("stream", fmt.Sprint(!e.config.Stream))
	case topic == "stream_options":
		return suggestValues("extra_body.stream_options", "null")
	}
	return ""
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
