package bench

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/node/model"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

// startModelServer serves the models of s over HTTPS, and gives each honest node a model.json for them.
// An adversary keeps the model in its process, whose answers its behavior needs.
func (t *target) startModelServer(s *scenario.Scenario, scenarioArguments []string) error {
	lease, err := t.acquirePorts(1)
	if err != nil {
		return err
	}
	for node := range t.nodes {
		if slices.ContainsFunc(s.Adversaries, func(adversary scenario.Adversary) bool { return slices.Contains(adversary.Replicas, node) }) {
			continue
		}
		content, err := json.Marshal(model.Settings{
			Version: model.SettingsVersion, BaseURL: "https://" + lease.GetAddress(0) + "/v1", Model: fmt.Sprint("replica-", node%len(s.ListReplicas())),
			PromptVersion: s.Models.Defaults.PromptVersion, CallSettings: s.Models.Settings,
		})
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(deployment.GetNodeDirectory(t.workDirectory, node), deployment.ModelFileName), content, 0o600); err != nil {
			return err
		}
	}
	certificatePath, keyPath := filepath.Join(t.workDirectory, "models-certificate.pem"), filepath.Join(t.workDirectory, "models-key.pem")
	if err := writeLoopbackCertificate(certificatePath, keyPath); err != nil {
		return err
	}
	return t.children.StartModelServer(certificatePath, keyPath, append([]string{"--listen", lease.GetAddress(0)}, scenarioArguments...)...)
}

// writeLoopbackCertificate writes a self-signed certificate for 127.0.0.1, and its key.
func writeLoopbackCertificate(certificatePath, keyPath string) error {
	publicKey, privateKey, _ := ed25519.GenerateKey(rand.Reader) // rand.Reader never fails.
	template := &x509.Certificate{NotAfter: time.Now().AddDate(1, 0, 0), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, certificateError := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	encodedKey, keyError := x509.MarshalPKCS8PrivateKey(privateKey)
	return errors.Join(certificateError, keyError,
		os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
}
