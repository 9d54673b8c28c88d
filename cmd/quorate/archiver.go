package main

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/config/deployment"
)

func newArchiverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "archiver DIR/gateway",
		Short: "Copy records, claims, votes and rationales to the archive until interrupted",
		Long: `Write the buckets that quorate init --archive or quorate admin set-archive has named. Several archivers
may run, and any may be killed. Payments wait while none runs.`,
		Args: cobra.ExactArgs(1),
	}
	command.AddCommand(newTakeOverCommand())
	metricsAddress := command.Flags().String("metrics", "", "`address` on which to serve Prometheus metrics and profiles, without authentication")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		gateway, err := deployment.LoadGateway(arguments[0])
		if err != nil {
			return err
		}
		// The archiver derives its caches from this limit.
		limitMemory(int64(len(gateway.Cluster.Committees)) * archiver.FullMemoryBytes)
		registry := prometheus.NewRegistry()
		registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		if *metricsAddress != "" {
			listener, err := net.Listen("tcp", *metricsAddress)
			if err != nil {
				return fmt.Errorf("--metrics: %w", err)
			}
			mux := http.NewServeMux()
			mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
			mux.HandleFunc("GET /debug/pprof/", pprof.Index)
			mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
			server := &http.Server{Handler: mux, ReadTimeout: 10 * time.Second}
			defer server.Close()
			go func() { _ = server.Serve(listener) }()
		}
		source, err := client.Open(arguments[0], client.Options{IsAuxiliary: true})
		if err != nil {
			return err
		}
		defer source.Close()
		archiver.Run(command.Context(), archiver.Options{Config: gateway.Cluster, Source: source, Logger: slog.Default(), Registry: registry})
		return nil
	}
	return command
}
