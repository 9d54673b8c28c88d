package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/sim/memstore"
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
	require.ErrorContains(t, f.newExecution().admin.AddClientKey("leaked", leakedKey), "a revocation is final")
}

func TestReplayReplacesOnlyTheRecordsAfterAnUnsignedActivation(t *testing.T) {
	activation := record.Encode(record.Entry{Kind: record.KindRules, Rules: &record.RulesActivation{Version: 4}})
	encodeCommand := func(sequence uint64) []byte {
		return record.Encode(record.Entry{Kind: record.KindAdmin, Admin: &record.Admin{Command: record.AdminCommand{Sequence: sequence}}})
	}
	writeRecords := func(store kv.Store, records ...[]byte) error {
		batch := store.NewBatch()
		for index, encoded := range records {
			batch.Put(rowstore.BuildIndexKey(rowstore.PrefixRecord, uint64(index)), encoded)
		}
		return batch.Commit()
	}
	store := memstore.New()
	require.NoError(t, writeRecords(store, encodeCommand(1), activation, encodeCommand(2)))
	require.ErrorContains(t, writeRecords(recordlog.ProtectRecords(store, 0), encodeCommand(1), encodeCommand(3)), "overwrite record 1")
	require.ErrorContains(t, writeRecords(recordlog.ProtectRecords(store, 2), encodeCommand(1), activation, encodeCommand(3)), "overwrite record 2")
	require.NoError(t, writeRecords(recordlog.ProtectRecords(store, 0), encodeCommand(1), activation, encodeCommand(3)))
}
