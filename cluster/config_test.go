package cluster_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

func derivePublicKey(name string) ed25519.PublicKey {
	return signing.GetPublicKey(simkeys.DeriveKey(name))
}

func newConfig() *cluster.Config {
	return &cluster.Config{
		Version: 1, ID: "test", AdminKey: derivePublicKey("a"), Policy: []byte(`{"version":1,"max_attempts":30}`),
		ClientKeys: []cluster.ClientKey{{Name: "gateway", PublicKey: derivePublicKey("client")}},
		Committees: []cluster.Committee{{Replicas: simkeys.NewCommittee("", 4).Membership.Replicas}},
	}
}

func TestGenesisDigestCoversTheMeaningOnly(t *testing.T) {
	computeDigest := func(edit func(*cluster.Config)) string {
		config := newConfig()
		edit(config)
		digest, err := config.ComputeGenesisDigest()
		require.NoError(t, err)
		return digest
	}
	// Data directories store the digest, so no release may change it.
	const expected = "092c957c0f5ffd0fc2bcfcbe2d1a8d1ac303a4b47ed580184acf4065911a3964"
	for name, edit := range map[string]func(*cluster.Config){
		"nothing":            func(*cluster.Config) {},
		"policy spelling":    func(c *cluster.Config) { c.Policy = []byte("{ \"max_attempts\": 3e1,\r\n \"version\": 1 }") },
		"address":            func(c *cluster.Config) { c.Committees[0].Replicas[1].Address = "moved.example:1" },
		"explicit threshold": func(c *cluster.Config) { c.AdminThreshold = 1 },
	} {
		require.Equal(t, expected, computeDigest(edit), name)
	}
	for name, edit := range map[string]func(*cluster.Config){
		"policy":      func(c *cluster.Config) { c.Policy = bytes.Replace(c.Policy, []byte("30"), []byte("31"), 1) },
		"simulated":   func(c *cluster.Config) { c.Simulated = true },
		"family":      func(c *cluster.Config) { c.Committees[0].Replicas[1].Family = "other" },
		"client keys": func(c *cluster.Config) { c.ClientKeys = nil },
		"admin keys":  func(c *cluster.Config) { c.AdditionalAdminKeys = []ed25519.PublicKey{derivePublicKey("b")} },
	} {
		require.NotEqual(t, expected, computeDigest(edit), name)
	}
}

func TestParseSkipsByteOrderMark(t *testing.T) {
	encoded, err := newConfig().Encode()
	require.NoError(t, err)
	require.NotContains(t, string(encoded), "admin_threshold", "the first release refuses unknown members")
	parsed, err := cluster.Parse(append([]byte("\uFEFF"), encoded...))
	require.NoError(t, err)
	require.Equal(t, 1, parsed.GetAdmins().Threshold)
}

func TestAdminThreshold(t *testing.T) {
	config, message := newConfig(), []byte("message")
	config.AdditionalAdminKeys, config.AdminThreshold = []ed25519.PublicKey{derivePublicKey("b"), derivePublicKey("c")}, 2
	require.NoError(t, config.Validate())
	signAs := func(name string) cluster.AdminSignature {
		return cluster.AdminSignature{PublicKey: derivePublicKey(name), Signature: ed25519.Sign(simkeys.DeriveKey(name), message)}
	}
	require.NoError(t, config.GetAdmins().VerifySignatures(message, []cluster.AdminSignature{signAs("c"), signAs("a")}))
	for expectedMessage, signatures := range map[string][]cluster.AdminSignature{
		"admin_threshold is 2":   {signAs("a")},
		"repeats the admin key":  {signAs("b"), signAs("b")},
		"is not an admin key":    {signAs("a"), signAs("client")},
		"signature 1 is invalid": {signAs("a"), {PublicKey: derivePublicKey("b"), Signature: signAs("a").Signature}},
	} {
		require.ErrorContains(t, config.GetAdmins().VerifySignatures(message, signatures), expectedMessage)
	}

	config.AdminThreshold = 4
	require.ErrorContains(t, config.Validate(), "admin_threshold is 4")
	config.AdminThreshold, config.AdditionalAdminKeys[1] = 2, config.AdminKey
	require.ErrorContains(t, config.Validate(), "admin_key 3 of 3 repeats")
}
