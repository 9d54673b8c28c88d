package ledger

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/memstore"
)

// shareBlocks stores blocks as a host does, and returns the size of those that were shared.
func (f *fixture) shareBlocks(blocks ...*block.Block) (sharedBytes int) {
	batch := f.store.NewBatch()
	for _, accepted := range blocks {
		if f.ShareBlock(batch, accepted) {
			sharedBytes += len(accepted.Encoded)
		}
	}
	require.NoError(f.t, batch.Commit())
	return sharedBytes
}

func (f *fixture) countRowBytes() (byteCount int) {
	for _, value := range f.listRows() {
		byteCount += len(value)
	}
	return byteCount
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
	sharedBytes := 0
	for _, blocks := range reference.commits {
		sharedBytes += node.shareBlocks(blocks...)
		node.executeCommit(blocks...)
	}
	require.Greater(t, sharedBytes, reference.countRowBytes()/2)
	require.InEpsilon(t, reference.countRowBytes(), node.countRowBytes(), 0.02)

	for _, f := range []*fixture{reference, node} {
		_, err := f.SaveSnapshot(nil)
		require.NoError(t, err)
		f.restartLedger()
	}
	require.Equal(t, reference.GetSnapshotInfo(), node.GetSnapshotInfo())
	for index := range uint64(claimCount) {
		require.Equal(t, reference.verifyAudit(index), node.verifyAudit(index))
	}
	request := &wire.ArchiveRequest{EndIndex: reference.state.ArchiveSize}
	expected, err := reference.ServeArchive(request)
	require.NoError(t, err)
	served, err := node.ServeArchive(request)
	require.NoError(t, err)
	require.Len(t, served.Entries, int(request.EndIndex))
	require.Equal(t, expected.Entries, served.Entries)
}

func TestSharedBlocksSurviveACrashAfterEveryBatch(t *testing.T) {
	reference, store := newFixture(t, Options{SnapshotInterval: 3}), memstore.New()
	for index := range 4 {
		reference.decideLargeClaim(fmt.Sprint(index))
	}
	node, sharedBytes := newFixtureWithStore(t, reference.options, store), 0
	for _, blocks := range reference.commits {
		sharedBytes += node.shareBlocks(blocks...)
		node.executeCommit(blocks...)
	}
	require.Positive(t, sharedBytes)
	request := &wire.ArchiveRequest{EndIndex: reference.state.ArchiveSize}
	expected, err := reference.ServeArchive(request)
	require.NoError(t, err)
	for batchCount := range store.GetUnsyncedCount() + 1 {
		crashed := store.Clone()
		crashed.Crash(batchCount)
		restarted := newFixtureWithStore(t, reference.options, crashed)
		restarted.catchUp(reference, reference.GetCommitIndex())
		require.Equal(t, reference.GetSnapshotInfo(), restarted.GetSnapshotInfo(), batchCount)
		served, err := restarted.ServeArchive(request)
		require.NoError(t, err, batchCount)
		require.Equal(t, expected.Entries, served.Entries, batchCount)
	}
}

func TestPaddingCannotFillTheSharedBlocks(t *testing.T) {
	f := newFixture(t, Options{})
	padding := bytes.Repeat([]byte{0xff}, 4000)
	require.Zero(t, f.shareBlocks(f.signBlock(0, padding)))
	f.decideLargeClaim("A")
	sharedBytes := 0
	for range 100 {
		padded := []*block.Block{f.signBlock(0, padding), f.signBlock(1, padding)}
		sharedBytes += f.shareBlocks(padded...)
		f.executeCommit(padded...)
	}
	require.Positive(t, sharedBytes)
	require.Less(t, sharedBytes, 12_500)
}

func TestMissingSharedBlockIsAStorageFailure(t *testing.T) {
	reference, node := newFixture(t, Options{}), newFixture(t, Options{})
	reference.decideLargeClaim("A")
	reference.decideLargeClaim("B")
	for _, blocks := range reference.commits {
		node.shareBlocks(blocks...)
		node.executeCommit(blocks...)
	}
	batch := node.store.NewBatch()
	batch.DeleteRange([]byte{prefixSharedBlock}, []byte{prefixSharedBlock + 1})
	require.NoError(t, batch.Commit())
	_, err := node.ReadAudit(1)
	require.ErrorContains(t, err, "lacks shared block")
	require.NotErrorIs(t, err, ErrNotArchived)
}
