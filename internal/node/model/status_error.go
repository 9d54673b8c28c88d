package model

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
)

// errorIdentifierPattern matches values such as context_length_exceeded, and no sentence or number.
var errorIdentifierPattern = regexp.MustCompile(`^[A-Za-z_.]{1,48}$`)

var (
	transientStatuses = []int{http.StatusOK, http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests}
	// Servers refuse a response_format that they do not support with one of formatRefusalStatuses.
	formatRefusalStatuses = []int{http.StatusBadRequest, http.StatusNotFound, http.StatusUnprocessableEntity}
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
	if weaker := responseFormats[slices.Index(responseFormats, e.config.ResponseFormat)+1:]; len(weaker) > 0 && slices.Contains(formatRefusalStatuses, status) {
		words = append(words, fmt.Sprintf("(if every call fails, try response_format %s in model.json)", strings.Join(weaker, " or ")))
	}
	return &EndpointError{
		Cause:         fmt.Errorf("model endpoint returned HTTP %s", strings.Join(words, " ")),
		IsTransient:   status >= http.StatusInternalServerError || slices.Contains(transientStatuses, status),
		IsRateLimited: status == http.StatusTooManyRequests,
		RetryAfter:    parseRetryAfter(response.Header),
	}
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
