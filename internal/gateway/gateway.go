// Package gateway serves the HTTP API. Every answer comes from package client, which has verified it.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/client/report"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/config/descriptors"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/gateway/console"
	"github.com/lorvane/quorate/internal/transport/httpserver"
)

const (
	// drainTimeout is how long admissions and reads may continue after a shutdown begins.
	drainTimeout   = 3 * time.Second
	maxHeaderBytes = 16 << 10
	// maxConcurrentStreams lets one HTTP/2 connection carry a burst of waiting submissions.
	maxConcurrentStreams = 4096
)

// Options configures Run.
type Options struct {
	// ListenAddress defaults to api.DefaultAddress. Any but a loopback address requires TLS.
	ListenAddress      string
	TLSCertificateFile string
	TLSKeyFile         string
	Logger             *slog.Logger
	// IndexDirectory holds the report index. It defaults to "index" in the gateway's directory.
	IndexDirectory string
	// DisablesReports saves the index, and refuses the routes that need it.
	DisablesReports bool
	// MaxConnectionCount defaults to most of the process's limit of open files.
	MaxConnectionCount int
	// Client adjusts the limits of the gateway's cluster client.
	Client client.Options
}

// Run serves the API until ctx ends. It then answers the waiting submissions with 202, gives the
// other requests drainTimeout to finish, and returns nil. It returns client.ErrGenesisMismatch as soon
// as the nodes refuse its cluster.json, which only a restart reads again.
func Run(ctx context.Context, config *deployment.GatewayConfig, options Options) error {
	options.ListenAddress = cmp.Or(options.ListenAddress, api.DefaultAddress)
	options.MaxConnectionCount = cmp.Or(options.MaxConnectionCount, descriptors.GetGatewayConnectionLimit())
	logger := cmp.Or(options.Logger, slog.Default())
	options.Client.Logger, options.Client.EpochDirectory = logger, config.Directory

	tokens, err := deployment.OpenTokenStore(config.Directory)
	if err != nil {
		return err
	}
	certificates, err := openCertificateFiles(options.TLSCertificateFile, options.TLSKeyFile)
	if err != nil {
		return err
	}
	listener, err := openListener(options.ListenAddress, certificates != nil)
	if err != nil {
		return err
	}
	defer listener.Close()
	clusterClient, err := client.New(config.Cluster, config.Key, options.Client)
	if err != nil {
		return err
	}
	defer clusterClient.Close()
	gatewayMetrics := newMetrics(clusterClient)
	monitor, stopMonitor := console.StartMonitor(clusterClient, gatewayMetrics.payments.observePage)
	defer stopMonitor()
	revocations, stopRevocations := startRevocationTracker(clusterClient, len(config.Cluster.Committees), tokens, logger)
	defer stopRevocations()
	routes := &handler{
		serving: ctx, config: config.Cluster, client: clusterClient, monitor: monitor, tokens: tokens, directory: config.Directory, revocations: revocations,
		readTimeout: cmp.Or(options.Client.ReadTimeout, client.DefaultReadTimeout), readPool: newReadPool(), bodyPool: newBodyPool(), bulkBodyPool: newBodyPool(),
		waitSlots: newWaitSlots(options.MaxConnectionCount), logger: logger, metrics: gatewayMetrics, failureLog: rate.Sometimes{Interval: time.Second},
	}
	routes.tokenReads.MinInterval, routes.shedder.measureDelay = minTokenReadInterval, measureSchedulingDelay
	if !options.DisablesReports {
		routes.index = report.Open(cmp.Or(options.IndexDirectory, filepath.Join(config.Directory, "index")), clusterClient, logger)
		defer routes.index.Close()
	}

	requestContext, cancelRequests := context.WithCancelCause(context.Background())
	defer cancelRequests(nil)
	if err := routes.startProvider(requestContext, config.Directory); err != nil {
		return err
	}
	go delay.Repeat(requestContext, pauseCheckInterval, func(context.Context) { routes.pauses.detectPause() })
	server := &http.Server{
		Handler:           routes.newMux(),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams},
		BaseContext:       func(net.Listener) context.Context { return requestContext },
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	if certificates != nil {
		server.TLSConfig = certificates.startServing(requestContext, routes.metrics.registry, logger)
	}
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- httpserver.Serve(server, listener, options.MaxConnectionCount) }()
	logger.Info("gateway listening", "address", listener.Addr().String(), "tls", certificates != nil, "cluster", config.Cluster.ID)
	if err := waitForShutdown(ctx, serveErrors, clusterClient); err != nil {
		return errors.Join(err, server.Close())
	}

	logger.Info("gateway shutting down")
	defer time.AfterFunc(drainTimeout, func() { cancelRequests(errors.New("the gateway is shutting down")) }).Stop()
	// The extra second lets the cancelled requests write their 503 responses.
	shutdownContext, cancel := context.WithTimeout(context.Background(), drainTimeout+time.Second)
	defer cancel()
	if server.Shutdown(shutdownContext) == nil {
		return nil
	}
	return server.Close()
}

// waitForShutdown returns nil when ctx ends, or earlier the error that ends the gateway.
func waitForShutdown(ctx context.Context, serveErrors <-chan error, clusterClient *client.Client) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-serveErrors:
			return err
		case <-time.After(time.Second):
			if err := clusterClient.CheckReady(); errors.Is(err, client.ErrGenesisMismatch) {
				return err
			}
		}
	}
}
