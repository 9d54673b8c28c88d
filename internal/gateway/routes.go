package gateway

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	_ "embed" // For openapi.json.
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/gateway/console"
)

//go:embed openapi.json
var openAPIDocument []byte

// handler holds what the routes share.
type handler struct {
	// serving ends when a shutdown begins.
	serving     context.Context
	config      *cluster.Config
	client      *client.Client
	monitor     *console.Monitor
	tokenDigest [sha256.Size]byte
	logger      *slog.Logger
	metrics     *metrics
	// failureLog limits the warnings of an outage, in which every request fails.
	failureLog rate.Sometimes
}

// route is one JSON operation of openapi.json.
type route struct {
	method, path string
	isPublic     bool
	// parameters names the query parameters. Any other is refused, because a misspelled cursor
	// would otherwise replay the feed.
	parameters []string
	// serve returns the body of a 200 response, a *api.PendingResponse or an error.
	serve func(*request) (any, error)
}

func (h *handler) listRoutes() []route {
	return []route{
		{method: http.MethodPost, path: "/v1/claims", parameters: []string{"wait"}, serve: h.submitClaim},
		{method: http.MethodPost, path: "/v1/amendments", serve: h.submitAmendments},
		{method: http.MethodGet, path: "/v1/claims/{id}", serve: serveClaimRead(h.client.Get)},
		{method: http.MethodGet, path: "/v1/claims/{id}/latest", serve: serveClaimRead(h.client.GetLatest)},
		{method: http.MethodGet, path: "/v1/claims/{id}/history", serve: serveClaimRead(h.readHistory)},
		{method: http.MethodGet, path: "/v1/claims/{id}/audit", serve: serveClaimRead(h.client.GetAudit)},
		{method: http.MethodGet, path: "/v1/decisions", parameters: []string{"after", "limit", "wait", "outcome"}, serve: h.readFeed},
		{method: http.MethodGet, path: "/v1/status", parameters: []string{"committee"}, serve: h.readStatus},
		{method: http.MethodGet, path: "/v1/evidence", serve: h.listEvidence},
		{method: http.MethodGet, path: "/v1/activity", serve: func(*request) (any, error) { return h.monitor.GetReport(), nil }},
		{method: http.MethodGet, path: "/healthz", isPublic: true, serve: checkHealth},
		{method: http.MethodGet, path: "/readyz", isPublic: true, serve: h.checkReadiness},
		{method: http.MethodGet, path: "/openapi.json", isPublic: true, serve: func(*request) (any, error) {
			return jsontext.Value(openAPIDocument), nil
		}},
	}
}

func newHandler(serving context.Context, config *deployment.GatewayConfig, clusterClient *client.Client, monitor *console.Monitor, logger *slog.Logger) http.Handler {
	h := &handler{
		serving:     serving,
		config:      config.Cluster,
		client:      clusterClient,
		monitor:     monitor,
		tokenDigest: sha256.Sum256([]byte(config.Token)),
		logger:      logger,
		metrics:     newMetrics(clusterClient),
		failureLog:  rate.Sometimes{Interval: time.Second},
	}
	mux := http.NewServeMux()
	for _, current := range h.listRoutes() {
		mux.Handle(current.method+" "+current.path, h.serveRoute(current))
		mux.Handle(current.path, h.serveRoute(route{path: current.path, isPublic: true, serve: func(r *request) (any, error) {
			r.writer.Header().Set("Allow", current.method)
			return nil, api.NewProblem(http.StatusMethodNotAllowed, api.CodeMethodNotAllowed, fmt.Sprintf("%s takes the method %s", current.path, current.method))
		}}))
	}
	mux.Handle("GET "+console.PathPrefix, console.NewHandler())
	mux.Handle("GET /{$}", http.RedirectHandler(console.PathPrefix, http.StatusFound))
	mux.Handle("GET /metrics", h.metrics.newHandler())
	mux.Handle("/", h.serveRoute(route{path: "unknown", isPublic: true, serve: func(*request) (any, error) {
		return nil, api.NewProblem(http.StatusNotFound, api.CodeUnknownRoute, "the gateway has no such path; /openapi.json lists the paths")
	}}))
	return mux
}

// serveRoute adds authentication, encoding, metrics and logging to one route. It logs the route's
// pattern and never the URL or a body, which hold claim data.
func (h *handler) serveRoute(current route) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		start := time.Now()
		body, err := h.callRoute(current, writer, httpRequest)
		status := writeResponse(writer, body, err)
		duration := time.Since(start)
		h.metrics.observeRequest(current.path, status, duration)
		if status >= http.StatusInternalServerError && !current.isPublic && httpRequest.Context().Err() == nil {
			h.failureLog.Do(func() { h.logger.Warn("request failed", "route", current.path, "status", status, "error", err) })
		}
		h.logger.LogAttrs(h.serving, slog.LevelDebug, "request",
			slog.String("route", current.path), slog.Int("status", status), slog.Duration("duration", duration))
	}
}

func (h *handler) callRoute(current route, writer http.ResponseWriter, httpRequest *http.Request) (any, error) {
	r := &request{Request: httpRequest, writer: writer}
	if !current.isPublic {
		if !h.isAuthorized(httpRequest) {
			return nil, api.ErrUnauthorized
		}
		if err := r.parseQuery(current.parameters); err != nil {
			return nil, err
		}
	}
	return current.serve(r)
}

// isAuthorized compares digests, so that its duration reveals neither the token nor its length.
func (h *handler) isAuthorized(httpRequest *http.Request) bool {
	scheme, token, _ := strings.Cut(httpRequest.Header.Get("Authorization"), " ")
	digest := sha256.Sum256([]byte(strings.TrimSpace(token)))
	return subtle.ConstantTimeCompare(digest[:], h.tokenDigest[:]) == 1 && strings.EqualFold(scheme, "Bearer")
}

// limitWait returns a context that ends at deadline, or as soon as a shutdown begins.
func (h *handler) limitWait(ctx context.Context, deadline time.Time) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	stop := context.AfterFunc(h.serving, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
