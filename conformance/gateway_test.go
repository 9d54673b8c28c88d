package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestRecorderValidatesAndKeepsTheChainsThatItsReadersSkip(t *testing.T) {
	for body, expected := range map[string]string{
		`[{"epochs":[{"a":1}]},{"epochs":[{"a":1}]}]`: `[{"epoch_chain":1},{"epoch_chain":1}]`,
		`[{"epochs":[{"a":1}]},{"epochs":[{"a":}]}]`:  "",
		`[{"epochs":[{"a":1}]},]`:                     "",
		"":                                            "",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, body) }))
		operations := make(chan *operation, 1)
		returned := newGatewayClient([]string{server.URL}, operations).sendRequest(t.Context(), operation{Kind: kindFeed})
		server.Close()
		recorded, isValid := <-operations, expected != ""
		if string(returned.Body) != expected || (recorded.Error == "") != isValid || isValid && string(recorded.Body) != body || !isValid && recorded.Body != nil {
			t.Errorf("body %s: returned %s, and recorded %s with the error %q", body, returned.Body, recorded.Body, recorded.Error)
		}
	}
}
