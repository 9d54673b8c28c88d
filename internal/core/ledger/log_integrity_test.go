package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/record"
)

// The void log added a key and then revoked it. A Byzantine replica replays only the first command.
func TestCommandOfAVoidLogIsNotExecutedInTheNextGeneration(t *testing.T) {
	f := newFixture(t, Options{})
	leakedKey := signing.GetPublicKey(simkeys.DeriveKey("leaked"))
	voidCommand := f.encodeCommand(adminKey, record.AdminCommand{
		Sequence: f.GetStatus().AdminSequence + 1, Action: record.ActionAddClientKey, Name: "leaked", PublicKey: leakedKey,
	})
	require.NoError(t, f.EnterGeneration(1, nil, nil))
	f.executeCommit(f.signBlock(0, voidCommand))
	require.False(t, f.GetClients().ContainsKey(leakedKey))
}

func TestKeyThatAVoidLogAddedAndRevokedCannotBeAddedAgain(t *testing.T) {
	f := newFixture(t, Options{})
	leakedKey := signing.GetPublicKey(simkeys.DeriveKey("leaked"))
	for generation := range uint32(2) {
		require.NoError(t, f.EnterGeneration(generation+1, nil, [][]byte{leakedKey}))
		require.Len(t, f.GetStatus().RevokedClientKeys, 1)
	}
	require.ErrorContains(t, f.addClientKey("leaked", leakedKey), "a revocation is final")
}
