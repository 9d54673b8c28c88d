package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

func TestAcknowledgementAwaitsNoBlockWhileASlotIsUndecided(t *testing.T) {
	// With the second set of parents, the slot of replica 2 in round 1 has two supporters of four.
	for parents, isImmediate := range map[replicaset.Set]bool{0b1111: false, 0b1011: true} {
		f := newFixture(4, nil)
		f.RestrictSigning(4, 4)
		f.addRound(1, f.all)
		f.addRound(2, 0b0011, f.all)
		f.addRound(2, 0b1100, parents)
		f.addRound(3, f.all, f.all)
		for author := range 3 {
			f.AddBlock(f.now, author, f.signBlock(4, author, []replicaset.Set{f.all}))
		}
		require.Equal(t, isImmediate, f.NextAcknowledgement(f.now) != nil)
		require.NotNil(t, f.NextAcknowledgement(f.now+timing.AcknowledgementDelay))
	}
}

func TestAcknowledgementAwaitsNoAuthorWhoseLastBlockWasLate(t *testing.T) {
	const limit = 2 * timing.AcknowledgementDelay
	for lateness, isImmediate := range map[time.Duration]bool{limit: false, limit + 1: true} {
		f := newFixture(4, nil)
		f.addRound(1, 0b0111)
		f.AddAcknowledgement(0, f.NextAcknowledgement(0))
		late := f.signBlock(1, 3, nil)
		f.AddBlock(lateness, 3, late)
		f.AddAcknowledgement(lateness, f.signAcknowledgement(0, late))
		for author := range 3 {
			f.AddBlock(lateness, author, f.signBlock(2, author, []replicaset.Set{0b0111}))
		}
		require.Equal(t, isImmediate, f.NextAcknowledgement(lateness) != nil, "lateness %v", lateness)
	}
}
