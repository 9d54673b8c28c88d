// Package transport connects nodes and clients with gRPC over mutual TLS 1.3. Each side is
// identified by its Ed25519 key alone.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// newTLSConfig returns a configuration that presents key and accepts the keys that checkKey does.
// The handshake proves possession of the key in the certificate. Names, issuers and validity
// periods are ignored, so clocks need not agree.
func newTLSConfig(key ed25519.PrivateKey, checkKey func(ed25519.PublicKey) error) (*tls.Config, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("the private key has %d bytes, not %d", len(key), ed25519.PrivateKeySize)
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // VerifyConnection replaces chain verification.
		VerifyConnection: func(state tls.ConnectionState) error {
			remoteKey := getCertificateKey(state)
			if remoteKey == nil {
				return errors.New("the remote certificate has no Ed25519 key")
			}
			return checkKey(remoteKey)
		},
	}, nil
}

func getCertificateKey(state tls.ConnectionState) ed25519.PublicKey {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}

// GetCallerKey returns the authenticated key of the caller of a gRPC handler, or nil if ctx does
// not belong to one.
func GetCallerKey(ctx context.Context) ed25519.PublicKey {
	caller, found := peer.FromContext(ctx)
	if !found {
		return nil
	}
	information, _ := caller.AuthInfo.(credentials.TLSInfo)
	return getCertificateKey(information.State)
}
