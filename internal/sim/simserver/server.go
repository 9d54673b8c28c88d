// Package simserver serves simulated models over the OpenAI chat-completions protocol.
package simserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/sim/simmodel"
	"github.com/lorvane/quorate/internal/transport/httpserver"
)

const maxRequestBytes = 1 << 20

type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

type completionRequest struct {
	Model    string    `json:"model"`
	Messages []message `json:"messages"`
	Stream   bool      `json:"stream"`
}

// buffers recycles the bodies of requests and responses.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (r *completionRequest) readFrom(body io.Reader) error {
	content := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(content)
	content.Reset()
	if _, err := content.ReadFrom(body); err != nil {
		return err
	}
	return json.Unmarshal(content.Bytes(), r)
}

type object = map[string]any

type server struct {
	models  map[string]model.Model
	listing []object
}

// NewHandler serves /v1/chat/completions and /v1/models. The model "replica-N"
// answers as replica N of s, and reads the claim from the last message.
func NewHandler(s *scenario.Scenario, clock simmodel.Clock) http.Handler {
	sampler := simmodel.NewSampler(s)
	handler := &server{models: make(map[string]model.Model)}
	for replica := range s.ListReplicas() {
		name := fmt.Sprintf("replica-%d", replica)
		handler.models[name] = sampler.NewModel(replica, clock)
		handler.listing = append(handler.listing, object{"id": name, "object": "model", "created": 0, "owned_by": model.SimulatorFingerprint})
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/chat/completions", handler.serveCompletion)
	mux.HandleFunc("GET /v1/models", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, object{"object": "list", "data": handler.listing})
	})
	return mux
}

// Serve serves the models of s on listener until ctx is done, with TLS and HTTP/2 unless tlsConfig is nil.
// The events of s follow clock.
func Serve(ctx context.Context, listener net.Listener, s *scenario.Scenario, clock simmodel.Clock, tlsConfig *tls.Config) (err error) {
	httpServer := &http.Server{Handler: NewHandler(s, clock), ReadHeaderTimeout: 10 * time.Second, TLSConfig: tlsConfig}
	defer context.AfterFunc(ctx, func() { _ = httpServer.Close() })()
	if tlsConfig != nil {
		err = httpServer.ServeTLS(listener, "", "")
	} else {
		err = httpserver.Serve(httpServer, listener, 0)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

func (s *server) serveCompletion(writer http.ResponseWriter, httpRequest *http.Request) {
	if httpRequest.ContentLength > maxRequestBytes {
		writeError(writer, http.StatusBadRequest, "invalid_request", fmt.Sprintf("the request body is too large: the limit is %d bytes", maxRequestBytes))
		return
	}
	var request completionRequest
	if err := request.readFrom(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes)); err != nil {
		writeError(writer, http.StatusBadRequest, "invalid_request", err.Error())
		return
	}
	if len(request.Messages) == 0 {
		writeError(writer, http.StatusBadRequest, "invalid_request", "messages must not be empty")
		return
	}
	replicaModel := s.models[request.Model]
	if replicaModel == nil {
		writeError(writer, http.StatusNotFound, "model_not_found", fmt.Sprintf("model must be replica-0 to replica-%d", len(s.models)-1))
		return
	}
	userText := request.Messages[len(request.Messages)-1].Content
	if !strings.HasPrefix(userText, "{") { // A node measures the context with such a text.
		writeCompletion(writer, &request, model.Reply{Text: []byte("OK"), PromptTokenCount: len(userText) / simmodel.BytesPerToken, CompletionTokenCount: 1})
		return
	}
	subject, err := parseQuotedClaim(userText)
	if err != nil {
		writeError(writer, http.StatusBadRequest, "invalid_claim", "the content of the last message must be a claim as JSON: "+err.Error())
		return
	}
	reply, err := replicaModel.Ask(httpRequest.Context(), model.Call{Claim: subject, Policy: checker.GetDefaultPolicy()})
	if err != nil {
		writeModelError(writer, err)
		return
	}
	writeCompletion(writer, &request, reply)
}

// parseQuotedClaim removes the history context and the escapes, both of which claim.Parse could refuse.
func parseQuotedClaim(content string) (*claim.Claim, error) {
	if subject, err := claim.Parse([]byte(content)); err == nil {
		return subject, nil
	}
	var members map[string]jsontext.Value
	if err := json.Unmarshal([]byte(content), &members); err != nil {
		return nil, err
	}
	delete(members, "history")
	encoded, err := json.Marshal(members)
	if err != nil {
		return nil, err
	}
	return claim.Parse(encoded)
}
