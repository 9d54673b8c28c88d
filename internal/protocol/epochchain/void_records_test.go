package epochchain

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/lorvane/quorate/internal/protocol/checkpoint"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func draftLog(chain *Chain, generation uint32, size uint64, rootByte byte, includesAcceptedLog bool) *checkpoint.LossAcceptance {
	root := [32]byte{rootByte}
	return chain.DraftAcceptance(&wire.HistoryState{
		Problem: "halted", LogGeneration: generation, LogSize: size, LogRoot: root[:], StateDigest: root[:], IncludesAcceptedLog: includesAcceptedLog,
	})
}

func TestDraftCountsTheRecordsThatAnyEarlierLossHasVoided(t *testing.T) {
	chain := newChain(t)
	for index, step := range []struct {
		logGeneration           uint32
		size, expectedVoidCount uint64
		rootByte                byte
		includesAcceptedLog     bool
	}{
		{logGeneration: 0, size: 10, rootByte: 1},
		{logGeneration: 1, size: 30, rootByte: 2, includesAcceptedLog: true},
		{logGeneration: 0, size: 12, rootByte: 3, expectedVoidCount: 12},
		{logGeneration: 0, size: 12, rootByte: 3, includesAcceptedLog: true},
		{logGeneration: 0, size: 14, rootByte: 7, includesAcceptedLog: true, expectedVoidCount: 2},
		{logGeneration: 2, size: 31, rootByte: 4, expectedVoidCount: 31},
		{logGeneration: 0, size: 9, rootByte: 5, expectedVoidCount: 9},
		{logGeneration: 0, size: 9, rootByte: 6, expectedVoidCount: 9},
		// Only a faulty node reports that a shorter log includes the accepted one.
		{logGeneration: 0, size: 8, rootByte: 8, includesAcceptedLog: true, expectedVoidCount: 8},
	} {
		draft := draftLog(chain, step.logGeneration, step.size, step.rootByte, step.includesAcceptedLog)
		require.Equal(t, step.expectedVoidCount, draft.VoidRecordCount, "step %d", index)
		draft.Generation = uint32(index + 1)
		signAcceptance(draft)
		draft.Endorsements[1] = draft.SignEndorsement(committee.Keys[1])
		var err error
		chain, err = newChain(t).AcceptLoss(draft.Encode(), 0)
		require.NoError(t, err)
	}
}

func TestLossesThatAnEarlierReleaseOmitsMayHaveVoidedAnyRecord(t *testing.T) {
	acceptance := checkpoint.LossAcceptance{Origin: origin, Generation: 2, Size: 10}
	signAcceptance(&acceptance)
	chain, err := newChain(t).AcceptLoss(acceptance.Encode(), 0)
	require.NoError(t, err)
	require.EqualValues(t, 5, draftLog(chain, 0, 5, 1, false).VoidRecordCount)
	require.EqualValues(t, 5, draftLog(chain, 1, 5, 1, false).VoidRecordCount)
	require.Zero(t, draftLog(chain, 0, 10, 0, true).VoidRecordCount)
}

func TestShorterBackupOfADiscardedForkCountsAsVoid(t *testing.T) {
	hasher := rfc6962.DefaultHasher
	keptRoot, discardedRoot := hasher.HashChildren(hasher.HashLeaf([]byte("a")), hasher.HashLeaf([]byte("b"))), hasher.HashLeaf([]byte("c"))
	acceptance := checkpoint.LossAcceptance{Origin: origin, Generation: 1, Size: 2, Root: [32]byte(keptRoot)}
	signAcceptance(&acceptance)
	chain, err := newChain(t).AcceptLoss(acceptance.Encode(), 0)
	require.NoError(t, err)
	draft := chain.DraftAcceptance(&wire.HistoryState{Problem: "halted", LogSize: 1, LogRoot: discardedRoot, StateDigest: discardedRoot})
	require.EqualValues(t, 1, draft.VoidRecordCount)
}
