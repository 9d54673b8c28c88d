package bench

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/gateway/api"
)

// startTLSGateway starts a gateway with a self-signed certificate, and returns once it answers.
func (t *target) startTLSGateway(ctx context.Context, address, token string) error {
	certificatePath, keyPath := filepath.Join(t.workDirectory, "gateway-certificate.pem"), filepath.Join(t.workDirectory, "gateway-key.pem")
	if err := writeLoopbackCertificate(certificatePath, keyPath); err != nil {
		return err
	}
	certificate, err := os.ReadFile(certificatePath)
	if err != nil {
		return err
	}
	gateway, roots := api.NewClient("https://"+address, token), x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	gateway.HTTPClient.Transport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: roots}
	t.service = httpService{gateway}
	if err := t.children.LaunchGateway(address, "--tls-certificate", certificatePath, "--tls-key", keyPath); err != nil {
		return err
	}
	for {
		if _, err := gateway.GetStatus(ctx); err == nil {
			return nil
		} else if !delay.Sleep(ctx, retryDelay) {
			return fmt.Errorf("the gateway on %s is not ready: %w", address, err)
		}
	}
}
