package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
)

func listTestParents(round uint64, version int, authors ...int) []block.Reference {
	var parents []block.Reference
	for _, author := range authors {
		parents = append(parents, newTestBlock(round, author, version, nil).Reference)
	}
	return parents
}

func TestFarFutureBlockIsDropped(t *testing.T) {
	core := New(NewConfig(4, 0), nil)
	future := newTestBlock(maxRoundsAhead+1, 1, 0, listTestParents(maxRoundsAhead, 0, 1, 2, 3))
	core.AddBlock(0, 1, future)
	require.False(t, core.HasBlock(future.Reference))
	require.Equal(t, NoDeadline, core.GetDeadline())
	require.Zero(t, core.GetHighestRound())
}

func TestFloodingSenderFillsOnlyItsOwnBuffer(t *testing.T) {
	config := NewConfig(4, 0)
	core := New(config, nil)
	honest := newTestBlock(100, 2, 0, listTestParents(99, 0, 1, 2, 3))
	core.AddBlock(0, 2, honest)
	for version := 1; version <= 20000; version++ {
		round := uint64(2 + version%100)
		core.AddBlock(0, 1, newTestBlock(round, 1, version, listTestParents(round-1, version, 0, 2, 3)))
	}
	maxEntryCount := config.MaxBufferBytes/entryCostBytes + 4
	require.LessOrEqual(t, len(core.buffer.blocks)+len(core.buffer.dependencies), maxEntryCount)
	require.LessOrEqual(t, len(core.buffer.fetchQueue), 2*maxEntryCount)
	require.True(t, core.HasBlock(honest.Reference))
	for _, fetch := range core.TakeEffects(time.Second).Fetches {
		require.LessOrEqual(t, len(fetch.References), maxReferencesPerFetch)
	}
}

func TestSurplusBlocksAreBoundedPerSender(t *testing.T) {
	config := NewConfig(4, 0)
	core := New(config, nil)
	for _, author := range []int{2, 3} {
		core.AddBlock(0, author, newTestBlock(1, author, 0, nil))
	}
	// Each version of the round 1 block is required by a buffered block of the same equivocator.
	offerVersion := func(now time.Duration, sender, version int) bool {
		surplus := newTestBlock(1, 1, version, nil)
		surplus.Encoded = make([]byte, 1<<20-entryCostBytes)
		core.AddBlock(now, sender, newTestBlock(2, 1, version, append([]block.Reference{surplus.Reference}, listTestParents(1, 0, 2, 3)...)))
		core.AddBlock(now, sender, surplus)
		return core.HasBlock(surplus.Reference)
	}
	for version := range 100 {
		offerVersion(0, 1, version)
	}
	require.Len(t, core.dag.getSlot(1, 1), maxBlocksPerSlot+config.MaxBufferBytes>>20)
	require.Len(t, core.dag.getSlot(2, 1), maxBlocksPerSlot)
	require.True(t, offerVersion(0, 2, 100), "another sender has its own bound")
	require.True(t, offerVersion(time.Second, 1, 101), "the bound rises while nothing commits")
	require.False(t, offerVersion(time.Second, 1, 102))
}

func TestStateDoesNotGrowWithHistory(t *testing.T) {
	network := newTestNetwork(4)
	network.hasLoad = true
	network.runFor(time.Minute)
	core := network.nodes[0].core
	require.Greater(t, core.GetHighestRound(), uint64(2900))
	require.LessOrEqual(t, len(core.dag.rounds), int(core.config.GarbageDepth)+4)
	require.LessOrEqual(t, core.admission.workCount, 4*4)
	require.LessOrEqual(t, len(core.buffer.fetchQueue), 4)
}
