package main

import (
	"log/slog"
	"math"

	"github.com/spf13/cobra"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway"
	"github.com/lorvane/quorate/internal/gateway/api"
)

func newGatewayCommand() *cobra.Command {
	var options gateway.Options
	command := &cobra.Command{
		Use:   "gateway DIR/gateway",
		Short: "Run an HTTP gateway",
		Long: `Run a gateway until interrupted. Callers authenticate with the content of DIR/gateway/token.
An address that is not on the loopback interface requires TLS.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := deployment.LoadGateway(arguments[0])
			if err != nil {
				return err
			}
			limitMemory(math.MaxInt64)
			options.Logger = slog.Default()
			return gateway.Run(command.Context(), config, options)
		},
	}
	command.Flags().StringVar(&options.ListenAddress, "listen", api.DefaultAddress, "address to listen on")
	command.Flags().StringVar(&options.TLSCertificateFile, "tls-certificate", "", "PEM file with the certificate chain")
	command.Flags().StringVar(&options.TLSKeyFile, "tls-key", "", "PEM file with the private key")
	command.Flags().StringVar(&options.IndexDirectory, "index-directory", "", "`directory` of the report index (default DIR/gateway/index)")
	command.Flags().BoolVar(&options.DisablesReports, "no-reports", false, "keep no report index, and serve no lists, sums or samples")
	command.MarkFlagsMutuallyExclusive("index-directory", "no-reports")
	command.MarkFlagsRequiredTogether("tls-certificate", "tls-key")
	return command
}
