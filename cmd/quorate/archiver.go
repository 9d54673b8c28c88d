package main

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/archive/archiver"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/config/deployment"
)

func newArchiverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "archiver DIR/gateway --archive URL",
		Short: "Copy the certified records to object storage until interrupted",
		Args:  cobra.ExactArgs(1),
	}
	urls := command.Flags().StringArray("archive", nil, "`URL` of a bucket: s3://BUCKET/PREFIX or file:///DIRECTORY (required, repeatable)")
	metricsAddress := command.Flags().String("metrics", "", "`address` on which to serve Prometheus metrics")
	cobra.CheckErr(command.MarkFlagRequired("archive"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		gateway, err := deployment.LoadGateway(arguments[0])
		if err != nil {
			return err
		}
		buckets, registry := map[string]bucket.Bucket{}, prometheus.NewRegistry()
		for _, url := range *urls {
			if buckets[url], err = bucket.Open(url); err != nil {
				return err
			}
		}
		if *metricsAddress != "" {
			listener, err := net.Listen("tcp", *metricsAddress)
			if err != nil {
				return fmt.Errorf("--metrics: %w", err)
			}
			server := &http.Server{Handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), ReadTimeout: 10 * time.Second}
			defer server.Close()
			go func() { _ = server.Serve(listener) }()
		}
		source, err := client.Open(arguments[0], client.Options{})
		if err != nil {
			return err
		}
		defer source.Close()
		archiver.Run(command.Context(), archiver.Options{Config: gateway.Cluster, Source: source, Buckets: buckets, Logger: slog.Default(), Registry: registry})
		return nil
	}
	return command
}
