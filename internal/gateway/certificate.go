package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/config/deployment"
)

const certificateReloadInterval = 2 * time.Second

// certificateFiles holds the newest valid content of a TLS certificate file and its key file.
type certificateFiles struct {
	certificatePath, keyPath string
	current                  atomic.Pointer[tls.Certificate]
}

// openCertificateFiles returns nil if neither file is given.
func openCertificateFiles(certificatePath, keyPath string) (*certificateFiles, error) {
	if certificatePath == "" && keyPath == "" {
		return nil, nil
	}
	if certificatePath == "" || keyPath == "" {
		return nil, errors.New("TLS requires both a certificate file and a key file")
	}
	files := &certificateFiles{certificatePath: certificatePath, keyPath: keyPath}
	return files, files.loadCertificate()
}

func (f *certificateFiles) loadCertificate() error {
	encodedCertificate, certificateErr := os.ReadFile(f.certificatePath)
	encodedKey, keyErr := deployment.ReadSecret(f.keyPath)
	certificate, err := tls.X509KeyPair(encodedCertificate, encodedKey)
	if err := cmp.Or(certificateErr, keyErr, err); err != nil {
		return fmt.Errorf("load TLS certificate %s with key %s: %w", f.certificatePath, f.keyPath, err)
	}
	f.current.Store(&certificate)
	return nil
}

// startServing returns a configuration that follows renewals until ctx ends, and exports the expiry.
func (f *certificateFiles) startServing(ctx context.Context, registry prometheus.Registerer, logger *slog.Logger) *tls.Config {
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorate_gateway_tls_certificate_expiry_timestamp_seconds", Help: "Unix time at which the served certificate expires.",
	}, func() float64 { return float64(f.current.Load().Leaf.NotAfter.Unix()) }))
	failureLog := rate.Sometimes{Interval: time.Minute}
	go delay.Repeat(ctx, certificateReloadInterval, func(context.Context) {
		if err := f.loadCertificate(); err != nil && ctx.Err() == nil {
			failureLog.Do(func() { logger.Warn("serving the previous TLS certificate until both files are valid", "error", err) })
		}
	})
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return f.current.Load(), nil },
		MinVersion:     tls.VersionTLS12,
	}
}
