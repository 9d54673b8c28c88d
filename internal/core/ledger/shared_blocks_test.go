package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// shareBlock stores the audit log entry of delivered as format 2 did.
func (f *fixture) shareBlock(archiveIndex uint64, delivered *block.Block) {
	encoded, err := f.store.Get(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, archiveIndex))
	require.NoError(f.t, err)
	entry := &wire.ArchiveEntry{}
	require.NoError(f.t, entry.UnmarshalVT(encoded))
	blockID, batch := block.BuildID(delivered.Epoch, delivered.Reference), f.store.NewBatch()
	entry.GetBlock().Items, entry.GetBlock().SharedBlockId = nil, blockID
	batch.Put(rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, archiveIndex), wire.Encode(entry))
	batch.Put(rowstore.BuildNameKey(rowstore.PrefixSharedBlock, blockID), delivered.Encoded)
	require.NoError(f.t, batch.Commit())
}

// executeWithSharedBlocks shares the first block of each commit.
func (f *fixture) executeWithSharedBlocks(commits [][]*block.Block) {
	for _, blocks := range commits {
		archiveIndex := f.state.ArchiveSize
		f.executeCommit(blocks...)
		f.shareBlock(archiveIndex, blocks[0])
	}
}

// decideLargeClaim has replica 0 deliver the claim between two items that have no effect.
func (f *fixture) decideLargeClaim(claimID string) {
	submitted := newClaim(claimID, 1)
	submitted.Narrative = strings.Repeat(claimID, 10_000)
	batch := encodeBatch(f.signBatch(clientKey, f.newSubmission(submitted)))
	effects := f.executeCommit(f.signBlock(0, []byte("ignored"), batch, encodeVote(claim.Digest{}, approval)))
	f.executeRound(listRange(0, replicaCount), encodeVote(effects.Admitted[0].Subject, approval))
}

func TestSharedBlocksChangeNoReplicatedByte(t *testing.T) {
	const claimCount = 8
	reference, node := newFixture(t, Options{}), newFixture(t, Options{})
	for index := range claimCount {
		reference.decideLargeClaim(fmt.Sprint(index))
	}
	node.executeWithSharedBlocks(reference.commits)

	for _, f := range []*fixture{reference, node} {
		_, err := f.SaveSnapshot(nil)
		require.NoError(t, err)
		f.restartLedger()
	}
	require.Equal(t, reference.GetSnapshotInfo(), node.GetSnapshotInfo())
	for index := range uint64(claimCount) {
		require.Equal(t, reference.verifyAudit(index), node.verifyAudit(index))
	}
	requireEqualEntries(t, reference, node)
}

func TestMissingSharedBlockIsAStorageFailure(t *testing.T) {
	reference, node := newFixture(t, Options{}), newFixture(t, Options{})
	reference.decideLargeClaim("A")
	reference.decideLargeClaim("B")
	node.executeWithSharedBlocks(reference.commits)
	batch := node.store.NewBatch()
	batch.DeleteRange([]byte{rowstore.PrefixSharedBlock}, []byte{rowstore.PrefixSharedBlock + 1})
	require.NoError(t, batch.Commit())
	_, err := node.ReadAudit(1)
	require.ErrorContains(t, err, "lacks shared block")
	require.NotErrorIs(t, err, auditlog.ErrNotStored)
}

// newNodeWithSharedSecrets returns a node of rules version 2 whose entries name more shared blocks than one page
// of UnshareBlocks has. secretText is in an item of a shared block that its entry omits, and in a shared block without an entry.
func newNodeWithSharedSecrets(t *testing.T) (reference, node *fixture) {
	reference, node = newFixtureWithRules(t, 2), newFixtureWithRules(t, 2)
	for index := range 20 {
		batch := encodeBatch(reference.signBatch(clientKey, reference.newSubmission(newClaim(fmt.Sprint(index), 1))))
		admitted := reference.executeCommit(reference.signBlock(0, []byte(secretText), batch)).Admitted
		reference.executeRound(listRange(0, replicaCount), reference.encodePinnedVote(admitted[0].Subject, approval))
	}
	node.executeWithSharedBlocks(reference.commits)
	undelivered, batch := node.signBlock(1, []byte(secretText)), node.store.NewBatch()
	batch.Put(rowstore.BuildNameKey(rowstore.PrefixSharedBlock, block.BuildID(undelivered.Epoch, undelivered.Reference)), undelivered.Encoded)
	require.NoError(t, batch.Commit())
	require.Equal(t, 21, node.countSecretRows())
	return reference, node
}

func (f *fixture) unshareBlocks() (err error) {
	for index, isDone := uint64(0), false; !isDone && err == nil; {
		index, isDone, err = f.auditLog.UnshareBlocks(index)
	}
	return err
}

func requireEqualEntries(t *testing.T, reference, node *fixture) {
	request := &wire.ArchiveRequest{EndIndex: reference.state.ArchiveSize}
	expected, err := reference.auditLog.ServeEntries(request)
	require.NoError(t, err)
	served, err := node.auditLog.ServeEntries(request)
	require.NoError(t, err)
	require.Len(t, served.Entries, int(request.EndIndex))
	require.Equal(t, expected.Entries, served.Entries)
}

func TestUnshareBlocksDeletesUnarchivedTextsAndKeepsEveryEntry(t *testing.T) {
	reference, node := newNodeWithSharedSecrets(t)
	_, isDone, err := node.auditLog.UnshareBlocks(0)
	require.NoError(t, err)
	require.False(t, isDone)
	requireEqualEntries(t, reference, node)

	// An interrupted conversion starts again.
	require.NoError(t, node.unshareBlocks())
	require.Zero(t, node.countSecretRows())
	requireEqualEntries(t, reference, node)
	_, isDone, err = node.auditLog.UnshareBlocks(0)
	require.NoError(t, err)
	require.True(t, isDone, "a store without shared blocks needs no page")
}

func TestUnshareBlocksKeepsTheBlocksBehindAnUndecodableEntry(t *testing.T) {
	reference, node := newNodeWithSharedSecrets(t)
	key := rowstore.BuildIndexKey(rowstore.PrefixAuditEntry, 100)
	intact, err := node.store.Get(key)
	require.NoError(t, err)
	replaceEntry := func(value []byte) {
		batch := node.store.NewBatch()
		batch.Put(key, value)
		require.NoError(t, batch.Commit())
	}
	replaceEntry([]byte{0xff})
	require.Error(t, node.unshareBlocks())
	replaceEntry(intact)
	requireEqualEntries(t, reference, node)
}
