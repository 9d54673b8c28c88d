package gateway

import (
	"context"
	_ "embed" // For openapi.json.
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/client/report"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/combiner"
	"github.com/lorvane/quorate/internal/concurrency/reservation"
	"github.com/lorvane/quorate/internal/concurrency/stallguard"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/gateway/console"
	"github.com/lorvane/quorate/internal/gateway/signin"
	"github.com/lorvane/quorate/internal/transport/httpserver"
)

//go:embed openapi.json
var openAPIDocument []byte

// handler holds what the routes share.
type handler struct {
	// serving ends when a shutdown begins.
	serving        context.Context
	config         *cluster.Config
	client         *client.Client
	monitor        *console.Monitor
	index          *report.Index // nil with Options.DisablesReports
	tokens         deployment.TokenStore
	tokenReads     combiner.SharedReads[deployment.Token]
	directoryGuard stallguard.Guard
	directory      string
	accessLogGuard stallguard.Guard
	logger         *slog.Logger
	metrics        *metrics
	revocations    *revocationTracker
	arrivals       arrivalQueue
	pauses         pauseGuard
	shedder        loadShedder
	queueReads     combiner.SharedReads[client.QueuePage]
	readPool       *reservation.Pool
	// provider is nil if the gateway accepts only static tokens.
	provider *signin.Provider
	// Bulk requests have their own pool, so that they take no capacity from live ones.
	bodyPool, bulkBodyPool *reservation.Pool
	waitSlots              *waitSlots
	// readTimeout is that of the client.
	readTimeout time.Duration
	// failureLog limits the warnings of an outage, in which every request fails.
	failureLog rate.Sometimes
}

// route is one JSON operation of openapi.json.
type route struct {
	method, path string
	isPublic     bool
	// isLocal marks a route that is answered from memory, and so keeps working while the nodes are unreachable.
	// Its caller's token may then have been revoked at another gateway.
	isLocal bool
	// isSubmission marks a route whose body joins a history. It takes its position before it waits for anything,
	// and the client confirms the token when it signs.
	isSubmission bool
	// isSheddable marks a route that a caller requests for each claim. A saturated gateway refuses it.
	isSheddable bool
	// isPaymentsFeed marks a route whose cursor shows which payments were made, even while no node can confirm the token.
	isPaymentsFeed bool
	// scope is what the token must have. If it is empty, any token may call the route.
	scope deployment.Scope
	// parameters names the query parameters. Any other is refused, because a misspelled cursor
	// would otherwise replay the feed.
	parameters []string
	// serve returns the body of a 200 response, a *api.PendingResponse, noContent or an error.
	serve func(*request) (any, error)
}

func (h *handler) listRoutes() []route {
	return append(h.listReportRoutes(), []route{
		{method: http.MethodPost, path: "/v1/claims", isSheddable: true, isSubmission: true, scope: deployment.ScopeSubmit, parameters: []string{"wait", "predecessor", "bulk"}, serve: h.submitClaim},
		{method: http.MethodPost, path: "/v1/amendments", isSheddable: true, isSubmission: true, scope: deployment.ScopeSubmit, parameters: []string{"predecessor", "bulk"}, serve: h.submitAmendments},
		{method: http.MethodGet, path: "/v1/claims/{id}", isSheddable: true, scope: deployment.ScopeRead, parameters: []string{"wait"}, serve: h.readClaimRecord},
		{method: http.MethodGet, path: "/v1/claims/{id}/latest", isSheddable: true, scope: deployment.ScopeRead, serve: serveClaimRead(h.client.GetLatestState)},
		{method: http.MethodGet, path: "/v1/claims/{id}/history", isSheddable: true, scope: deployment.ScopeRead, serve: serveClaimRead(h.client.GetFullHistory)},
		{method: http.MethodGet, path: "/v1/claims/{id}/progress", isSheddable: true, scope: deployment.ScopeRead, serve: serveClaimRead(h.client.GetProgress)},
		{method: http.MethodGet, path: "/v1/claims/{id}/audit", scope: deployment.ScopeAudit, parameters: []string{"attempt"}, serve: h.readAudit},
		{method: http.MethodPost, path: "/v1/claims/{id}/resolution", isSubmission: true, scope: deployment.ScopeResolve, serve: h.resolveClaim},
		{method: http.MethodGet, path: "/v1/decisions", scope: deployment.ScopeRead, parameters: []string{"after", "limit", "wait", "outcome", "since", "until"}, serve: h.readFeed},
		{method: http.MethodGet, path: "/v1/payments", isPaymentsFeed: true, scope: deployment.ScopeRead, parameters: []string{"after", "limit", "wait"}, serve: h.readPayments},
		{method: http.MethodGet, path: "/v1/trial/payments", isPaymentsFeed: true, scope: deployment.ScopeRead, parameters: []string{"after", "limit", "wait"}, serve: h.readTrialPayments},
		{method: http.MethodGet, path: "/v1/queue", scope: deployment.ScopeRead, parameters: []string{"partial", "after", "limit", "cause", "progress"}, serve: h.readReviewQueue},
		{method: http.MethodPost, path: "/v1/queue/next", scope: deployment.ScopeResolve, parameters: []string{"partial", "after", "cause"}, serve: h.leaseNextItem},
		{method: http.MethodPost, path: "/v1/queue/retry", scope: deployment.ScopeSubmit, parameters: []string{"after", "limit"}, serve: h.retryAborts},
		{method: http.MethodGet, path: "/v1/waiting", scope: deployment.ScopeRead, parameters: []string{"partial", "after", "limit"}, serve: h.readWaiting},
		{method: http.MethodGet, path: "/v1/export", scope: deployment.ScopeRead, parameters: []string{"after", "since", "until", "claims", "limit", "extends"}, serve: h.readExport},
		{method: http.MethodGet, path: "/v1/status", scope: deployment.ScopeRead, parameters: []string{"committee"}, serve: h.readStatus},
		{method: http.MethodGet, path: "/v1/policy", parameters: []string{"committee"}, serve: h.readPolicy},
		{method: http.MethodGet, path: "/v1/epochs", isLocal: true, parameters: []string{"committee", "after"}, serve: h.listEpochs},
		{method: http.MethodGet, path: "/v1/evidence", scope: deployment.ScopeRead, serve: h.listEvidence},
		{method: http.MethodGet, path: "/v1/activity", isLocal: true, scope: deployment.ScopeRead, parameters: []string{"health_only"}, serve: h.readActivity},
		{method: http.MethodGet, path: "/v1/token", serve: describeToken},
		{method: http.MethodGet, path: "/sign-in", isPublic: true, serve: h.describeProvider},
		{method: http.MethodPost, path: "/sign-in/start", isPublic: true, serve: h.startSignIn},
		{method: http.MethodPost, path: "/sign-in/token", isPublic: true, serve: h.redeemGrant},
		{method: http.MethodGet, path: "/healthz", isPublic: true, serve: checkHealth},
		{method: http.MethodGet, path: "/readyz", isPublic: true, parameters: []string{"for"}, serve: h.checkReadiness},
		{method: http.MethodGet, path: "/openapi.json", isPublic: true, serve: func(*request) (any, error) {
			return jsontext.Value(openAPIDocument), nil
		}},
	}...)
}

func (h *handler) newMux() http.Handler {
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
	mux.Handle("/", h.serveRoute(route{path: unknownRoute, isPublic: true, serve: func(*request) (any, error) {
		return nil, api.NewProblem(http.StatusNotFound, api.CodeUnknownRoute, "the gateway has no such path; /openapi.json lists the paths")
	}}))
	return mux
}

// serveRoute adds authentication, encoding, metrics and logging to one route. It logs the route's
// pattern and never the URL or a body, which hold claim data.
func (h *handler) serveRoute(current route) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		start := time.Now()
		r := &request{Request: httpRequest, writer: writer, bodyReservation: httpRequest.Context(), receiveTime: start}
		defer func() {
			reservation.Release(r.Context())
			reservation.Release(r.bodyReservation)
			h.releaseWaitSlot(r)
			h.leaveBacklog(r)
		}()
		body, err := h.callRoute(current, r)
		status := writeResponse(writer, body, err, getBufferLimit(r.Context()), h.applyEpochPreference(r)...)
		duration := time.Since(start)
		if status >= http.StatusInternalServerError && httpRequest.Context().Err() != nil {
			status = statusClientClosedRequest
		}
		h.metrics.observeRequest(current.path, status, duration)
		if status >= http.StatusInternalServerError && !current.isPublic {
			h.failureLog.Do(func() { h.logger.Warn("request failed", "route", current.path, "status", status, "error", err) })
		}
		h.logger.LogAttrs(h.serving, slog.LevelDebug, "request",
			slog.String("route", current.path), slog.Int("status", status), slog.Duration("duration", duration))
	}
}

func (h *handler) callRoute(current route, r *request) (any, error) {
	if current.isSubmission {
		r.ticket = h.arrivals.takeTicket()
		httpserver.SetBodyEndCallback(r.Context(), r.ticket.endUpload)
	}
	// Every POST passes here. Until this call, its HTTP/2 connection delivers neither its body nor a later request.
	httpserver.ReleaseNextRequest(r.Context())
	if current.isPublic {
		return current.serve(r)
	}
	if current.isSheddable {
		if err := h.joinBacklog(r); err != nil {
			return nil, err
		}
	}
	body, err := h.serveCaller(current, r)
	h.renewExpiredDeadline(r)
	if err == nil {
		err = h.logNarrativeReads(r, current)
	}
	return h.confirmResponse(r, current, body, err)
}

func (h *handler) serveCaller(current route, r *request) (_ any, err error) {
	if current.isSubmission {
		defer r.ticket.leaveQueue()
	}
	if r.token, err = h.authenticateRequest(r); err != nil {
		return nil, err
	}
	if current.scope != "" {
		if err := r.requireScope(current.scope); err != nil {
			return nil, err
		}
	}
	if err := r.parseQuery(current.parameters); err != nil {
		return nil, err
	}
	if current.isPaymentsFeed {
		h.client.RecordPaymentsCursor(r.query.Get("after"))
	}
	ctx := client.WithAuthority(client.WithTokenName(r.Context(), r.token.Name), r.token.GetAuthority())
	bodyPool := h.bodyPool
	if current.isSubmission {
		if r.options, err = r.getSubmitOptions(); err != nil {
			return nil, err
		}
		if r.options.IsBulk {
			bodyPool = h.bulkBodyPool
		}
		ctx = client.WithSubmitOptions(client.WithAuthorization(ctx, h.newSigningCheck(r)), r.options)
	} else {
		if err := h.confirmToken(r, current, time.Until(r.receiveTime.Add(h.readTimeout))); err != nil {
			return nil, err
		}
		r.needsConfirmation = true
	}
	r.bodyReservation = bodyPool.NewContext(ctx, r.token.Name)
	r.Request = r.WithContext(h.readPool.NewContext(ctx, r.token.Name))
	if !current.isSubmission {
		h.setReadDeadline(r, r.receiveTime)
	}
	return current.serve(r)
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
