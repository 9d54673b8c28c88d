package ledger

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

func (f *fixture) signRevocation(key ed25519.PrivateKey, digestByte byte) *wire.SignedRevocation {
	return signing.SignRevocation(key, f.GetMembership().Origin, claim.Digest{digestByte}, "ada")
}

// executeRevocationItem returns the number of records that two copies of signed add.
func (f *fixture) executeRevocationItem(signed *wire.SignedRevocation) int {
	logSize := f.GetLogSize()
	f.executeRound([]int{0, 1}, wire.Encode(&wire.Item{Kind: &wire.Item_Revocation{Revocation: signed}}))
	return int(f.GetLogSize() - logSize)
}

func TestRevocationIsRecordedOnceAndSurvivesARestart(t *testing.T) {
	f := newFixture(t, Options{SnapshotInterval: 1})
	require.Equal(t, 1, f.executeRevocationItem(f.signRevocation(clientKey, 1)))
	f.restartLedger()
	require.Zero(t, f.executeRevocationItem(f.signRevocation(clientKey, 1)))
	require.Equal(t, 1, f.executeRevocationItem(f.signRevocation(clientKey, 2)))
	expected := &record.Revocation{Number: 2, TokenDigest: claim.Digest{2}, TokenName: "ada", ClientKey: signing.GetPublicKey(clientKey)}
	require.Equal(t, expected, f.getLastEntry().Revocation)

	revoked := f.GetView().GetRevokedTokens()
	require.Equal(t, []uint64{0}, revoked.ListRecordIndexes(0, 1))
	require.Equal(t, []uint64{1}, revoked.ListRecordIndexes(1, 10))
	require.Empty(t, revoked.ListRecordIndexes(1<<63, 10))
}

func TestUnauthenticRevocationHasNoEffect(t *testing.T) {
	f := newFixture(t, Options{})
	otherDigest, otherName, shortDigest := f.signRevocation(clientKey, 1), f.signRevocation(clientKey, 1), f.signRevocation(clientKey, 1)
	otherDigest.TokenDigest[1]++
	otherName.TokenName = "bob"
	shortDigest.TokenDigest, shortDigest.TokenName = shortDigest.TokenDigest[:31], "\x00ada"
	for name, signed := range map[string]*wire.SignedRevocation{
		"empty": {}, "other digest": otherDigest, "other name": otherName, "short digest": shortDigest,
		"replica key":     f.signRevocation(f.keys[0], 1),
		"other committee": signing.SignRevocation(clientKey, "other", claim.Digest{1}, "ada"),
		"invalid name":    signing.SignRevocation(clientKey, f.GetMembership().Origin, claim.Digest{1}, "a b"),
	} {
		require.Zero(t, f.executeRevocationItem(signed), name)
	}
}

func TestRulesVersion2IgnoresARevocationWithoutACharge(t *testing.T) {
	f := newFixture(t, Options{})
	f.state.RulesVersion = 2
	require.Zero(t, f.executeRevocationItem(f.signRevocation(clientKey, 1)))
	require.Zero(t, f.state.Replicas[0].WastedMicroseconds)
}

func TestOneClientKeyCannotUseUpTheRevocationsOfAnother(t *testing.T) {
	f := newFixture(t, Options{})
	otherKey := simkeys.DeriveKey("other client")
	f.executeCommand(record.AdminCommand{Action: record.ActionAddClientKey, Name: "other", PublicKey: signing.GetPublicKey(otherKey)})
	for range f.GetRules().Ledger.MaxRevocationsPerClient - 1 {
		f.state.RevokedTokens = append(f.state.RevokedTokens, &wire.RevokedToken{ClientKey: signing.GetPublicKey(otherKey)})
	}
	require.Equal(t, 1, f.executeRevocationItem(f.signRevocation(otherKey, 1)))
	require.Zero(t, f.executeRevocationItem(f.signRevocation(otherKey, 2)))
	require.Equal(t, 1, f.executeRevocationItem(f.signRevocation(clientKey, 2)))
}
