package console_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/localcluster/portlease"
)

const (
	// portalDirectory is that of Debian's liblemonldap-ng-portal-perl.
	portalDirectory = "/usr/share/lemonldap-ng/portal"
	clientSecret    = "secret+with/reserved=characters"

	providerINI = `[all]
logLevel = warn
logger = Lemonldap::NG::Common::Logger::Std
[configuration]
type = File
dirName = %s
[portal]
staticPrefix = /static
templateDir = ` + portalDirectory + `/templates
languages = en
`
	// The backend Demo has the user dwho in the group timelords, and rtyler in earthlings. Each password is the user name.
	providerConfig = `{"cfgNum": 1, "cfgDate": 1, "locationRules": {}, "authentication": "Demo", "userDB": "Same", "passwordDB": "Null", "registerDB": "Null", "whatToTrace": "uid",
"demoExportedVars": {"uid": "uid", "mail": "mail"}, "portal": %[1]q, "domain": "127.0.0.1", "securedCookie": 0, "disablePersistentStorage": 1,
"globalStorage": "Apache::Session::File", "globalStorageOptions": {"Directory": %[2]q, "LockDirectory": %[2]q}, "localSessionStorage": "",
"issuerDBOpenIDConnectActivation": 1, "oidcServicePrivateKeySig": %[3]q, "oidcServicePublicKeySig": %[4]q, "oidcServiceKeyIdSig": "first",
"oidcRPMetaDataExportedVars": {"quorate": {"email": "mail", "groups": "groups"}},
"oidcRPMetaDataOptionsExtraClaims": {"quorate": {"groups": "groups"}},
"oidcRPMetaDataOptions": {"quorate": {
	"oidcRPMetaDataOptionsClientID": "quorate", "oidcRPMetaDataOptionsClientSecret": %[5]q, "oidcRPMetaDataOptionsRedirectUris": %[6]q,
	"oidcRPMetaDataOptionsRequirePKCE": 1, "oidcRPMetaDataOptionsBypassConsent": 1, "oidcRPMetaDataOptionsRefreshToken": 1,
	"oidcRPMetaDataOptionsIDTokenSignAlg": "RS256", "oidcRPMetaDataOptionsIDTokenForceClaims": 1, "oidcRPMetaDataOptionsIDTokenExpiration": %[7]d}}}`
	providerApplication = `use Plack::Builder; use Lemonldap::NG::Portal::Main;
builder { enable "Static", path => qr{^/javascript/}, root => "/usr/share"; enable "Static", path => qr{^/static/}, root => "` + portalDirectory + `/htdocs"; Lemonldap::NG::Portal::Main->run({}) }`
)

// startRealProvider runs LemonLDAP::NG with the client "quorate". redirectURIs is separated by spaces.
func startRealProvider(t *testing.T, redirectURIs string, tokenLifetimeSeconds int) (issuer string, stop func()) {
	if _, err := os.Stat(portalDirectory); err != nil {
		t.Skip("LemonLDAP::NG is not installed")
	}
	lease, err := portlease.Acquire(1)
	require.NoError(t, err)
	t.Cleanup(lease.Release)
	issuer = "http://" + lease.GetAddress(0) + "/"
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	privateKey := pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})
	publicKey := pem.EncodeToMemory(&pem.Block{Type: "RSA PUBLIC KEY", Bytes: x509.MarshalPKCS1PublicKey(&key.PublicKey)})
	directory := t.TempDir()
	for name, content := range map[string]string{
		"provider.ini":  fmt.Sprintf(providerINI, directory),
		"lmConf-1.json": fmt.Sprintf(providerConfig, issuer, t.TempDir(), privateKey, publicKey, clientSecret, redirectURIs, tokenLifetimeSeconds),
		"provider.psgi": providerApplication,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	// This server has one thread, which a browser's idle connection would block without the timeout.
	command := exec.Command("plackup", "--env", "deployment", "--no-default-middleware", "--timeout", "1", "--listen", lease.GetAddress(0), filepath.Join(directory, "provider.psgi"))
	command.Env, command.Stderr = append(os.Environ(), "LLNG_DEFAULTCONFFILE="+filepath.Join(directory, "provider.ini")), t.Output()
	require.NoError(t, command.Start())
	stop = sync.OnceFunc(func() { _, _ = command.Process.Kill(), command.Wait() })
	t.Cleanup(stop)
	require.Eventually(t, func() bool {
		response, err := http.Get(issuer + ".well-known/openid-configuration")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, waitTimeout, pollInterval)
	return issuer, stop
}
